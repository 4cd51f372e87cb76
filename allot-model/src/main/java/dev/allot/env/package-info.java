/**
 * Everything that the protocol needs from the world, as interfaces. A real process and the
 * simulator each implement them. Every call into the protocol, and every callback, runs on the
 * peer's one loop, and never inside the call that asked for it.
 */
package dev.allot.env;
