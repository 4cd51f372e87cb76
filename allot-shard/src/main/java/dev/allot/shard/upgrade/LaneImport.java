package dev.allot.shard.upgrade;

import dev.allot.env.Countdown;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.model.JobNotes;
import dev.allot.shard.model.JobRange;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.record.JobHome;
import dev.allot.shard.record.RecordImport;
import dev.allot.task.Reruns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives records to one lane's jobs from before data format 5, at their home. It reads all the
 * lane's shards, and judges each job as the release that stored it did. A new owner begins again.
 *
 * <p>A full disk has room for few records. So a job that a call names is imported at once, and the
 * others may have to wait.
 */
public final class LaneImport {
  /** Asks shards until each has answered. It may drop the question if this shard closes. */
  public interface Source {
    /** A page of the lane's jobs that have this home, from each of its shards. */
    void page(Lane lane, String from, Consumer<List<OldRows.Shares>> then);

    /** The jobs of one name in these lanes. */
    void named(List<Lane> lanes, String job, Consumer<List<OldRows.Shares>> then);
  }

  /** A job over all its shards. */
  private record Sum(JobTally tally, JobNotes notes, long acceptedAtMs) {
    static Sum of(List<OldRows.Share> shares) {
      return new Sum(
          shares.stream().map(OldRows.Share::tally).reduce(JobTally.NONE, JobTally::plus),
          shares.stream().map(OldRows.Share::notes).reduce(JobNotes.NONE, JobNotes::plus),
          shares.stream()
              .filter(Sum::isDated)
              .mapToLong(OldRows.Share::acceptedAtMs)
              .min()
              .orElse(0));
    }

    /** A lane that refused its part of a job has counts of no tasks, and with no date. */
    static boolean isDated(OldRows.Share share) {
      return share.tally().tasks() > 0;
    }

    boolean followed() {
      return notes.awaitedAtAgeMs() > 0;
    }

    /** Otherwise it was hidden, and its shards were deleting their counts one by one. */
    boolean kept() {
      return !tally.expired() || followed();
    }
  }

  private final JobHome home;
  private final LaneTree lanes;
  private final Lane lane;
  private final Source source;
  private final Runnable onEnd;

  /** The jobs that may have a rerun, or be one. */
  private final Map<String, Sum> ofReruns = new TreeMap<>();

  /** The names that calls have asked for, and whether each is done. */
  private final Map<String, Boolean> urgent = new HashMap<>();

  public LaneImport(JobHome home, LaneTree lanes, Lane lane, Source source, Runnable onEnd) {
    this.home = home;
    this.lanes = lanes;
    this.lane = lane;
    this.source = source;
    this.onEnd = onEnd;
  }

  public void start() {
    readFrom("");
  }

  /** Whether this job has its record, if it is to have one. If not, it is imported next. */
  public boolean isDoneWith(String job) {
    if (urgent.putIfAbsent(job, false) == null) {
      addLine(Reruns.firstOf(job), () -> addLine(job, () -> urgent.put(job, true)));
    }
    return urgent.getOrDefault(job, false);
  }

  /** A job's state depends on its reruns. */
  private void addLine(String name, Runnable then) {
    JobRef job = JobRef.named(lane, name);
    Runnable link =
        () -> {
          linkRerun(name);
          then.run();
        };
    source.named(
        List.of(lane),
        name,
        pages -> {
          List<OldRows.Share> shares = byJob(pages).get(job);
          if (shares == null) {
            then.run();
          } else {
            add(job, shares, () -> addLine(Reruns.nameAfter(name), link));
          }
        });
  }

  private void readFrom(String from) {
    source.page(
        lane,
        from,
        pages -> {
          JobRange range = new JobRange(from, null);
          for (OldRows.Shares page : pages) {
            range = range.before(page.until());
          }
          Map<JobRef, List<OldRows.Share>> jobs = byJob(pages);
          JobRange whole = range;
          jobs.keySet().removeIf(job -> !whole.contains(job.job()));
          Countdown added = new Countdown(jobs.size(), () -> goOn(whole.until()));
          jobs.forEach((job, shares) -> add(job, shares, added::done));
        });
  }

  private void goOn(@Nullable String next) {
    if (next != null) {
      readFrom(next);
    } else {
      ofReruns.keySet().forEach(this::linkRerun);
      onEnd.run();
    }
  }

  private void add(JobRef job, List<OldRows.Share> shares, Runnable then) {
    Sum sum = Sum.of(shares);
    if (sum.notes().lanes() <= 1) {
      add(job, shares, sum, Map.of());
      then.run();
      return;
    }
    source.named(
        lanes.leavesWithin(sum.notes().groupAround(lane.path())),
        job.job(),
        pages -> {
          Map<JobRef, List<OldRows.Share>> others = byJob(pages);
          others.entrySet().removeIf(other -> !isSibling(other.getKey(), Sum.of(other.getValue())));
          add(job, shares, sum, others);
          then.run();
        });
  }

  private boolean isSibling(JobRef other, Sum sum) {
    return other.lane() != lane.id()
        && sum.notes().lanes() > 1
        && Lane.within(lane.path(), sum.notes().groupAround(lanes.get(other.lane()).path()));
  }

  private void add(
      JobRef job, List<OldRows.Share> shares, Sum sum, Map<JobRef, List<OldRows.Share>> siblings) {
    if (!sum.kept() && siblings.values().stream().map(Sum::of).noneMatch(Sum::kept)) {
      return;
    }
    if (sum.tally().unsuccessful() > 0 || !Reruns.firstOf(job.job()).equals(job.job())) {
      ofReruns.put(job.job(), sum);
    }
    JobNotes.BlindStart blind = sum.notes().blindStart();
    Map<Integer, JobTally> tallies = new TreeMap<>();
    for (OldRows.Share share : shares) {
      // Counts of an earlier use of the name cannot be told from the job's own.
      boolean leftOver =
          blind != null
              && Sum.isDated(share)
              && share.tally().expired()
              && share.acceptedAtMs() < blind.expiredUntilMs();
      tallies.put(share.shard(), leftOver ? share.tally().asDamaged() : share.tally());
    }
    RecordImport.add(
        home,
        new RecordImport.OldJob(
            job,
            tallies,
            sum.notes().size(),
            sum.notes().doubtful(),
            sum.notes().closed() > 0 && sum.notes().closed() >= sum.tally().tasks(),
            OldRows.union(shares.stream().map(OldRows.Share::lacking).toList()),
            shares.stream().flatMap(share -> share.awaited().stream()).distinct().toList(),
            List.copyOf(siblings.keySet()),
            siblings.size() + 1 < sum.notes().lanes(),
            sum.followed()));
  }

  /** Results from before data format 4 are in no sum of ids, so with any the count must do. */
  private void linkRerun(String name) {
    Sum job = ofReruns.get(name);
    Sum rerun = ofReruns.get(Reruns.nameAfter(name));
    long unsuccessful = job == null ? 0 : job.tally().unsuccessful();
    if (job == null
        || rerun == null
        || unsuccessful == 0
        || rerun.acceptedAtMs() < job.acceptedAtMs()) {
      return;
    }
    if (job.notes().summed() > 0 && rerun.tally().tasks() > 0 && rerun.notes().repeatedIds() == 0) {
      // It has only the name of a rerun.
      return;
    }
    boolean mends =
        rerun.tally().tasks() == unsuccessful
            && rerun.notes().repeatedIds() != 0
            && (job.notes().summed() < unsuccessful
                || rerun.notes().repeatedIds() == job.notes().unsuccessfulIds());
    RecordImport.link(
        home,
        JobRef.named(lane, name),
        JobRef.named(lane, Reruns.nameAfter(name)),
        mends ? unsuccessful : 0);
  }

  private static Map<JobRef, List<OldRows.Share>> byJob(List<OldRows.Shares> pages) {
    return pages.stream()
        .flatMap(page -> page.shares().stream())
        .collect(
            Collectors.groupingBy(
                OldRows.Share::job, () -> new TreeMap<>(JobRef.ORDER), Collectors.toList()));
  }
}
