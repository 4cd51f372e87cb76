package dev.allot.shard.usage;

import static dev.allot.shard.usage.ChargeTally.DAY_MS;

import dev.allot.api.Charges;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the {@link LaneCharges} of past days, and keeps them few: an old day is added to the row of
 * its month's first day, and a month goes after more than a year.
 */
public final class ChargeHistory {
  /** Days that are no older than this can surely be told apart. */
  public static final int DAYS_APART = 35;

  /** A month is kept until its first day is older than this. */
  public static final int KEEP_DAYS = 400;

  /** By then a month's last day is at least this old. */
  private static final int LEAST_KEEP_DAYS = KEEP_DAYS - 31;

  /** The rest leaves room for clocks that differ. */
  private static final int MERGE_AFTER_DAYS = DAYS_APART + 2;

  private static final int ROWS_PER_STEP = 100;
  private static final int BYTES_PER_STEP = 32 << 10;
  private static final long SWEEP_EVERY_MS = Duration.ofHours(6).toMillis();

  private final ShardState state;
  private final ShardBatch batch;
  private final ChargeTally tally;
  private final Runnable flush;
  private final Loop loop;
  private final Deque<Reading> readings = new ArrayDeque<>();
  private byte[] sweepFrom = RowKeys.charges(0, 0);
  private long nextSweepAgeMs;

  /** The days from one up to another, counted from 1970 in UTC. */
  public record Query(String lane, Charges.By by, long fromDay, long toDay) {}

  /**
   * After more stores than these, it could meet sums that it took from memory, and starts again.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Reading(
      Query query,
      byte[] from,
      ChargeSums sums,
      long mostStores,
      Consumer<List<Charges.Row>> reply) {
    static Reading of(Query query, long mostStores, Consumer<List<Charges.Row>> reply) {
      return new Reading(
          query, RowKeys.charges(query.fromDay(), 0), new ChargeSums(), mostStores, reply);
    }
  }

  /** {@code flush} appends the open batch, so that a scan sees its rows. */
  public ChargeHistory(
      ShardState state, ShardBatch batch, ChargeTally tally, Runnable flush, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.tally = tally;
    this.flush = flush;
    this.loop = loop;
  }

  public static long firstOfMonth(long day) {
    return LocalDate.ofEpochDay(day).withDayOfMonth(1).toEpochDay();
  }

  /** Those who ask take turns, a step each. It stops early if it has {@link ChargeSums#tooMany}. */
  public void read(Query query, Consumer<List<Charges.Row>> reply) {
    readings.add(Reading.of(query, Long.MAX_VALUE, reply));
    if (readings.size() == 1) {
      stepLater();
    }
  }

  private void stepLater() {
    loop.afterMicros(0, () -> batch.guarded(this::step));
  }

  private void step() {
    if (tally.caughtUp()) {
      readOn(readings.removeFirst());
    }
    if (!readings.isEmpty()) {
      stepLater();
    }
  }

  private void readOn(Reading begun) {
    Query query = begun.query();
    boolean first = Arrays.equals(begun.from(), RowKeys.charges(query.fromDay(), 0));
    Reading reading = (first || tally.stores() > begun.mostStores()) ? begin(begun) : begun;
    List<Store.Row> rows =
        batch.scan(
            reading.from(), RowKeys.charges(query.toDay(), 0), ROWS_PER_STEP, BYTES_PER_STEP);
    rows.forEach(row -> add(reading, Codec.PLAIN.decode(row.value(), LaneCharges.class)));
    if (rows.isEmpty() || reading.sums().tooMany()) {
      batch.afterCommit(() -> reading.reply().accept(reading.sums().rows()));
    } else {
      readings.add(
          new Reading(query, after(rows), reading.sums(), reading.mostStores(), reading.reply()));
    }
  }

  /** A full disk's reserve is for cancels, so there the latest charges are read from memory. */
  private Reading begin(Reading asked) {
    flush.run();
    if (batch.room().atLeast(Room.SHORT)) {
      tally.store();
      flush.run();
    }
    Query query = asked.query();
    List<LaneCharges> latest = tally.unstored(query.fromDay(), query.toDay());
    Reading reading =
        Reading.of(query, latest.isEmpty() ? Long.MAX_VALUE : tally.stores(), asked.reply());
    latest.forEach(charges -> add(reading, charges));
    return reading;
  }

  private void add(Reading reading, LaneCharges charges) {
    if (charges.within(state.lanes, reading.query().lane())) {
      String path = charges.pathIn(state.lanes);
      charges
          .entries()
          .forEach(entry -> reading.sums().add(rowOf(path, entry, reading.query().by())));
    }
  }

  private static Charges.Row rowOf(String lane, LaneCharges.Entry entry, Charges.By by) {
    return new Charges.Row(
        lane,
        by == Charges.By.JOB ? entry.payer().job() : null,
        by == Charges.By.SUBMITTER ? entry.payer().submitter() : null,
        entry.tasks(),
        entry.chargedMs(),
        entry.cpuMs());
  }

  /**
   * One step of merging and deleting. Call it with an empty batch, as it scans. A row must be old
   * both by the date and by the shard's age, so that no wrong date loses or moves it.
   */
  public void sweep() {
    // A reading could miss a row that moved behind it.
    if (state.ageMs < Math.max(nextSweepAgeMs, DAYS_APART * DAY_MS) || !readings.isEmpty()) {
      return;
    }
    long today = loop.wallMs() / DAY_MS;
    List<Store.Row> rows =
        batch.scan(
            sweepFrom, RowKeys.charges(today - MERGE_AFTER_DAYS, 0), ROWS_PER_STEP, BYTES_PER_STEP);
    for (Store.Row row : rows) {
      long day = RowKeys.dayOfCharges(row.key());
      LaneCharges ofDay = Codec.PLAIN.decode(row.value(), LaneCharges.class);
      long servedMs = state.servedSinceMs(ofDay.writtenAtAgeMs());
      if (firstOfMonth(day) < today - KEEP_DAYS && servedMs >= LEAST_KEEP_DAYS * DAY_MS) {
        batch.delete(row);
      } else if (firstOfMonth(day) != day && servedMs >= DAYS_APART * DAY_MS) {
        byte[] key = RowKeys.charges(firstOfMonth(day), ofDay.serial());
        LaneCharges ofMonth = batch.get(key, LaneCharges.class);
        batch.put(
            key, ofMonth == null ? ofDay : ofMonth.plus(ofDay.entries(), state.ageMs - servedMs));
        batch.delete(row);
      }
    }
    sweepFrom = rows.isEmpty() ? RowKeys.charges(0, 0) : after(rows);
    nextSweepAgeMs = rows.isEmpty() ? state.ageMs + SWEEP_EVERY_MS : 0;
  }

  private static byte[] after(List<Store.Row> rows) {
    byte[] last = rows.getLast().key();
    return Arrays.copyOf(last, last.length + 1);
  }
}
