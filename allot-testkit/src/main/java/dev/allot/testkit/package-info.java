/**
 * A seeded world of machines with simulated clocks, disks and network, behind the interfaces of
 * {@code dev.allot.env}. It knows nothing of the protocol. One thread runs it, and the same seed
 * and the same calls give the same run. Start at {@link dev.allot.testkit.World}.
 */
package dev.allot.testkit;
