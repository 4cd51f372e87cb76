/** The calls that save a running pool, and that found or refill one from what was saved. */
package dev.allot.gateway.backup;
