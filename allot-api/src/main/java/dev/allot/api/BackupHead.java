package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * What a backup holds besides its shards.
 *
 * @param pool the pool's id
 * @param state the lanes, tokens and cordons, which only a peer can read
 * @param auditMark it changes whenever audit entries leave the state for shard 0
 * @param fileHold only in backups of 0.8.0, whose files stayed in the pool's store
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record BackupHead(
    String pool,
    int shards,
    long takenAtMs,
    byte[] state,
    @Nullable String auditMark,
    @Nullable String fileHold,
    @Nullable Boolean hasFileStore) {
  public BackupHead takenAt(long atMs) {
    return new BackupHead(pool, shards, atMs, state, auditMark, fileHold, hasFileStore);
  }
}
