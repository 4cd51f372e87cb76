package dev.allot.api;

/**
 * What a backup holds besides its shards.
 *
 * @param pool the pool's id
 * @param state the lanes, tokens and cordons, which only a peer can read
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record BackupHead(String pool, int shards, long takenAtMs, byte[] state) {}
