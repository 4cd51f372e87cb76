/** Measures real commands on a running pool; workload files cover only synthetic tasks. */
package dev.allot.bench.commands;
