package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * What a lane keeps in the file store.
 *
 * @param usedBytes null while the store is away
 * @param keepsTimes always true; without it, clients of 0.9.0 leave out files' times
 */
public record FileUsage(
    String lane, @Nullable Long usedBytes, long quotaBytes, @Nullable Boolean keepsTimes) {}
