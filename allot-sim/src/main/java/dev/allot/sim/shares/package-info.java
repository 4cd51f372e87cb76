/** The share swarm: workloads drawn from seeds, and the tally of how fairly they were run. */
package dev.allot.sim.shares;
