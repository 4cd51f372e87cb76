package dev.allot.node.net;

import dev.allot.env.Address;

/**
 * The first frame each way on a connection, after the sender's format version.
 *
 * @param from where the sender listens
 * @param to the address by which the sender knows the receiver
 */
record Hello(Address from, Address to) {}
