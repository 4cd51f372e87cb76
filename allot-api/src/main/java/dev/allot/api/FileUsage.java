package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * What a lane keeps in the file store.
 *
 * @param usedBytes null while the store is away
 * @param keepsTimes true once sets may have their files' times
 */
public record FileUsage(
    String lane, @Nullable Long usedBytes, long quotaBytes, @Nullable Boolean keepsTimes) {}
