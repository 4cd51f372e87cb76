package dev.allot.shard;

import dev.allot.api.TaskRequest;
import org.jspecify.annotations.Nullable;

/** A task's row: its request until it finishes, and from then on the block that has its result. */
record TaskRow(@Nullable TaskRequest request, long acceptedAtMs, long resultBlock) {}
