/**
 * Puts the parts together: a {@link dev.allot.peer.Peer} is a series of incarnations on one disk.
 */
package dev.allot.peer;
