/** Brings a replica that is behind, or empty, to the state of another. */
package dev.allot.replication.repair;
