/** Runs a workload file on the shipped peer in simulated time. */
package dev.allot.sim;
