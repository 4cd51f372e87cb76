package dev.allot.shard.record;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Job;
import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists the jobs whose home this is, newest first, by lane and by state. A job's place depends only
 * on when it began, so one that changes its state during a listing is neither missed nor repeated.
 */
public final class JobIndex {
  /** Every job has a row under this, besides the one under its lane. */
  private static final int ALL_LANES = -1;

  private static final int RECORDS_PER_STEP = 100;
  private static final byte[] FIRST_RECORD = RowKeys.jobRecord(0, "");

  /** The fullest come first, as what they give narrows the other scans. */
  private enum Section {
    SUCCEEDED('s'),
    FAILED('f'),
    UNKNOWN('u'),
    /** It has ended by its record, though a shard may still have a task of it that has not. */
    ENDING('e'),
    OPEN('o');

    /** Stands for it in keys. */
    final char code;

    Section(char code) {
      this.code = code;
    }

    static Section of(JobRecord job) {
      Job.State state = job.state();
      return !state.ended() ? OPEN : job.over() ? valueOf(state.name()) : ENDING;
    }

    boolean mayHave(Job.State state) {
      return this == ENDING || (state.ended() ? name().equals(state.name()) : this == OPEN);
    }
  }

  /** Where a job stands in a listing. */
  @Since(7)
  public record Place(long createdAtMs, long id) implements Comparable<Place> {
    public static final Place FIRST = new Place(Long.MAX_VALUE, Long.MAX_VALUE);
    private static final Place LAST = new Place(0, 0);

    @Override
    public int compareTo(Place other) {
      return createdAtMs != other.createdAtMs
          ? Long.compare(other.createdAtMs, createdAtMs)
          : Long.compare(other.id, id);
    }
  }

  @Since(7)
  public record Entry(Place place, JobRef job) {}

  /** Null stands for all lanes, and no states for all. */
  @Since(7)
  public record Query(
      @Nullable List<Integer> lanes, Set<Job.State> states, Place after, int limit) {}

  /**
   * One home's answer.
   *
   * @param entries null while older records are being entered
   * @param last the place up to which it has them all; null if there are no more
   */
  @Since(7)
  public record Part(int shard, @Nullable List<Entry> entries, @Nullable Place last) {}

  /** Says that every record is entered. A backup from before level 7 lacks it, as it should. */
  @Since(7)
  private record Mark(boolean whole) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final RecordStore records;
  private final Loop loop;
  private boolean whole;
  private boolean marked;
  private boolean stepping;
  private byte[] enteredTo = FIRST_RECORD;

  JobIndex(ShardState state, ShardBatch batch, RecordStore records, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.records = records;
    this.loop = loop;
    marked = batch.get(RowKeys.jobIndexMark(), Mark.class) != null;
    whole = marked;
  }

  /** Call it before the record's row is made. {@code before} is the record as it is stored. */
  void save(@Nullable JobRecord before, JobRecord job) {
    if (before != null && before.createdAtMs != null) {
      job.createdAtMs = before.createdAtMs;
    } else if (job.createdAtMs == null) {
      // An older record knows only how long ago it was last sent anything.
      job.createdAtMs = Math.max(1, loop.wallMs() - Math.max(0, state.ageMs - job.sentAtAgeMs));
    }
    if (before == null
        || before.createdAtMs == null
        || before.id != job.id
        || Section.of(before) != Section.of(job)) {
      delete(before);
      forEachRow(job, batch::put);
      mark();
    }
  }

  private void mark() {
    if (whole && !marked) {
      marked = true;
      batch.insert(RowKeys.jobIndexMark(), new Mark(true));
    }
  }

  void delete(@Nullable JobRecord stored) {
    forEachRow(stored, (key, _) -> batch.delete(key));
  }

  static void forEachRow(@Nullable JobRecord job, BiConsumer<byte[], Entry> action) {
    if (job != null && job.createdAtMs != null) {
      Entry entry = new Entry(new Place(job.createdAtMs, job.id), job.ref);
      action.accept(keyOf(ALL_LANES, Section.of(job), entry.place()), entry);
      action.accept(keyOf(job.ref.lane(), Section.of(job), entry.place()), entry);
    }
  }

  private static byte[] keyOf(int lane, Section section, Place place) {
    return RowKeys.jobIndex(lane, section.code, place.createdAtMs(), place.id());
  }

  /** Enters the records from before level 7. A new owner begins again, and passes over most. */
  void enterOlder() {
    if (whole || stepping || !batch.room().atLeast(Room.SHORT)) {
      return;
    }
    List<Store.Row> rows =
        records.scan(enteredTo, RowKeys.jobRecord(Integer.MAX_VALUE, ""), RECORDS_PER_STEP);
    for (Store.Row row : rows) {
      enteredTo = RowKeys.justAfter(row.key());
      JobRecord job = new JobRecord(Codec.PLAIN.decode(row.value(), RecordRow.class));
      if (job.createdAtMs == null) {
        save(null, job);
        batch.replace(row.key(), row.value(), job.row());
      }
    }
    if (rows.size() < RECORDS_PER_STEP) {
      whole = true;
      // A shard that has no job writes nothing until it gets one.
      if (!Arrays.equals(enteredTo, FIRST_RECORD)) {
        mark();
      }
    } else {
      stepping = true;
      batch.afterCommit(() -> loop.inBulk("job index", () -> batch.guarded(this::stepOn)));
    }
  }

  private void stepOn() {
    stepping = false;
    enterOlder();
  }

  /** The caller must know that this was the owner when the listing was asked for. */
  public void list(Query query, Consumer<Part> reply) {
    batch.cold.then(
        () -> whole ? read(query) : new Part(state.shard, null, null), part -> answer(part, reply));
  }

  private void answer(Part part, Consumer<Part> reply) {
    // A disk that has failed reads as empty.
    if (batch.allCommitted() && batch.writable()) {
      reply.accept(part);
    } else {
      batch.afterCommit(() -> reply.accept(part));
    }
  }

  private Part read(Query query) {
    NavigableMap<Place, Entry> found = new TreeMap<>();
    for (Section section : Section.values()) {
      if (query.states().isEmpty() || query.states().stream().anyMatch(section::mayHave)) {
        for (int lane : requireNonNullElse(query.lanes(), List.of(ALL_LANES))) {
          byte[] from = RowKeys.justAfter(keyOf(lane, section, query.after()));
          Place to = found.size() < query.limit() ? Place.LAST : found.lastKey();
          for (Store.Row row : records.scan(from, keyOf(lane, section, to), query.limit())) {
            Entry entry = Codec.PLAIN.decode(row.value(), Entry.class);
            found.put(entry.place(), entry);
          }
          while (found.size() > query.limit()) {
            found.pollLastEntry();
          }
        }
      }
    }
    return new Part(
        state.shard,
        found.values().stream().filter(entry -> entry.job().livesIn(state.lanes)).toList(),
        found.size() < query.limit() ? null : found.lastKey());
  }
}
