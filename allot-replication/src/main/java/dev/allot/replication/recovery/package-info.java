/**
 * How a new owner seals the earlier terms, and finds a replica that holds every committed batch.
 */
package dev.allot.replication.recovery;
