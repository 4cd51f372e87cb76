package dev.allot.shard.store;

import dev.allot.task.TaskRef;

/**
 * What a key was first used for.
 *
 * @param digest tells a resend from a different task under the same key
 * @param origin tells a peer's own retry, which is still an acceptance, from a client's resend
 */
public record KeyRow(TaskRef task, long digest, long origin) {}
