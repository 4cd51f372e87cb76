/**
 * The promises, checked as a simulated pool runs. A checker throws {@link
 * dev.allot.sim.check.BrokenPromise} in the very event that breaks one.
 */
package dev.allot.sim.check;
