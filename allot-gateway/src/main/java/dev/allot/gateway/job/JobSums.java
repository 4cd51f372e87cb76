package dev.allot.gateway.job;

import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import dev.allot.api.Job;
import dev.allot.api.JobPage;
import dev.allot.lane.LaneTree;
import dev.allot.shard.job.JobCount;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.QueueTimes;
import dev.allot.shard.record.JobCounts;
import dev.allot.shard.record.JobRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the shards' counts of jobs with their records. */
final class JobSums {
  private final LaneTree lanes;
  private final Map<JobRef, JobRecord> records = new HashMap<>();

  /** By job and shard. A name may have counts of an earlier job, which are about to go. */
  private final Table<JobRef, Integer, JobCount> counts =
      Tables.newCustomTable(new LinkedHashMap<>(), TreeMap::new);

  /** The names of which every shard has given all. */
  private JobRange range;

  JobSums(LaneTree lanes, JobRange range) {
    this.lanes = lanes;
    this.range = range;
  }

  void add(JobCounts.Counted counted) {
    range = range.before(counted.until());
    counted.counts().forEach(count -> counts.put(count.job(), counted.shard(), count));
    counted.records().forEach(row -> records.put(row.ref().name(), new JobRecord(row)));
  }

  /** The names that have tasks and no record. Their homes may have answered before they began. */
  List<JobRef> unrecorded() {
    return liveCounts().filter(job -> recordOf(job) == null).map(JobRef::name).distinct().toList();
  }

  void addRecords(Map<JobRef, JobRecord> later) {
    records.putAll(later);
  }

  private Stream<JobRef> liveCounts() {
    return counts.rowKeySet().stream()
        .filter(job -> range.contains(job.job()))
        .filter(job -> counts.row(job).values().stream().anyMatch(one -> !one.tally().expired()));
  }

  private @Nullable JobRecord recordOf(JobRef job) {
    JobRecord record = records.get(job.name());
    return record != null && record.ref.equals(job) ? record : null;
  }

  JobPage page() {
    Map<JobRef, JobRef> byName = new HashMap<>();
    liveCounts().forEach(job -> byName.put(job.name(), job));
    records.forEach((name, record) -> byName.put(name, record.ref));
    return new JobPage(
        byName.values().stream()
            .filter(job -> range.contains(job.job()) && job.livesIn(lanes))
            .map(this::judge)
            .sorted(Comparator.comparing(Job::lane).thenComparing(Job::job))
            .toList(),
        range.until());
  }

  private Job judge(JobRef job) {
    Job none = new Job(lanes.get(job.lane()).path(), job.job(), 0, 0, 0, 0, 0, 0);
    JobCount sum =
        counts.row(job).values().stream()
            .reduce(
                new JobCount(job, none, QueueTimes.NONE, 0, 0, 0, JobTally.NONE), JobCount::plus);
    JobRecord record = recordOf(job);
    Job.State state = sum.tally().unfinished() > 0 ? Job.State.UNFINISHED : Job.State.UNKNOWN;
    if (record != null) {
      long tasksKnown = record.total().tasks();
      boolean whole = record.whole();
      counts.row(job).forEach((shard, count) -> record.count(shard, count.tally()));
      // The shards answer at different moments, so a request may have come between them.
      boolean agree =
          sum.tally().tasks() == record.total().tasks()
              && (!whole || sum.tally().tasks() == tasksKnown);
      if (state != Job.State.UNFINISHED) {
        state = agree || record.total().damaged() ? record.state() : Job.State.UNFINISHED;
      }
    }
    return shown(sum, record, state);
  }

  private static Job shown(JobCount sum, @Nullable JobRecord record, Job.State state) {
    Job counts = sum.counts();
    boolean timed = sum.times().acceptedAtMs() > 0;
    JobRef link = record == null ? null : record.ownRerun();
    JobRef rerun = record != null && record.mended() ? link : null;
    JobRef origin = record == null ? null : record.origin();
    boolean ended = state.ended() || (rerun != null && counts.unfinished() == 0);
    return new Job(
        counts.lane(),
        counts.job(),
        counts.waiting(),
        counts.running(),
        counts.succeeded(),
        counts.failed(),
        counts.cancelled(),
        counts.lost(),
        sum.suspended(),
        sum.slowed(),
        timed ? Long.valueOf(sum.times().chargedMs()) : null,
        timed ? Long.valueOf(sum.times().acceptedAtMs()) : null,
        timed && ended ? Long.valueOf(sum.times().finishedAtMs()) : null,
        null,
        state,
        record == null ? 0 : record.missing(),
        rerun == null ? null : rerun.job(),
        record == null ? 0 : record.id,
        record == null ? List.of() : record.openParts(),
        origin == null ? null : origin.job(),
        sum.tally().skipped(),
        sum.held(),
        record == null ? null : record.control().priority(),
        link == null || link.id() <= 0 ? null : Long.valueOf(link.id()),
        (record != null && record.control().held()) ? Boolean.TRUE : null,
        record == null ? null : record.control().timeLimitMs(),
        record == null ? null : record.control().maxRunning());
  }
}
