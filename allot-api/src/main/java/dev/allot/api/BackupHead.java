package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * What a backup holds besides its shards.
 *
 * @param pool the pool's id
 * @param state the lanes, tokens and cordons, which only a peer can read
 * @param auditMark it changes whenever audit entries leave the state for shard 0
 * @param fileHold names the files that the pool keeps for the backup that was read last, if any
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record BackupHead(
    String pool,
    int shards,
    long takenAtMs,
    byte[] state,
    @Nullable String auditMark,
    @Nullable String fileHold) {}
