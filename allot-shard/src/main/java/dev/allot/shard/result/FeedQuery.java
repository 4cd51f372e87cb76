package dev.allot.shard.result;

import org.jspecify.annotations.Nullable;

/**
 * What a reader wants of each shard.
 *
 * @param sinceMs from an idle position, it is owed the results that were recorded since this date
 * @param confirm the owner must prove that it still is one, as its silence is to mean "no more"
 */
public record FeedQuery(
    String subtree, @Nullable String job, long sinceMs, int maxBytes, boolean confirm) {}
