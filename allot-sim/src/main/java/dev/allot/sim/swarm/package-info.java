/**
 * Many short runs of the whole peer, in which the seed draws the pool, the load and the faults.
 * {@link dev.allot.sim.swarm.Trial} is one run, and {@link dev.allot.sim.swarm.Swarm} runs a range.
 */
package dev.allot.sim.swarm;
