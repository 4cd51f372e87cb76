package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import dev.allot.api.Job;
import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.Store;
import dev.allot.shard.job.JobMail;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.spec.WaitKind;
import dev.allot.view.Setbacks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes job records, and the rows that belong to them. Every change goes through {@link
 * #save}, which tells whoever depends on the job.
 */
public final class RecordStore {
  /** An id is a count, times the number of shards, plus its home. This keeps it under 2^53. */
  private static final long RANDOM_COUNTS = 1L << 41;

  private static final int LONGEST_JUMP = 1 << 24;
  private static final int ROWS_PER_DELETION = 500;

  /** More jobs than one shard makes between a backup and its restore. */
  private static final int LEAP = 1 << 30;

  /** With the era in which it last took an operator's first id. */
  private record Counter(long next, @Since(7) @Nullable Long resetInEra) {}

  @Since(6)
  private record ClosedPart(long hash) {}

  /** The tasks of one of a record's gaps. */
  record GapRow(JobRef job, long request, List<DeclaredTask> tasks) {}

  public final JobIndex index;
  final GapRows gaps;
  private final ShardState state;
  private final ShardBatch batch;
  private final JobMail mail;
  private final int shardCount;
  private final Runnable flush;
  public final JobNotices notices;
  private long next;
  private @Nullable Long resetInEra;

  /** {@code flush} appends the open batch, so that a scan sees its rows. */
  public RecordStore(
      ShardState state,
      ShardBatch batch,
      JobMail mail,
      JobNotices notices,
      int shardCount,
      Runnable flush,
      Loop loop) {
    this.notices = notices;
    this.state = state;
    this.batch = batch;
    this.mail = mail;
    this.shardCount = shardCount;
    this.flush = flush;
    gaps = new GapRows(state, batch);
    index = new JobIndex(state, batch, this, loop);
    Counter stored = batch.get(RowKeys.jobCounter(), Counter.class);
    next = stored == null ? 1 : stored.next();
    resetInEra = stored == null ? null : stored.resetInEra();
  }

  /** For a shard that may have been restored from a backup, and has forgotten ids that it gave. */
  public void skipIds(RandomGenerator random) {
    setNext(next + 1 + random.nextInt(LONGEST_JUMP));
  }

  /** For a shard that has been restored, from a backup of any age. */
  void leapIds(RandomGenerator random) {
    setNext(next + LEAP + random.nextInt(LEAP));
  }

  /** For a shard that may have lost everything. */
  public void drawIds(RandomGenerator random) {
    setNext(random.nextLong(RANDOM_COUNTS / 2, RANDOM_COUNTS));
  }

  /** Takes back the leaps, unless a stored job shows that the operator's number is too low. */
  public void resetIds(Setbacks.FirstJobId first) {
    if (first.era() == state.era() && !Objects.equals(resetInEra, first.era())) {
      resetInEra = first.era();
      long count = Math.ceilDiv(first.id(), shardCount);
      boolean free = scan(RowKeys.jobId(first.id()), RowKeys.jobId(Long.MAX_VALUE), 1).isEmpty();
      setNext(free ? count : Math.max(count, next));
    }
  }

  private void setNext(long count) {
    next = count;
    batch.put(RowKeys.jobCounter(), new Counter(next, resetInEra));
  }

  public static int homeOf(long id, int shardCount) {
    return Math.floorMod(id, shardCount);
  }

  /** The record that has this name now, whatever its id. */
  public @Nullable RecordRow rowNamed(JobRef name) {
    RecordRow row = batch.getShared(RowKeys.jobRecord(name.lane(), name.job()), RecordRow.class);
    return row != null && row.ref().serial() == name.serial() ? row : null;
  }

  /** The record that has this id as its own, or as a spare one. */
  public @Nullable RecordRow rowWithId(long id) {
    JobRef job = batch.get(RowKeys.jobId(id), JobRef.class);
    if (job == null) {
      List<Store.Row> above = scan(RowKeys.jobId(id), RowKeys.jobId(Long.MAX_VALUE), 1);
      job = above.isEmpty() ? null : Codec.PLAIN.decode(above.getFirst().value(), JobRef.class);
    }
    RecordRow row = job == null || !job.livesIn(state.lanes) ? null : rowNamed(job);
    return row != null && row.id() - id <= (long) requireNonNullElse(row.spareIds(), 0) * shardCount
        ? row
        : null;
  }

  public @Nullable JobRecord named(JobRef name) {
    RecordRow row = rowNamed(name);
    return row == null ? null : new JobRecord(row);
  }

  /** For a rehearsal: its record, and the rows that a change of that rewrites. */
  public void readRowsOf(JobRef name) {
    JobRecord record = named(name);
    if (record != null) {
      List<byte[]> keys = new ArrayList<>(List.of(RowKeys.jobId(record.id)));
      JobIndex.forEachRow(record, (key, _) -> keys.add(key));
      batch.cold.forEach(keys, batch::read);
    }
  }

  /** Null if the job has no record, though a later one may have its name. */
  @Nullable JobRecord find(JobRef job) {
    JobRecord record = named(job);
    return record != null && record.ref.equals(job) ? record : null;
  }

  /** The caller saves it. Its spare ids come first, so that a scan from one finds the job. */
  JobRecord createWithSpareIds(JobRef name, int spareIds) {
    next += spareIds;
    JobRecord record = create(name, true);
    record.spareIds = spareIds;
    return record;
  }

  /** The caller saves it. With {@code numbered} false, its tasks' rows bear no id. */
  JobRecord create(JobRef name, boolean numbered) {
    long id = next * shardCount + state.shard;
    setNext(next + 1);
    return create(name.withId(numbered ? id : JobRef.UNNUMBERED), id);
  }

  private JobRecord create(JobRef job, long id) {
    RecordRow earlier = batch.get(RowKeys.jobRecord(job.lane(), job.job()), RecordRow.class);
    if (earlier != null) {
      delete(new JobRecord(earlier));
    }
    JobRecord record = new JobRecord(job, id);
    record.sentAtAgeMs = state.ageMs;
    batch.put(RowKeys.jobId(id), record.ref);
    return record;
  }

  /** As {@link #create}, for a job whose tasks have outlived its record. */
  JobRecord recreate(JobRef job) {
    return job.id() == JobRef.UNNUMBERED ? create(job, false) : create(job, job.id());
  }

  /** A lane's records in a range of names, after one name unless that is null. */
  public List<RecordRow> page(int lane, JobRange names, @Nullable String after, int most) {
    byte[] from =
        after == null
            ? RowKeys.jobRecord(lane, names.from())
            : RowKeys.justAfter(RowKeys.jobRecord(lane, after));
    byte[] to =
        names.until() == null
            ? RowKeys.jobRecord(lane + 1, "")
            : RowKeys.jobRecord(lane, names.until());
    return scan(from, to, most).stream()
        .map(row -> Codec.PLAIN.decode(row.value(), RecordRow.class))
        .toList();
  }

  List<Store.Row> scan(byte[] from, byte[] to, int most) {
    flush.run();
    return Arrays.compareUnsigned(from, to) < 0
        ? batch.scan(from, to, most, Integer.MAX_VALUE)
        : List.of();
  }

  boolean hasClosed(JobRecord record, String part) {
    return record.parts.hasLatelyClosed(part)
        || (record.parts.mayHaveClosedMore()
            && batch.get(RowKeys.closedPart(record.ref, DeclaredParts.hash(part)), ClosedPart.class)
                != null);
  }

  /** Deletes some of a job that has no record any more, and answers whether that was all. */
  boolean deleteSomeClosedParts(JobRef job) {
    List<Store.Row> rows =
        scan(
            RowKeys.closedPart(job, 0),
            RowKeys.justAfter(RowKeys.closedPart(job, -1)),
            ROWS_PER_DELETION);
    rows.forEach(batch::delete);
    return rows.size() < ROWS_PER_DELETION;
  }

  /** A change passes up the line of reruns, which may be too long for the stack. */
  void save(JobRecord record) {
    JobRecord changed = record;
    while (changed != null && saveOne(changed)) {
      JobRecord rerun = changed;
      changed = toldOrigin(rerun, (tasks, byState) -> RecordRow.Mend.by(rerun, tasks, byState));
    }
  }

  /** Answers whether its origin must hear of the change. */
  private boolean saveOne(JobRecord record) {
    record.cancelled &= !record.whole();
    JobRecord before = record.stored == null ? null : new JobRecord(record.stored);
    boolean moved =
        before == null
            || before.state() != record.state()
            || !Objects.equals(before.failure(), record.failure());
    if (moved && record.state().ended()) {
      record.endings++;
    }
    beginCensus(record);
    moved |= before != null && before.over() != record.over();
    if (moved && lostWritesOf(record) && record.over()) {
      // Its tallies cannot say when its results expire, so it rests from its end.
      record.sentAtAgeMs = state.ageMs;
    }
    record.parts.toShelve.forEach(
        part -> batch.put(RowKeys.closedPart(record.ref, part), new ClosedPart(part)));
    notices.follow(record);
    if (!record.row().equals(record.stored)) {
      byte[] key = RowKeys.jobRecord(record.ref.lane(), record.ref.job());
      // One record may be saved twice, so what it was read as may be out of date.
      index.save(storedAt(key), record);
      batch.putShared(key, record.row());
    }
    if (before != null
        && record.gainedLowerItemsThan(before)
        && state.level >= 8
        && record.ref.livesIn(state.lanes)) {
      mail.post(
          state.lanes.get(record.ref.lane()).shards().getFirst(), new Letter.ItemsFell(record.ref));
    }
    boolean itemsKnown = record.followedByItem && record.becameWhole();
    boolean caughtUp =
        before != null
            && lostWritesOf(record)
            && !before.overOn(state::mayHaveLostResults)
            && record.overOn(state::mayHaveLostResults);
    if (record.followers > 0
        && (itemsKnown
            || (before != null
                && !before.hasVerdictOn(WaitKind.TURN)
                && record.hasVerdictOn(WaitKind.TURN))
            || caughtUp
            || (moved && (record.state().ended() || record.failure() != null)))) {
      mail.post(state.shard, new Letter.Notify(record.ref, 0, 0));
    }
    return moved || (record.origin != null && record.becameWhole());
  }

  private @Nullable JobRecord storedAt(byte[] key) {
    RecordRow row = batch.getShared(key, RecordRow.class);
    return row == null ? null : new JobRecord(row);
  }

  /** Whether its damage may be from a shard that has gone back in time. */
  boolean lostWritesOf(JobRecord record) {
    return state.era() > 0 && record.total().damaged();
  }

  private void beginCensus(JobRecord record) {
    if (record.needsCensus()
        && record.state().ended()
        && record.ref.livesIn(state.lanes)
        && (record.census == null || record.census.endings() != record.endings)) {
      record.census = askShards(record, record.endings);
    }
  }

  /** The job is not whole until every shard has given a new tally. The caller saves it. */
  void recount(JobRecord record) {
    if (record.ref.livesIn(state.lanes)) {
      record.recount =
          askShards(record, record.recount == null ? -1 : record.recount.endings() - 1);
    }
  }

  private RecordRow.Census askShards(JobRecord record, long number) {
    List<Integer> shards = state.lanes.get(record.ref.lane()).shards();
    shards.forEach(shard -> mail.post(shard, new Letter.Census(record.ref, number)));
    return new RecordRow.Census(number, shards);
  }

  /** Links the job's origin to it. It is about to repeat at least this many tasks. */
  void mendOrigin(JobRecord rerun, long tasks, @Nullable Repeats byState) {
    JobRecord origin = find(requireNonNull(rerun.origin));
    if (origin != null) {
      RecordRow.Mend before = rerun.ref.equals(origin.ownRerun()) ? origin.mend : null;
      Repeats all = Repeats.union(before == null ? null : before.byState(), byState);
      long most =
          Longs.max(tasks, before == null ? 0 : before.tasks(), all == null ? 0 : all.tasks());
      notices.beforeRerun(origin);
      origin.mend = RecordRow.Mend.by(rerun, most, all);
      origin.sealed = true;
      save(origin);
    }
  }

  void seal(JobRecord record) {
    if (!record.sealed) {
      record.sealed = true;
      save(record);
    }
  }

  /** The job that this one mends, which the caller saves. */
  private @Nullable JobRecord toldOrigin(
      JobRecord rerun, BiFunction<Long, @Nullable Repeats, RecordRow.Mend> mendOfTasks) {
    JobRecord origin = rerun.origin == null ? null : find(rerun.origin);
    if (origin != null && origin.mend != null && origin.mend.rerun().equals(rerun.ref)) {
      long tasks = origin.mend.tasks();
      if (rerun.becameWhole()) {
        // It may have come in several steps. Each of its keys names a different task of the origin.
        tasks =
            Math.max(
                tasks,
                Math.min(rerun.total().tasks() - rerun.doubtful, origin.total().unsuccessful()));
      }
      if (rerun.whole()) {
        // A request may have been withdrawn, or the rerun closed by hand.
        tasks = Math.min(tasks, rerun.total().tasks());
      }
      origin.mend = tasks == 0 ? null : mendOfTasks.apply(tasks, origin.mend.byState());
      return origin;
    }
    return null;
  }

  /** Frees the job's name. Its counts go from the shards after it. */
  void delete(JobRecord record) {
    if (!record.over() || record.tallies.isEmpty()) {
      boolean ended = record.state().ended();
      Job.State last = ended ? record.state() : Job.State.FAILED;
      String failure = ended ? record.failure() : "whose rerun was never sent whole";
      JobRecord origin =
          toldOrigin(
              record,
              (tasks, _) ->
                  new RecordRow.Mend(record.ref, tasks, last, failure, true, false, null));
      if (origin != null) {
        save(origin);
      }
    }
    gaps.dropAll(record);
    byte[] key = RowKeys.jobRecord(record.ref.lane(), record.ref.job());
    index.delete(storedAt(key));
    batch.delete(key);
    batch.delete(RowKeys.jobId(record.id));
    // A control is also on shards that have no task of the job.
    IntStream.range(0, shardCount)
        .filter(shard -> record.tallies.containsKey(shard) || record.control.version() > 0)
        .forEach(shard -> mail.post(shard, new Letter.Forget(record.ref)));
    mail.post(state.shard, new Letter.Notify(record.ref, 0, 0));
  }
}
