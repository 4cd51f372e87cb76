/**
 * The {@code allot} command: a thin shell around the client, the peer, the simulator and the bench.
 */
package dev.allot.cli;
