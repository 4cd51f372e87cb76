package dev.allot.shard.usage;

import static java.util.Objects.requireNonNullElse;

import dev.allot.codec.Codec;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.shard.model.Claim;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The samples from which a shard says what its lanes used in the past. A row stands for a period in
 * which the totals changed. Its key is the period's end, and it holds the totals at its start, so
 * idle times need no rows. One more row holds the start of the open period, for the next owner.
 */
public final class UsageHistory {
  public static final long USAGE_SAMPLE_MS = 10_000;

  /** Samples are small, so a short retention of results does not cut them short. */
  static final long LEAST_KEEP_MS = Duration.ofDays(7).toMillis();

  /** A shard that had no owner for longer was down, and its tasks did not run on for that long. */
  private static final long LONGEST_TAKEOVER_MS = 120_000;

  private static final int MAX_ROWS_EXPIRED = 1_000;
  private static final int MAX_BYTES_EXPIRED = 256 << 10;
  private static final long EXPIRE_EVERY_MS = 30_000;

  private final ShardState state;
  private final ShardBatch batch;
  private final LostRuns lostRuns;
  private final long openedAtWallMs;
  private UsageSample lastSample;
  private long lastSampleWallMs;
  private long changedAtWallMs;
  private byte @Nullable [] openRow;
  private boolean openPeriodStored;
  private long nextExpiryAgeMs;

  public UsageHistory(ShardState state, ShardBatch batch, long wallMs) {
    this.state = state;
    this.batch = batch;
    lostRuns = new LostRuns(state, batch);
    openedAtWallMs = wallMs;
    openRow = batch.read(RowKeys.openUsage());
    UsageSample open = openRow == null ? null : Codec.PLAIN.decode(openRow, UsageSample.class);
    if (open == null) {
      // Before data format 4, a shard may have been served and closed before its first sample.
      boolean neverSampled = state.ageMs < LEAST_KEEP_MS && rowsBetween(0, wallMs, 1).isEmpty();
      open = neverSampled ? new UsageSample(List.of()) : present();
    }
    lastSample = new UsageSample(open.lanes());
    long openedAtMs = requireNonNullElse(open.atMs(), wallMs);
    // The last owner's clock may have been a little ahead of this one, or plainly wrong.
    lastSampleWallMs = openedAtMs < wallMs + USAGE_SAMPLE_MS ? openedAtMs : wallMs;
    changedAtWallMs = lastSampleWallMs;
    boolean goesOn = !state.restarted && wallMs - lastSampleWallMs <= LONGEST_TAKEOVER_MS && busy();
    if (!goesOn && hasRoom()) {
      long endMs = Math.clamp(wallMs, lastSampleWallMs + 1, lastSampleWallMs + USAGE_SAMPLE_MS);
      endPeriod(endMs, Math.max(endMs, wallMs));
    }
  }

  private boolean busy() {
    return state.laneParts.values().stream().anyMatch(UsageHistory::busy);
  }

  private static boolean busy(LanePart lanePart) {
    return lanePart.meter().claimedSlots() > 0 || lanePart.waitingTasks() > 0;
  }

  public void sampleUsage(long wallMs) {
    if (wallMs == lastSampleWallMs) {
      return;
    }
    // Any that are in the way are from when most clocks were ahead.
    long fromMs = Math.max(lastSampleWallMs, wallMs - 2 * USAGE_SAMPLE_MS) + 1;
    if (fromMs <= wallMs) {
      rowsBetween(fromMs, wallMs, MAX_ROWS_EXPIRED).forEach(batch::delete);
    }
    endPeriod(wallMs, wallMs);
  }

  private void endPeriod(long endMs, long nextStartMs) {
    UsageSample present = present();
    long startMs = lastSampleWallMs < endMs ? lastSampleWallMs : endMs - USAGE_SAMPLE_MS;
    lastSampleWallMs = nextStartMs;
    openPeriodStored = false;
    if (!present.equals(lastSample)) {
      batch.put(RowKeys.usage(endMs), new UsageSample(lastSample.lanes(), state.ageMs, startMs));
      lastSample = present;
      changedAtWallMs = endMs;
      storeOpenPeriod();
    }
  }

  private void storeOpenPeriod() {
    openRow =
        batch.replace(
            RowKeys.openUsage(),
            openRow,
            new UsageSample(lastSample.lanes(), state.ageMs, lastSampleWallMs));
    openPeriodStored = true;
  }

  /** Takes a run that will be charged nothing out of the totals, and out of their past. */
  public void writeOff(Claim claim, long wallMs) {
    LanePart lanePart = state.queueOf(claim.task()).lanePart;
    Claim.Absence absence = claim.absence();
    if (absence != null) {
      long endMs = Math.min(changedAtWallMs, absence.sinceMs());
      long usedMs = Math.min(absence.owedMs(), claim.slots() * (endMs - claim.grantedAtMs()));
      lose(claim, endMs, usedMs, claim.slots() * absence.ranMs());
      return;
    }
    long presumedMs = lanePart.meter().presumedMs(claim.number());
    long sampledMs =
        lanePart.meter().writeOff(claim.number(), Math.max(0, wallMs - lastSampleWallMs));
    // A new owner has only guessed what the run had used.
    long usedMs = Math.min(sampledMs, claim.slots() * (changedAtWallMs - claim.grantedAtMs()));
    long trustedMs =
        Math.max(0, state.suspectedAtMs.getOrDefault(claim.worker(), wallMs) - claim.grantedAtMs());
    // With no allowance it cannot have started.
    long doneMs = claim.allowanceMs() == 0 ? 0 : lanePart.meter().doneMs(claim.number());
    long workedMs = claim.slots() * Math.min(trustedMs, doneMs);
    lose(claim, changedAtWallMs, usedMs, workedMs);
    // No sample has the rest, so it is only shown as lost.
    long restMs = Math.min(presumedMs, workedMs) - Math.max(0, usedMs);
    long fromMs = Math.max(lastSampleWallMs, claim.grantedAtMs());
    if (restMs > 0 && fromMs < wallMs) {
      long endMs = Math.clamp(fromMs + restMs / claim.slots(), fromMs + 1, wallMs);
      lostRuns.add(
          claim.number(), new LostRuns.Run(lanePart.serial, fromMs, endMs, fromMs, restMs, null));
    }
  }

  private void lose(Claim claim, long endMs, long usedMs, long workedMs) {
    if (usedMs > 0) {
      lostRuns.add(
          claim.number(),
          new LostRuns.Run(
              state.queueOf(claim.task()).lanePart.serial,
              claim.grantedAtMs(),
              endMs,
              lastSampleWallMs,
              usedMs,
              workedMs < usedMs ? workedMs : null));
    }
  }

  /** Adds what must be stored together with the shard's changes. */
  public void seal(long wallMs) {
    lostRuns.store(hasRoom());
    // No sample is taken in an outage, and the next owner would squeeze all of it into one period.
    if (wallMs - lastSampleWallMs > 2 * USAGE_SAMPLE_MS
        && wallMs - openedAtWallMs > 2 * USAGE_SAMPLE_MS
        && hasRoom()) {
      sampleUsage(wallMs);
    }
    if (!openPeriodStored && hasRoom()) {
      storeOpenPeriod();
    }
  }

  /** The reserve of a full disk is for cancels. */
  private boolean hasRoom() {
    return batch.room().atLeast(Room.SHORT);
  }

  /** What was used from each of these times to the next. A time in the future means now. */
  public List<LaneUsage> usageBetween(List<Long> wallMs, long nowMs) {
    UsageSample present = present();
    LostRuns.Reader lost = lostRuns.new Reader();
    return LaneUsage.between(
        wallMs.stream()
            .map(time -> time >= nowMs ? present : usageAt(time, present, nowMs, lost))
            .toList(),
        lostRuns.between(wallMs, nowMs));
  }

  /** Reads between two samples, or a short step would get all of a period's use or none. */
  private UsageSample usageAt(long wallMs, UsageSample present, long nowMs, LostRuns.Reader lost) {
    List<Store.Row> rows =
        wallMs < lastSampleWallMs ? rowsBetween(wallMs, lastSampleWallMs, 2) : List.of();
    UsageSample first = rows.isEmpty() ? lastSample : sampleIn(rows.getFirst());
    long endMs = rows.isEmpty() ? nowMs : RowKeys.numberOf(rows.getFirst().key());
    long startMs = rows.isEmpty() ? lastSampleWallMs : startOf(first, endMs);
    if (wallMs <= startMs) {
      return lost.without(first, wallMs);
    }
    UsageSample last =
        rows.isEmpty()
            ? present
            : lost.without(rows.size() == 1 ? lastSample : sampleIn(rows.getLast()), endMs);
    return lost.without(first, startMs).towards(last, wallMs - startMs, endMs - startMs);
  }

  private static long startOf(UsageSample row, long endMs) {
    return requireNonNullElse(row.atMs(), endMs - USAGE_SAMPLE_MS);
  }

  /** The first rows of the periods that end at or between these times. */
  private List<Store.Row> rowsBetween(long fromMs, long toMs, int most) {
    return batch.scan(RowKeys.usage(fromMs), RowKeys.usage(toMs + 1), most, Integer.MAX_VALUE);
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
      lostRuns.expire(wallMs - keepMs, keepMs, MAX_ROWS_EXPIRED, MAX_BYTES_EXPIRED);
    }
  }

  private UsageSample present() {
    return new UsageSample(
        state.laneParts.values().stream()
            .map(
                lanePart ->
                    new UsageSample.Total(
                        lanePart.serial,
                        (long) lanePart.dueMs,
                        lanePart.serviceMs(),
                        lanePart.meter().evictions().totalMs()))
            .toList());
  }
}
