/** A pool on one machine, one process a peer, driven through the public command line. */
package dev.allot.cli.local;
