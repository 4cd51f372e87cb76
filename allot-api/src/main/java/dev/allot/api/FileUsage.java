package dev.allot.api;

import org.jspecify.annotations.Nullable;

/** What a lane keeps in the file store. Its use is null while the store is away. */
public record FileUsage(String lane, @Nullable Long usedBytes, long quotaBytes) {}
