package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.env.Loop;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out for an issuer up to which item of a limited job no lower one can still turn up. The
 * job's record says which items are stored, and a round of new reports then has them all. A shard
 * that has parked queues is also asked to load the job's.
 */
public final class StoredItems {
  private static final long LONGEST_PAUSE_MS = 4_000;
  private static final long REMIND_AFTER_MS = 1_000;

  /**
   * What a job's record says of its items.
   *
   * @param last the highest that was ever sent
   * @param firstMissing the lowest that is not known to be stored
   * @param shards those that have unfinished tasks of it
   */
  public record Sent(long last, long firstMissing, List<Integer> shards) {}

  /** Asks the job's home. The answer is null if there is none. */
  public interface Source {
    void read(JobRef job, Consumer<@Nullable Sent> then);
  }

  private static final class Known {
    long through = Long.MIN_VALUE;
    List<Integer> shards = List.of();
    long askToLoadAtMs = Long.MIN_VALUE;

    /** Whether it awaits the record, the reports or the end of a pause. */
    boolean busy;

    /** Set while the record lacks an item. */
    @Nullable Long lacksSinceMs;
  }

  private record Round(Known job, long number, long through, Set<Integer> awaited) {}

  private final long term;
  private final ShardBatch batch;
  private final Loop loop;
  private final IntConsumer remind;
  private final Runnable lookAgain;
  private final Map<JobRef, Known> jobs = new HashMap<>();
  private final List<Round> rounds = new ArrayList<>();

  /** For each shard that has parked queues, the jobs that its last report has whole. */
  private final Map<Integer, Set<JobRef>> loaded = new HashMap<>();

  private final SetMultimap<Integer, JobRef> toLoad = LinkedHashMultimap.create();
  private Source source = (_, _) -> {};
  private long begun;

  StoredItems(long term, ShardBatch batch, Loop loop, IntConsumer remind, Runnable lookAgain) {
    this.term = term;
    this.batch = batch;
    this.loop = loop;
    this.remind = remind;
    this.lookAgain = lookAgain;
  }

  /** Call it in the turn in which the shard opens. */
  public void readFrom(Source newSource) {
    source = newSource;
  }

  /** For a reminder. It is above those of the shard's earlier owners, or null if none has begun. */
  public @Nullable Long round() {
    return begun == 0 ? null : Long.valueOf(number());
  }

  private long number() {
    return (term << Integer.SIZE) + begun;
  }

  /** Whether the reports have every item up to this one. If not, it sets about finding out. */
  boolean covers(JobRef job, long item) {
    if (item == JobPermitReport.Turn.NO_ITEM) {
      return true;
    }
    Known known = jobs.computeIfAbsent(job, _ -> new Known());
    if (item > known.through && !known.busy) {
      known.busy = true;
      source.read(job, sent -> take(known, item, sent));
    }
    if (item > known.through) {
      return false;
    }
    List<Integer> partial =
        known.shards.stream()
            .filter(
                shard ->
                    loaded.containsKey(shard) && !requireNonNull(loaded.get(shard)).contains(job))
            .toList();
    // Each reminder brings a report, which would bring another reminder.
    if (!partial.isEmpty() && loop.nowMs() >= known.askToLoadAtMs) {
      known.askToLoadAtMs = loop.nowMs() + REMIND_AFTER_MS / 2;
      partial.forEach(shard -> toLoad.put(shard, job));
    }
    return partial.isEmpty();
  }

  Set<Integer> shardsThatMustLoad() {
    return toLoad.keySet();
  }

  /** For a reminder; null if there are none. */
  public @Nullable List<JobRef> takeJobsToLoad(int shard) {
    List<JobRef> due = List.copyOf(toLoad.removeAll(shard));
    return due.isEmpty() ? null : due;
  }

  boolean lacksAny(JobRef job) {
    Known known = jobs.get(job);
    return known != null && known.lacksSinceMs != null;
  }

  private void take(Known known, long item, @Nullable Sent sent) {
    if (sent == null) {
      pause(known, REMIND_AFTER_MS);
    } else if (sent.firstMissing() <= item) {
      long sinceMs = known.lacksSinceMs == null ? loop.nowMs() : known.lacksSinceMs;
      known.lacksSinceMs = sinceMs;
      pause(known, Math.clamp((loop.nowMs() - sinceMs) / 4, 1, LONGEST_PAUSE_MS));
    } else {
      known.lacksSinceMs = null;
      known.shards = sent.shards();
      begun++;
      // A record knows no item that was sent below level 7.
      long through = Math.min(sent.firstMissing() - 1, Math.max(sent.last(), item));
      Round round = new Round(known, number(), through, new TreeSet<>(sent.shards()));
      rounds.add(round);
      insist(round);
    }
  }

  private void pause(Known known, long ms) {
    after(
        ms,
        () -> {
          known.busy = false;
          lookAgain.run();
        });
  }

  private void insist(Round round) {
    if (!round.awaited.isEmpty()) {
      List.copyOf(round.awaited).forEach(remind::accept);
      after(REMIND_AFTER_MS, () -> insist(round));
    } else if (rounds.removeIf(this::ends)) {
      lookAgain.run();
    }
  }

  void heard(JobPermitReport report) {
    loaded.compute(
        report.shard(),
        (_, _) ->
            Boolean.TRUE.equals(report.anyParked())
                ? Set.copyOf(requireNonNull(report.loaded()))
                : null);
    for (Round round : rounds) {
      if (report.round() != null && report.round() >= round.number) {
        round.awaited.remove(report.shard());
      }
    }
    rounds.removeIf(this::ends);
  }

  private boolean ends(Round round) {
    if (round.awaited.isEmpty()) {
      round.job.through = round.through;
      round.job.busy = false;
    }
    return round.awaited.isEmpty();
  }

  void forget(JobRef job) {
    jobs.remove(job);
  }

  void keepOnly(Set<JobRef> waiting) {
    jobs.keySet().retainAll(waiting);
  }

  private void after(long ms, Runnable action) {
    loop.afterMs(ms, () -> batch.guarded(action));
  }
}
