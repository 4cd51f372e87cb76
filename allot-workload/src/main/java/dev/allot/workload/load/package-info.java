/**
 * The client of a run: it submits, follows results, injects faults and watches members and ledger.
 * {@link dev.allot.workload.load.WorkloadRun} ties the parts together. All of it runs on the
 * driver's one thread, and a seed repeats it exactly.
 */
package dev.allot.workload.load;
