/** Requests from the peer that a client reached to the peer that can answer, and their answers. */
package dev.allot.rpc;
