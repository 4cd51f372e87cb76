/** The shipped peer on every machine of a simulated world, as an operator and a client see it. */
package dev.allot.sim.pool;
