package dev.allot.shard;

import dev.allot.api.TaskRequest;

/**
 * A valid task, with a key, on its way to its shard.
 *
 * @param origin is the same in every retry of one submission
 */
public record NewTask(int lane, long origin, TaskRequest request) {}
