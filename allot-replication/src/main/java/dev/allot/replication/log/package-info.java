/**
 * An open term: the owner appends batches, and they commit when three replicas have synced them.
 */
package dev.allot.replication.log;
