package dev.allot.shard;

import dev.allot.api.TaskRequest;
import dev.allot.task.TaskRef;

/** A task that has no result yet. */
record OpenTask(TaskRef ref, TaskRequest request, long acceptedAtMs) {}
