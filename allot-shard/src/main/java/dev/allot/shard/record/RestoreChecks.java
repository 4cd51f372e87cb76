package dev.allot.shard.record;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.allot.api.Since;
import dev.allot.env.Countdown;
import dev.allot.lane.Lane;
import dev.allot.shard.job.Controls;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import dev.allot.view.ShardRestore;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a home's records with the other shards at each new era, as a restore or a forced
 * recovery has then taken some shard back in time. {@link RecordRepair} draws the conclusions.
 *
 * <p>Until a lane's records have been checked, nobody reads them and they give no verdict. If a
 * shard waits for its disks, they are checked without it and may take requests. Verdicts wait for a
 * second check with it.
 */
public final class RestoreChecks {
  private static final int RECORDS_PER_STEP = 100;

  /** Asks a shard, until it answers or this shard closes. */
  public interface Source {
    void jobs(int shard, int lane, String from, Consumer<JobTraces.Page> then);

    /** Repeats the cancels of this shard's tasks that the other has heard of. */
    void repeatCancels(int shard, int lane, Runnable then);

    void traces(int shard, List<JobRef> jobs, Consumer<List<JobTrace>> then);

    void records(int shard, List<JobRef> names, Consumer<List<RecordRow>> then);
  }

  /**
   * The lanes that are still to be checked in that era.
   *
   * @param shards those that were restored since the last check
   * @param firstBlock this shard's first block of results since then
   * @param checkedEra the last earlier one whose checks were all done
   */
  private record Mark(
      long era,
      List<Integer> shards,
      List<Integer> lanes,
      @Since(6) @Nullable Long firstBlock,
      @Since(6) @Nullable Long checkedEra) {}

  public final JobTraces traces;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobHome home;
  private final Controls controls;
  private final RandomGenerator random;
  private final Set<Integer> unchecked;

  /** Those of them that lack only shards which wait for their disks. */
  private final Set<Integer> readable = new HashSet<>();

  private Mark mark;
  private Set<Integer> refilling = Set.of();
  private Set<Integer> waiting = Set.of();
  private long retentionMs;
  private int round;
  private @Nullable Source source;

  public RestoreChecks(
      ShardState state,
      ShardBatch batch,
      JobHome home,
      JobRows rows,
      Controls controls,
      RandomGenerator random) {
    this.state = state;
    this.batch = batch;
    this.home = home;
    this.controls = controls;
    this.random = random;
    mark =
        requireNonNullElse(
            batch.get(RowKeys.restoreChecks(), Mark.class),
            new Mark(0, List.of(), List.of(), null, null));
    unchecked = new TreeSet<>(mark.lanes());
    traces = new JobTraces(state, rows, this);
  }

  public boolean allowsVerdicts(int lane) {
    return !unchecked.contains(lane);
  }

  public boolean allowsReads(int lane) {
    return allowsVerdicts(lane) || readable.contains(lane);
  }

  public boolean done() {
    return unchecked.isEmpty();
  }

  long firstBlockOfEra() {
    return requireNonNullElse(mark.firstBlock(), Long.MAX_VALUE);
  }

  public void askBy(Source shards) {
    source = shards;
    start();
  }

  /** {@code eraDone} may be ahead of the mark, as 0.7.0 left none after a forced recovery. */
  public void follow(View view, long eraDone) {
    retentionMs = view.poolConfig().retentionMs();
    boolean newEra = state.era() > Math.max(mark.era(), eraDone);
    if (newEra) {
      beginEra(view);
    } else if (unchecked.isEmpty()) {
      return;
    }
    // The end of a refill begins another era, so its shards can be left out of this one.
    Set<Integer> nowRefilling = shardsWhere(view, view.poolConfig()::awaitsBackup);
    Set<Integer> nowWaiting =
        shardsWhere(
            view,
            shard -> view.shards().set(shard).waiting() != null && !nowRefilling.contains(shard));
    if (newEra || !nowRefilling.equals(refilling) || !nowWaiting.equals(waiting)) {
      refilling = nowRefilling;
      waiting = nowWaiting;
      start();
    }
  }

  private static Set<Integer> shardsWhere(View view, IntPredicate test) {
    return IntStream.range(0, view.shards().count())
        .filter(test)
        .boxed()
        .collect(Collectors.toSet());
  }

  private void beginEra(View view) {
    Set<Integer> restored = new TreeSet<>(unchecked.isEmpty() ? List.of() : mark.shards());
    view.poolConfig().restores().stream()
        .filter(each -> each.era() > mark.era() && each.backup() != view.pool())
        .map(ShardRestore::shard)
        .forEach(restored::add);
    if (restored.contains(state.shard)) {
      home.records.leapIds(random);
    }
    long firstBlock =
        unchecked.isEmpty() ? state.nextBlock : Math.min(state.nextBlock, firstBlockOfEra());

    Long checkedEra = unchecked.isEmpty() ? Long.valueOf(mark.era()) : mark.checkedEra();
    state.lanes.leavesWithin("").stream()
        .filter(
            lane -> (mayLackControls() ? lane.shards() : lane.firstShards()).contains(state.shard))
        .map(Lane::id)
        .forEach(unchecked::add);
    save(state.era(), List.copyOf(restored), firstBlock, checkedEra);
  }

  /** Call it before each batch is appended. */
  public void seal() {
    if (unchecked.size() != mark.lanes().size()) {
      save(mark.era(), mark.shards(), mark.firstBlock(), mark.checkedEra());
    }
  }

  private void save(
      long era, List<Integer> restored, @Nullable Long firstBlock, @Nullable Long checkedEra) {
    mark = new Mark(era, restored, List.copyOf(unchecked), firstBlock, checkedEra);
    batch.put(RowKeys.restoreChecks(), mark);
  }

  private boolean mayLackControls() {
    return state.hasGoneBackAfter(0);
  }

  private void start() {
    round++;
    readable.clear();
    if (mayLackControls()) {
      state.awaitingControls.addAll(unchecked);
    }
    if (source != null) {
      boolean intact = mark.checkedEra() != null && !state.hasGoneBackAfter(mark.checkedEra());
      var repair =
          new RecordRepair(
              state, home, mark.shards(), Sets.union(refilling, waiting), retentionMs, intact);
      for (int lane : List.copyOf(unchecked)) {
        batch.afterCommit(new LaneCheck(lane, source, repair)::begin);
      }
    }
  }

  /** Gives each job that any shard has a record, and then goes through the records. */
  private final class LaneCheck {
    private final int ownRound = round;
    private final int lane;
    private final Source others;
    private final RecordRepair repair;
    private boolean partial;

    LaneCheck(int lane, Source others, RecordRepair repair) {
      this.lane = lane;
      this.others = others;
      this.repair = repair;
    }

    private List<Integer> shardsToAsk() {
      List<Integer> all = state.lanes.has(lane) ? state.lanes.get(lane).shards() : List.of();
      partial |= all.stream().anyMatch(waiting::contains);
      return all.stream().filter(shard -> !repair.absent().contains(shard)).toList();
    }

    void begin() {
      boolean awaits = state.awaitingControls.contains(lane);
      List<Integer> shards = (awaits && !repair.intact()) ? shardsToAsk() : List.of();
      Countdown answers = new Countdown(shards.size(), () -> readControls(awaits ? "" : null));
      shards.forEach(shard -> others.repeatCancels(shard, lane, answers::done));
    }

    /** Every shard of the lane has a job's control, so any that is in reach may know of a hold. */
    private void readControls(@Nullable String from) {
      if (ownRound != round) {
        return;
      }
      if (from == null) {
        state.awaitingControls.remove(lane);
        listJobs();
        return;
      }
      JobTraces.Page own = traces.list(lane, null, from);
      List<Integer> shards = own.jobs().isEmpty() ? List.of() : shardsToAsk();
      Countdown answers =
          new Countdown(shards.size(), () -> batch.afterCommit(() -> readControls(own.next())));
      for (int shard : shards) {
        others.traces(
            shard,
            own.jobs(),
            found -> {
              Streams.forEachPair(
                  own.jobs().stream(),
                  found.stream(),
                  (job, trace) -> controls.apply(job, trace.control()));
              answers.done();
            });
      }
    }

    private void listJobs() {
      List<Integer> shards = shardsToAsk();
      Countdown listed = new Countdown(shards.size(), () -> check(null));
      shards.forEach(shard -> list(shard, "", listed));
    }

    private void list(int shard, String from, Countdown listed) {
      others.jobs(
          shard,
          lane,
          from,
          page -> {
            if (ownRound != round) {
              return;
            }
            page.jobs().forEach(job -> repair.adopt(job, shard));
            if (page.next() == null) {
              listed.done();
            } else {
              list(shard, page.next(), listed);
            }
          });
    }

    private void check(@Nullable String after) {
      if (ownRound != round) {
        return;
      }
      List<RecordRow> page = home.records.page(lane, JobRange.ALL, after, RECORDS_PER_STEP);
      if (page.isEmpty() || !state.lanes.has(lane)) {
        finish();
        return;
      }
      List<Integer> shards = shardsToAsk();
      partial |=
          page.stream()
              .flatMap(row -> row.siblings().stream())
              .anyMatch(
                  job -> job.livesIn(state.lanes) && waiting.contains(job.homeIn(state.lanes)));
      Map<Integer, List<JobRef>> siblingsByHome =
          page.stream()
              .flatMap(row -> repair.siblingsToCompare(new JobRecord(row)))
              .distinct()
              .collect(
                  Collectors.groupingBy(
                      sibling -> sibling.homeIn(state.lanes), TreeMap::new, Collectors.toList()));
      Map<Integer, List<JobTrace>> found = new TreeMap<>();
      Map<JobRef, JobRecord> siblings = new HashMap<>();
      Countdown answers =
          new Countdown(
              shards.size() + siblingsByHome.size(), () -> correct(after, page, found, siblings));
      siblingsByHome.forEach(
          (shard, names) ->
              others.records(
                  shard,
                  names,
                  rows -> {
                    rows.forEach(row -> siblings.put(row.ref().name(), new JobRecord(row)));
                    answers.done();
                  }));
      for (int shard : shards) {
        others.traces(
            shard,
            page.stream().map(RecordRow::ref).toList(),
            theirs -> {
              found.put(shard, theirs);
              answers.done();
            });
      }
    }

    private void correct(
        @Nullable String after,
        List<RecordRow> page,
        Map<Integer, List<JobTrace>> found,
        Map<JobRef, JobRecord> siblings) {
      int done = 0;
      for (; done < page.size() && ownRound == round; done++) {
        RecordRow asked = page.get(done);
        JobRecord record = asked.ref().livesIn(state.lanes) ? home.records.find(asked.ref()) : null;
        if (record != null) {
          // A request that was open may have settled since the shards answered. Ask again.
          if (!record.tallies.equals(asked.tallies())
              || !record.row().jointRequests().equals(asked.jointRequests())) {
            break;
          }
          int place = done;
          repair.correct(record, Maps.transformValues(found, all -> all.get(place)), siblings);
        }
      }
      String last = done == 0 ? after : page.get(done - 1).ref().job();
      batch.afterCommit(() -> check(last));
    }

    private void finish() {
      if (partial) {
        readable.add(lane);
      } else {
        unchecked.remove(lane);
        batch.use();
      }
    }
  }
}
