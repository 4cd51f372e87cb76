package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.shard.job.JobCount;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of jobs, and counts their tasks. Those who ask take turns, and each turn of the
 * loop reads one page.
 */
public final class JobCounts {
  /** In one page of a shard's list of all jobs by name. */
  public static final int MAX_JOBS_LISTED = 1_000;

  private static final int RECORDS_PER_PAGE = 500;
  private static final int JOBS_PER_STEP = 50;

  /** Looking at a lane costs about as much as reading this many records. */
  private static final int RECORDS_PER_LANE = 8;

  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final RecordStore records;
  private final Results results;
  private final Loop loop;
  private final Deque<Count> unfinished = new ArrayDeque<>();

  /** {@code until} is the first name that it leaves out, if there were too many. */
  public record Counted(
      int shard, List<JobCount> counts, List<RecordRow> records, @Nullable String until) {}

  /** What the shard has under one name. */
  private static final class Named {
    final Map<JobRef, JobCount> counts = new LinkedHashMap<>();
    final List<RecordRow> records = new ArrayList<>();

    int size() {
      return Math.max(counts.size(), records.size());
    }
  }

  public JobCounts(
      ShardState state,
      ShardBatch batch,
      JobRows jobs,
      RecordStore records,
      Results results,
      Loop loop) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.records = records;
    this.results = results;
    this.loop = loop;
  }

  /** Counts one job of these lanes, or if that is null, a page of their jobs from a name on. */
  public void count(
      List<Integer> lanes, @Nullable String job, String from, Consumer<Counted> reply) {
    batch.cold.before(
        () ->
            batch.cold.forEach(
                job == null ? List.of() : lanes,
                lane -> readRowsOf(lane, requireNonNull(job), lanes.size())),
        () -> {
          unfinished.add(new Count(lanes, job, from, reply));
          if (unfinished.size() == 1) {
            scheduleStep();
          }
        });
  }

  /** One turn could not look into very many lanes. */
  private void readRowsOf(int lane, String job, int lanes) {
    if (lanes * RECORDS_PER_LANE <= RECORDS_PER_PAGE) {
      jobs.of(List.of(lane), job).nextPage();
      batch.read(RowKeys.jobRecord(lane, job));
    }
  }

  /** Counts these very jobs, as bulk work of the asker's. */
  public void count(List<JobRef> listed, String asker, Consumer<Counted> reply) {
    countFrom(0, listed, new Count(List.of(), null, "", reply), asker);
  }

  private void countFrom(int first, List<JobRef> listed, Count count, String asker) {
    int end = Math.min(listed.size(), first + JOBS_PER_STEP);
    Runnable step =
        () -> {
          count.countAll(listed.subList(first, end));
          if (end < listed.size()) {
            countFrom(end, listed, count, asker);
          } else {
            count.answer();
          }
        };
    Runnable reads = () -> batch.cold.forEach(listed.subList(first, end), this::readRowsOf);
    loop.inBulk(asker, () -> batch.cold.before(reads, step));
  }

  private void readRowsOf(JobRef job) {
    batch.read(RowKeys.shelf(job.lane(), job.job(), job.id()));
    if (job.livesIn(state.lanes) && job.homeIn(state.lanes) == state.shard) {
      batch.read(RowKeys.jobRecord(job.lane(), job.job()));
    }
  }

  private void scheduleStep() {
    loop.afterMicros(0, () -> batch.guarded(this::step));
  }

  private void step() {
    Count count = unfinished.removeFirst();
    if (!count.step()) {
      unfinished.add(count);
    }
    if (!unfinished.isEmpty()) {
      scheduleStep();
    }
  }

  private final class Count {
    private final JobRows.Cursor queues;
    private final Deque<Integer> lanesOfRecords;
    private final @Nullable String job;
    private final Consumer<Counted> reply;
    private final NavigableMap<String, Named> byName = new TreeMap<>(JobRange.ORDER);
    private @Nullable String lastRecord;
    private int size;

    Count(List<Integer> lanes, @Nullable String job, String from, Consumer<Counted> reply) {
      this.job = job;
      this.reply = reply;
      lanesOfRecords = new ArrayDeque<>(lanes);
      queues = jobs.of(lanes, job);
      queues.names = new JobRange(from, null);
    }

    /** Answers whether it has read everything. */
    boolean step() {
      int cost = 0;
      if (!queues.done()) {
        cost = countQueues(queues.nextPage());
      }
      while (queues.done() && !lanesOfRecords.isEmpty() && cost < RECORDS_PER_PAGE) {
        cost += RECORDS_PER_LANE + readRecords();
      }
      while (size > MAX_JOBS_LISTED && byName.size() > 1) {
        Map.Entry<String, Named> last = byName.pollLastEntry();
        size -= last.getValue().size();
        queues.names = queues.names.before(last.getKey());
      }
      boolean done = queues.done() && lanesOfRecords.isEmpty();
      if (done) {
        answer();
      }
      return done;
    }

    void answer() {
      batch.afterCommit(() -> reply.accept(result()));
    }

    void countAll(List<JobRef> listed) {
      countQueues(listed.stream().flatMap(each -> jobs.countsOf(each).stream()).toList());
      for (JobRef each : listed) {
        RecordRow row =
            each.livesIn(state.lanes) && each.homeIn(state.lanes) == state.shard
                ? records.rowNamed(each)
                : null;
        if (row != null && row.ref().equals(each)) {
          add(each.job(), named -> named.records.add(row));
        }
      }
    }

    private int countQueues(List<QueueRow> rows) {
      Multiset<Long> suspended = HashMultiset.create();
      Multiset<Long> slowed = HashMultiset.create();
      if (rows.stream().anyMatch(row -> row.running() > 0)) {
        for (Claim claim : state.claims.values()) {
          if (!claim.awaitsOutcome() && claim.state() != Claim.State.PARKED) {
            continue;
          }
          if (state.suspended(claim.task())) {
            suspended.add(claim.task().queue());
          } else if (results.speedOf(claim) < 1) {
            slowed.add(claim.task().queue());
          }
        }
      }
      for (QueueRow row : rows) {
        if (!row.key().job().isEmpty()) {
          Lane lane = state.lanes.get(row.key().lane());
          JobCount count =
              new JobCount(
                  row.key().jobIn(lane.serial()),
                  row.toJob(lane.path()),
                  row.times(),
                  row.running() > 0 ? suspended.count(row.id()) : 0,
                  row.running() > 0 ? slowed.count(row.id()) : 0,
                  row.heldTasks(),
                  JobTally.of(row, state.firstBlock));
          add(row.key().job(), named -> named.counts.merge(count.job(), count, JobCount::plus));
        }
      }
      return rows.size();
    }

    private int readRecords() {
      Lane lane = state.lanes.get(lanesOfRecords.getFirst());
      List<RecordRow> page =
          job != null
              ? Optional.ofNullable(records.rowNamed(JobRef.named(lane, job))).stream().toList()
              : records.page(lane.id(), queues.names, lastRecord, RECORDS_PER_PAGE);
      page.stream()
          .filter(row -> row.ref().serial() == lane.serial())
          .forEach(row -> add(row.ref().job(), named -> named.records.add(row)));
      lastRecord = page.size() < RECORDS_PER_PAGE ? null : page.getLast().ref().job();
      if (lastRecord == null) {
        lanesOfRecords.removeFirst();
      }
      return page.size();
    }

    private void add(String name, Consumer<Named> change) {
      Named named = byName.computeIfAbsent(name, _ -> new Named());
      size -= named.size();
      change.accept(named);
      size += named.size();
    }

    private Counted result() {
      return new Counted(
          state.shard,
          byName.values().stream().flatMap(named -> named.counts.values().stream()).toList(),
          byName.values().stream().flatMap(named -> named.records.stream()).toList(),
          queues.names.until());
    }
  }
}
