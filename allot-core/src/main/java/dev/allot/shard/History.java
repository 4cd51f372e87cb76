package dev.allot.shard;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.task.TaskId;
import java.time.Duration;
import java.util.List;

/** What a shard keeps of the past, and for how long: usage samples, and the expiry of old rows. */
final class History {
  /** Counted in time that the shard was served, so that no jump of a clock forgets a key early. */
  static final long KEEP_MS = Duration.ofDays(7).toMillis();

  static final long USAGE_SAMPLE_MS = 10_000;

  private static final int MAX_ROWS_EXPIRED = 2_000;
  private static final int MAX_BYTES_EXPIRED = 256 << 10;
  private static final long SWEEP_EVERY_MS = 60_000;

  private final ShardState state;
  private final Batch batch;
  private UsageSample lastSample;
  private long lastSampleWallMs;
  private long nextExpiryAgeMs;
  private long nextSweepAgeMs;
  private byte[] sweepFrom = Rows.queue(0, "", 0);

  History(ShardState state, Batch batch, long wallMs) {
    this.state = state;
    this.batch = batch;
    // An earlier owner may have served the shard and gone before it took the first sample.
    boolean neverSampled = state.ageMs < KEEP_MS && rowsFrom(0).isEmpty();
    lastSample = neverSampled ? new UsageSample(List.of()) : present();
    lastSampleWallMs = wallMs;
  }

  /** A row holds the totals from before the time that it ends, so idle times need no rows. */
  void sampleUsage(long wallMs) {
    UsageSample present = present();
    lastSampleWallMs = wallMs;
    if (!present.equals(lastSample)) {
      batch.put(Rows.usage(wallMs), lastSample);
      lastSample = present;
    }
  }

  /** What was used from each of these times to the next. A time in the future means now. */
  List<LaneUsage> usageBetween(List<Long> wallMs, long nowMs) {
    UsageSample present = present();
    return LaneUsage.between(
        wallMs.stream()
            .map(time -> time >= nowMs ? present : usageAt(time, present, nowMs))
            .toList());
  }

  /** Reads between two samples, or a short step would get all of a period's use or none. */
  private UsageSample usageAt(long wallMs, UsageSample present, long nowMs) {
    List<Store.Row> rows = rowsFrom(wallMs);
    if (rows.isEmpty()) {
      return lastSample.towards(present, wallMs - lastSampleWallMs, nowMs - lastSampleWallMs);
    }
    long beganMs = Rows.numberOf(rows.getFirst().key()) - USAGE_SAMPLE_MS;
    UsageSample next = rows.size() == 1 ? lastSample : sampleIn(rows.getLast());
    return sampleIn(rows.getFirst()).towards(next, wallMs - beganMs, USAGE_SAMPLE_MS);
  }

  /** The next two samples. */
  private List<Store.Row> rowsFrom(long wallMs) {
    return batch.scan(Rows.usage(wallMs), Rows.usage(Long.MAX_VALUE), 2, Integer.MAX_VALUE);
  }

  private static UsageSample sampleIn(Store.Row row) {
    return Codec.PLAIN.decode(row.value(), UsageSample.class);
  }

  /** Deletes a bounded number of expired rows. Call it with an empty batch, as it scans. */
  void expire(long wallMs) {
    if (state.ageMs < KEEP_MS) {
      return;
    }
    if (state.ageMs >= nextExpiryAgeMs) {
      expireResults();
    }
    if (state.ageMs >= nextSweepAgeMs) {
      nextSweepAgeMs = state.ageMs + SWEEP_EVERY_MS;
      sweepQueues();
      batch
          .scan(Rows.usage(0), Rows.usage(wallMs - KEEP_MS), MAX_ROWS_EXPIRED, MAX_BYTES_EXPIRED)
          .forEach(row -> batch.delete(row.key()));
    }
  }

  /** A queue's head never moves back, so a task whose rows are gone cannot run again. */
  private void expireResults() {
    for (Store.Row row :
        batch.scan(
            Rows.results(state.firstBlock),
            Rows.results(state.nextBlock),
            MAX_ROWS_EXPIRED,
            MAX_BYTES_EXPIRED)) {
      ResultBlock block = Codec.PLAIN.decode(row.value(), ResultBlock.class);
      nextExpiryAgeMs = block.ageMs() + KEEP_MS;
      if (nextExpiryAgeMs > state.ageMs) {
        return;
      }
      for (ResultBlock.LanePart part : block.lanes()) {
        for (Task task : part.tasks()) {
          batch.delete(Rows.task(requireNonNull(TaskId.parse(task.id())).ref()));
          batch.delete(Rows.key(part.lane(), requireNonNull(task.key())));
        }
      }
      batch.delete(row.key());
      state.firstBlock++;
    }
  }

  private void sweepQueues() {
    List<Store.Row> rows =
        batch.scan(
            sweepFrom, Rows.afterQueuesOf(Integer.MAX_VALUE), MAX_ROWS_EXPIRED, MAX_BYTES_EXPIRED);
    sweepFrom = rows.size() <= 1 ? Rows.queue(0, "", 0) : rows.getLast().key();
    for (Store.Row row : rows) {
      if (Codec.PLAIN.decode(row.value(), QueueRow.class).lastBlock() < state.firstBlock) {
        batch.delete(row.key());
      }
    }
  }

  private UsageSample present() {
    return new UsageSample(
        state.holders.values().stream()
            .map(
                holder ->
                    new UsageSample.Total(holder.lane(), (long) holder.dueMs, holder.serviceMs()))
            .toList());
  }
}
