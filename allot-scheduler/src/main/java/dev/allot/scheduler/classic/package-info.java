/**
 * The default scheduler, in which each of a lane's shards decides for itself, by gossip. {@code
 * docs/scheduling.md} explains it.
 */
@NullMarked
package dev.allot.scheduler.classic;

import org.jspecify.annotations.NullMarked;
