/**
 * The evidence of a run: what the load sent and got back, and the peers' records of their runs.
 * Both are kept in columns of primitives, as a run may have tens of millions of tasks.
 */
package dev.allot.workload.history;
