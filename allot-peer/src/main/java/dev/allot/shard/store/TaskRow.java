package dev.allot.shard.store;

import dev.allot.api.TaskRequest;
import org.jspecify.annotations.Nullable;

/** A task's row: its request until it finishes, and from then on the block that has its result. */
public record TaskRow(@Nullable TaskRequest request, long acceptedAtMs, long resultBlock) {}
