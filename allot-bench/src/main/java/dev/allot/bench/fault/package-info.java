/** A workload's faults, made on real processes. */
package dev.allot.bench.fault;
