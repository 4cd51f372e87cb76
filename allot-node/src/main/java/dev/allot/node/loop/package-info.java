/** The thread on which the protocol runs, and the threads that serve it. */
package dev.allot.node.loop;
