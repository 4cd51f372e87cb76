/** Runs a workload in real time: on peer processes of its own, or on a pool that others started. */
package dev.allot.bench;
