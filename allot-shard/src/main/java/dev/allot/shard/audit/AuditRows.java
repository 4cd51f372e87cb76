package dev.allot.shard.audit;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.AuditAction;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.view.Amendment;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.PoolConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps records in streams, each bounded by itself. A lane has one for its single tasks and one for
 * its jobs, and the configuration has one, so no flood of cancels pushes out anything but its own
 * kind.
 */
public final class AuditRows {
  /** The shard that takes over the configuration's records. */
  public static final int ARCHIVE = 0;

  static final int MOST_OF_A_LANE = 10_000;
  private static final int MOST_OF_THE_CONFIG = 100_000;
  private static final long CONFIGS_STREAM = 0;
  private static final long FIRST_STREAM_OF_COPIES = 1L << 62;
  private static final int TRIMMED_AT_ONCE = 250;

  /** Fewer are left in the configuration, as taking them out costs a view. */
  private static final int ARCHIVED_AT_ONCE = 32;

  /** A lane's stream goes once the shard has been served for this long without adding to it. */
  private static final long KEEP_MS = Duration.ofDays(366).toMillis();

  private static final long SWEEP_EVERY_MS = Duration.ofHours(1).toMillis();
  private static final int ROWS_PER_READ = 500;
  private static final int LEAST_ROWS_PER_STREAM = 8;

  private final ShardState state;
  private final ShardBatch batch;
  private List<AuditRecord> copied = List.of();
  private List<AuditStamp> archived = List.of();
  private long nextSweepAgeMs = KEEP_MS;

  /**
   * A stream's summary.
   *
   * @param ageMs the shard's when it was last added to
   */
  private record Head(
      long stream, int laneId, long laneSerial, int records, long lastMs, long ageMs) {
    Head with(int count, long newLastMs, long newAgeMs) {
      return new Head(stream, laneId, laneSerial, count, newLastMs, newAgeMs);
    }
  }

  /** All the matching records up to the horizon, and maybe later ones. With no horizon, all. */
  public record Part(List<AuditRecord> records, @Nullable AuditStamp horizon) {}

  public AuditRows(ShardState state, ShardBatch batch) {
    this.state = state;
    this.batch = batch;
  }

  /** Puts a record in the open batch, which must also hold what it tells of. */
  public void add(AuditStamp stamp, AuditAction action, int laneId, String subject, String detail) {
    Lane lane = state.lanes.get(laneId);
    if (state.lanes.has(laneId)) {
      AuditRecord entry = AuditRecord.of(stamp, action, lane, subject, detail);
      add(streamOf(entry), entry);
    }
  }

  public void note(AuditRecord entry, Runnable onCommitted) {
    add(streamOf(entry), entry);
    batch.afterCommit(onCommitted);
  }

  public void addCopy(AuditRecord entry) {
    add(FIRST_STREAM_OF_COPIES + entry.laneSerial(), entry);
  }

  private static long streamOf(AuditRecord entry) {
    return entry.laneId() == Lane.ROOT
        ? CONFIGS_STREAM
        : 2 * entry.laneSerial() + (AuditAction.covers("task", entry.action()) ? 1 : 0);
  }

  private void add(long stream, AuditRecord entry) {
    long atMs = entry.stamp().atMs();
    byte[] key = RowKeys.audit(stream, atMs, entry.stamp().id());
    if (batch.read(key) != null) {
      return;
    }
    batch.insert(key, entry);
    Head old =
        requireNonNullElse(
            batch.get(RowKeys.auditHead(stream), Head.class),
            new Head(stream, entry.laneId(), entry.laneSerial(), 0, atMs, 0));
    Head head = old.with(old.records() + 1, Math.max(old.lastMs(), atMs), state.ageMs);
    int most = stream == CONFIGS_STREAM ? MOST_OF_THE_CONFIG : MOST_OF_A_LANE;
    batch.put(
        RowKeys.auditHead(stream),
        head.records() > most && head.records() % TRIMMED_AT_ONCE == 0
            ? trim(head, head.records() - most)
            : head);
  }

  /** It scans some more, as a scan still finds those that the open batch deletes. */
  private Head trim(Head head, int records) {
    List<Store.Row> oldest =
        batch
            .scan(
                RowKeys.audit(head.stream(), 0, 0),
                RowKeys.audit(head.stream() + 1, 0, 0),
                records + 4 * TRIMMED_AT_ONCE,
                Integer.MAX_VALUE)
            .stream()
            .filter(row -> batch.latest(row) != null)
            .limit(records)
            .toList();
    oldest.forEach(batch::delete);
    return head.with(head.records() - oldest.size(), head.lastMs(), head.ageMs());
  }

  public void tick(PoolConfig poolConfig) {
    List<AuditRecord> latest = poolConfig.audit();
    if (state.shard == ARCHIVE && !latest.equals(copied)) {
      copied = latest;
      latest.forEach(entry -> add(CONFIGS_STREAM, entry));
      archived = List.of();
      batch.afterCommit(() -> archived = latest.stream().map(AuditRecord::stamp).toList());
    }
    if (state.ageMs >= nextSweepAgeMs) {
      heads()
          .filter(head -> head.stream() != CONFIGS_STREAM && state.ageMs - head.ageMs() >= KEEP_MS)
          .findFirst()
          .ifPresentOrElse(this::expireSome, () -> nextSweepAgeMs = state.ageMs + SWEEP_EVERY_MS);
    }
  }

  private void expireSome(Head head) {
    Head rest = trim(head, TRIMMED_AT_ONCE);
    if (rest.records() == 0) {
      batch.delete(RowKeys.auditHead(head.stream()));
    } else {
      batch.put(RowKeys.auditHead(head.stream()), rest);
    }
  }

  /** What takes the committed records out of the configuration, if it is time for that. */
  public Optional<Amendment> archived() {
    return archived.size() < ARCHIVED_AT_ONCE
        ? Optional.empty()
        : Optional.of(new ConfigAmendment.AuditArchived(archived));
  }

  /** Reads a bounded number of rows from that stamp on, and answers once they are committed. */
  public void read(AuditFilter filter, AuditStamp from, Consumer<Part> reply) {
    batch.cold.then(() -> read(filter, from), part -> batch.afterCommit(() -> reply.accept(part)));
  }

  private Part read(AuditFilter filter, AuditStamp from) {
    List<Head> streams =
        heads()
            .filter(head -> head.lastMs() >= from.atMs() && from.atMs() < filter.untilMs())
            .filter(
                head ->
                    head.stream() == CONFIGS_STREAM
                        || filter.shows(head.laneId(), head.laneSerial(), state.lanes))
            .toList();
    int most = Math.max(LEAST_ROWS_PER_STREAM, ROWS_PER_READ / Math.max(1, streams.size()));
    List<AuditRecord> found = new ArrayList<>();
    List<AuditStamp> horizons = new ArrayList<>();
    for (Head head : streams) {
      List<AuditRecord> records =
          batch
              .scan(
                  RowKeys.audit(head.stream(), from.atMs(), from.id()),
                  RowKeys.audit(head.stream(), filter.untilMs(), 0),
                  most,
                  Integer.MAX_VALUE)
              .stream()
              .map(row -> Codec.PLAIN.decode(row.value(), AuditRecord.class))
              .toList();
      records.stream().filter(entry -> filter.matches(entry, state.lanes)).forEach(found::add);
      if (records.size() == most) {
        horizons.add(records.getLast().stamp());
      }
    }
    return new Part(found, horizons.stream().min(AuditStamp.ORDER).orElse(null));
  }

  private Stream<Head> heads() {
    return batch
        .scan(
            RowKeys.auditHead(0),
            RowKeys.auditHead(Long.MAX_VALUE),
            Integer.MAX_VALUE,
            Integer.MAX_VALUE)
        .stream()
        .map(row -> Codec.PLAIN.decode(row.value(), Head.class));
  }
}
