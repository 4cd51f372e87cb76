package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * A part of one shard's snapshot.
 *
 * @param rows only a peer can read them
 * @param next the cursor of the next page, or null if this is the last
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too large to copy.
public record BackupPage(byte[] rows, @Nullable String next) {}
