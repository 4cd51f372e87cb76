package dev.allot.shard.usage;

import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.shard.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.time.Duration;
import java.util.List;

/** The samples from which a shard says what its lanes used in the past. */
public final class UsageHistory {
  public static final long USAGE_SAMPLE_MS = 10_000;

  /** Samples are small, so a short retention of results does not cut them short. */
  private static final long LEAST_KEEP_MS = Duration.ofDays(7).toMillis();

  private static final int MAX_ROWS_EXPIRED = 1_000;
  private static final int MAX_BYTES_EXPIRED = 256 << 10;
  private static final long EXPIRE_EVERY_MS = 30_000;

  private final ShardState state;
  private final ShardBatch batch;
  private UsageSample lastSample;
  private long lastSampleWallMs;
  private long nextExpiryAgeMs;

  public UsageHistory(ShardState state, ShardBatch batch, long wallMs) {
    this.state = state;
    this.batch = batch;
    // An earlier owner may have served the shard and gone before it took the first sample.
    boolean neverSampled = state.ageMs < LEAST_KEEP_MS && rowsBetween(0, Long.MAX_VALUE).isEmpty();
    lastSample = neverSampled ? new UsageSample(List.of()) : present();
    lastSampleWallMs = wallMs;
  }

  /** A row holds the totals from before the time that it ends, so idle times need no rows. */
  public void sampleUsage(long wallMs) {
    UsageSample present = present();
    lastSampleWallMs = wallMs;
    if (!present.equals(lastSample)) {
      batch.put(RowKeys.usage(wallMs), new UsageSample(lastSample.lanes(), state.ageMs));
      lastSample = present;
    }
  }

  /** What was used from each of these times to the next. A time in the future means now. */
  public List<LaneUsage> usageBetween(List<Long> wallMs, long nowMs) {
    UsageSample present = present();
    return LaneUsage.between(
        wallMs.stream()
            .map(time -> time >= nowMs ? present : usageAt(time, present, nowMs))
            .toList());
  }

  /** Reads between two samples, or a short step would get all of a period's use or none. */
  private UsageSample usageAt(long wallMs, UsageSample present, long nowMs) {
    List<Store.Row> rows = rowsBetween(wallMs, nowMs + USAGE_SAMPLE_MS);
    if (rows.isEmpty()) {
      return lastSample.towards(present, wallMs - lastSampleWallMs, nowMs - lastSampleWallMs);
    }
    long beganMs = RowKeys.numberOf(rows.getFirst().key()) - USAGE_SAMPLE_MS;
    UsageSample next = rows.size() == 1 ? lastSample : sampleIn(rows.getLast());
    return sampleIn(rows.getFirst()).towards(next, wallMs - beganMs, USAGE_SAMPLE_MS);
  }

  /** The first two samples. Any that lie in the future are from when most clocks were ahead. */
  private List<Store.Row> rowsBetween(long fromMs, long toMs) {
    return batch.scan(RowKeys.usage(fromMs), RowKeys.usage(toMs), 2, Integer.MAX_VALUE);
  }

  private static UsageSample sampleIn(Store.Row row) {
    return Codec.PLAIN.decode(row.value(), UsageSample.class);
  }

  /**
   * Deletes a bounded number of samples that are old both by the date and by the shard's age. Call
   * it with an empty batch, as it scans.
   */
  public void expire(long wallMs, long retentionMs) {
    long keepMs = Math.max(retentionMs, LEAST_KEEP_MS);
    if (state.ageMs >= keepMs && state.ageMs >= nextExpiryAgeMs) {
      nextExpiryAgeMs = state.ageMs + EXPIRE_EVERY_MS;
      batch
          .scan(
              RowKeys.usage(0), RowKeys.usage(wallMs - keepMs), MAX_ROWS_EXPIRED, MAX_BYTES_EXPIRED)
          .stream()
          .filter(row -> state.servedSinceMs(sampleIn(row).storedAtAgeMs()) >= keepMs)
          .forEach(batch::delete);
    }
  }

  private UsageSample present() {
    return new UsageSample(
        state.laneParts.values().stream()
            .map(
                lanePart ->
                    new UsageSample.Total(
                        lanePart.serial, (long) lanePart.dueMs, lanePart.serviceMs()))
            .toList());
  }
}
