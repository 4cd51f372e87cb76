/** The file store as a peer uses it. Nothing here runs on the protocol's thread. */
package dev.allot.filestore;
