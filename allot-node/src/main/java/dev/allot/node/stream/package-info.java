/**
 * The streams of commands that run inside tasks: from a client's connection, through the peer that
 * it has called, to the worker. None of it runs on the protocol loop.
 */
package dev.allot.node.stream;
