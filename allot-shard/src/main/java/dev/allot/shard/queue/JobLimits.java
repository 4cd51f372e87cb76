package dev.allot.shard.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.allot.env.Loop;
import dev.allot.lane.Lane;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.store.LaneTurns;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A shard's limited jobs, and its reports to the shards that issue their permits. */
public final class JobLimits {
  /** An issuer's new owner does not know who was in line. */
  private static final long ASK_AGAIN_MS = 1_000;

  /**
   * A job that an issuer has asked for stays in memory until nothing of it could start for this
   * long.
   */
  private static final long LOADED_MS = 10_000;

  private static final int SHAPES_REMEMBERED = 1_000;

  /** So many limited jobs are never parked. Below level 8 only they keep their order. */
  private static final int MOST_IN_ORDER = 1_000;

  /** Those queues are in the journal, which a new owner reads in one step. */
  public static final int MOST_QUEUES_PER_LANE = 10_000;

  /** That bound in a user's words. */
  public static final String MOST_QUEUES =
      MOST_QUEUES_PER_LANE + " different priorities, begin times, waits and falling items";

  /** A report lists about this many tasks, of all its jobs together. */
  private static final int TURNS_PER_REPORT = 2_000;

  private static final int LEAST_TURNS_PER_JOB = 4;

  /** Of the jobs with many queues. The others sort theirs in their lanes' turns. */
  private static final int SORTED_PER_REPORT = 4;

  private final int shard;
  private final long term;
  private final LongSupplier era;

  private final ShardBatch batch;
  private final LaneTurns turns;
  private final Loop loop;
  private final Set<JobLimit> inOrder = new HashSet<>();
  private final Map<Integer, Issuer> issuers = new TreeMap<>();
  private Post post = (_, _, _) -> {};
  private Predicate<Shape> anyPeerFits = _ -> true;
  private final Map<Shape, Boolean> fitting = new HashMap<>();

  /** Whether {@link #fitting} lacks shapes that were judged, or that queues have come to have. */
  private boolean shapesUnknown;

  private long reports;
  private IntSupplier level = () -> 0;
  private Collection<LanePart> laneParts = List.of();
  private Loader loader = (_, _) -> null;
  private boolean atLevel8;

  /** Loads a page of a job's parked queues from this one on. Gives the next, or null. */
  public interface Loader {
    @Nullable Long loadPage(JobRef job, long fromId);
  }

  /** Takes a report to a shard, and brings back its answer, or null if there is none. */
  public interface Post {
    void send(int home, JobPermitReport report, Consumer<@Nullable List<Integer>> onAnswer);
  }

  public JobLimits(
      int shard, long term, LongSupplier era, ShardBatch batch, LaneTurns turns, Loop loop) {
    this.turns = turns;
    this.shard = shard;
    this.term = term;
    this.era = era;

    this.batch = batch;
    this.loop = loop;
  }

  /** Call it in the turn in which the shard opens. */
  public void reportBy(Post newPost) {
    post = newPost;
  }

  /** Call it as the shard opens, with a live view of its lanes. */
  public void follow(IntSupplier newLevel, Collection<LanePart> parts, Loader newLoader) {
    level = newLevel;
    laneParts = parts;
    loader = newLoader;
  }

  /** Call it with each view. */
  public void placeBy(Predicate<Shape> anyFits) {
    anyPeerFits = anyFits;
    shapesUnknown |= atLevel8 != level.getAsInt() >= 8;
    atLevel8 = level.getAsInt() >= 8;
    if (shapesUnknown
        || !fitting.entrySet().stream()
            .allMatch(shape -> anyFits.test(shape.getKey()) == shape.getValue())) {
      shapesUnknown = false;
      fitting.clear();
      for (Issuer issuer : issuers.values()) {
        for (JobLimit limit : issuer.limits.values()) {
          limit.waiting.sortAgain();
          changed(limit);
        }
      }
    }
  }

  /** Call it before {@link #placeBy} if lanes' accounts or fences may have changed. */
  public void reshaped() {
    shapesUnknown = true;
  }

  private boolean placeable(TaskQueue queue) {
    if (fitting.size() > SHAPES_REMEMBERED) {
      shapesUnknown = true;
      fitting.clear();
    }
    return fitting.computeIfAbsent(queue.lanePart.shapeOf(queue), anyPeerFits::test);
  }

  /** An issuer has permits to give, or holds some in this shard's name. */
  public void remindedBy(int home, @Nullable Long round, @Nullable List<JobRef> load) {
    Issuer issuer = issuer(home);
    if (load != null) {
      load.forEach(issuer::load);
    }
    if (round != null && (issuer.round == null || round > issuer.round)) {
      issuer.round = round;
    }
    reportTo(home);
  }

  private void reportTo(int home) {
    Issuer issuer = issuer(home);
    issuer.mustRepeat = true;
    issuer.failed = false;
    issuer.reportSoon();
  }

  /** For when the issuers may have forgotten what this shard holds. */
  public void reportAll() {
    issuers.keySet().forEach(this::reportTo);
  }

  public void add(TaskQueue queue, Lane lane) {
    if (queue.maxRunning() > 0) {
      int home = homeOf(lane);
      JobLimit limit =
          issuer(home)
              .limits
              .computeIfAbsent(
                  JobRef.named(lane, queue.key().job()),
                  job -> new JobLimit(job, home, batch.number(), this::placeable, () -> atLevel8));
      limit.loaded = issuer(home).askedAtMs.containsKey(limit.job) && limit.fitsInMemory();
      limit.count(queue, 1);
      queue.limit = limit;
    }
  }

  /** Call it when a queue's limit has changed, with how many of its tasks are with workers. */
  public void follow(TaskQueue queue, Lane lane, int withWorkers) {
    JobLimit before = queue.limit;
    if (before == null) {
      add(queue, lane);
      requireNonNull(queue.limit).inUse += withWorkers;
    } else if (queue.maxRunning() == 0) {
      before.inUse -= withWorkers;
      remove(queue);
      queue.limit = null;
    } else {
      before.giveUpSpare();
      changed(before);
    }
  }

  /** The tasks of a dead lane are only there to be cancelled. */
  private int homeOf(Lane lane) {
    return lane.leaf() ? lane.shards().getFirst() : shard;
  }

  public void remove(TaskQueue queue) {
    JobLimit limit = queue.limit;
    if (limit != null) {

      if (!limit.count(queue, -1)) {
        issuer(limit.home).limits.remove(limit.job);
        inOrder.remove(limit);
      }
      issuer(limit.home).reportSoon();
    }
  }

  /** Call it whenever one of the job's queues has changed. */
  public void changed(TaskQueue queue, JobLimit limit) {
    if (limit.changed(queue)) {
      changed(limit);
    }
    queue.lanePart.waiting().update(queue);
    issuer(limit.home).reportSoon();
  }

  private void changed(JobLimit limit) {
    limit.trim(loop.nowMs());
    judgeStay(limit);
    limit.waiting.near.forEach(queue -> queue.lanePart.waiting().update(queue));
    issuer(limit.home).reportSoon();
  }

  private static void noteRefusal(JobLimit limit, boolean refused) {
    if (limit.refused != refused) {
      limit.refused = refused;
      limit.waiting.near.forEach(queue -> queue.lanePart.waiting().update(queue));
    }
  }

  private void judgeStay(JobLimit limit) {
    limit.mayStay = limit.hasOrderToKeep() && (limit.mayStay || inOrder.size() < MOST_IN_ORDER);
    var _ = limit.mayStay ? inOrder.add(limit) : inOrder.remove(limit);
  }

  public void tick() {
    long nowMs = loop.nowMs();
    for (Issuer issuer : issuers.values()) {
      issuer.letIdleJobsGo(nowMs);
      issuer.limits.values().stream()
          .filter(limit -> limit.isDueATrim(nowMs))
          .forEach(this::changed);
      boolean again = issuer.failed || issuer.wantsMore();
      if (again && loop.nowMs() - issuer.toldAtMs >= ASK_AGAIN_MS) {
        reportTo(issuer.home);
      }
    }
  }

  private Issuer issuer(int home) {
    return issuers.computeIfAbsent(home, Issuer::new);
  }

  /** The dealings with one issuer, which has at most one report to answer. */
  private final class Issuer {
    final int home;
    final Map<JobRef, JobLimit> limits = new LinkedHashMap<>();

    /** The jobs that it has asked for, and when they were last of use. */
    final Map<JobRef, Long> askedAtMs = new LinkedHashMap<>();

    /** Those of them that have no parked queue left. */
    final Set<JobRef> loaded = new LinkedHashSet<>();

    /** Empty until it has been told anything. */
    JobPermitReport told = new JobPermitReport(shard, term, 0, List.of(), 0, null, null, null);

    @Nullable Long round;

    long toldAtMs;
    boolean first = true;
    boolean busy;
    boolean failed;
    boolean mustRepeat;

    Issuer(int home) {
      this.home = home;
    }

    boolean wantsMore() {
      return told.parts().stream().anyMatch(part -> part.wants() > part.keeps());
    }

    void load(JobRef job) {
      if (askedAtMs.put(job, loop.nowMs()) == null) {
        keepLoaded(job, true);
        loadFrom(job, 0);
      }
    }

    private void loadFrom(JobRef job, long fromId) {
      turns.take(
          job.lane(),
          "loading a limited job",
          () -> {
            Long next = loader.loadPage(job, fromId);
            if (next != null) {
              loadFrom(job, next);
            } else {
              loaded.add(job);
              reportSoon();
            }
          });
    }

    private void keepLoaded(JobRef job, boolean now) {
      JobLimit limit = limits.get(job);
      if (limit != null) {
        limit.loaded = now && limit.fitsInMemory();
        changed(limit);
      }
    }

    void letIdleJobsGo(long nowMs) {
      for (JobRef job : List.copyOf(loaded)) {
        if (nowMs - requireNonNull(askedAtMs.get(job)) < LOADED_MS) {
          continue;
        }
        JobLimit limit = limits.get(job);
        if (limit != null && (limit.inUse > 0 || limit.waiting.limit() > 0)) {
          askedAtMs.put(job, nowMs);
        } else {
          askedAtMs.remove(job);
          loaded.remove(job);
          keepLoaded(job, false);
          reportSoon();
        }
      }
    }

    private boolean anyParked() {
      return laneParts.stream().anyMatch(part -> !part.waiting().parked().isEmpty());
    }

    /** Its issuer would have every shard load it, though its turn may be far off. */
    private boolean mayYetBeParked(JobLimit limit) {
      return !limit.staysInMemory()
          && limit.inUse == 0
          && limit.newUntilBatch > 0
          && batch.number() <= limit.newUntilBatch;
    }

    void reportSoon() {
      if (!busy) {
        busy = true;
        loop.afterMicros(0, () -> batch.guarded(this::report));
      }
    }

    private void sortInTurns(JobLimit limit) {
      limit.sorting = !limit.waiting.sorted();
      if (!limit.sorting) {
        reportSoon();
        return;
      }
      turns.take(
          limit.job.lane(),
          "ordering a limited job",
          () -> {
            limit.sortSome();
            sortInTurns(limit);
          });
    }

    private void report() {
      int sortedHere = 0;
      for (JobLimit limit : limits.values()) {
        if (!limit.waiting.sorted() && !limit.sorting && sortedHere++ < SORTED_PER_REPORT) {
          limit.sortSome();
        }
        if (!limit.waiting.sorted() && !limit.sorting) {
          sortInTurns(limit);
        }
      }
      List<JobPermitReport.Part> parts = new ArrayList<>();
      boolean anyParked = atLevel8 && anyParked();
      boolean anyLeftOut = false;
      for (JobLimit limit : limits.values()) {
        if (anyParked && mayYetBeParked(limit)) {
          anyLeftOut = true;
          continue;
        }
        JobPermitReport.Part part =
            limit.report(Math.max(LEAST_TURNS_PER_JOB, TURNS_PER_REPORT / limits.size()));
        judgeStay(limit);
        if (part.wants() > 0 || (part.next() != null && !part.next().isEmpty())) {
          parts.add(part);
        } else {
          noteRefusal(limit, false);
        }
      }

      if (anyLeftOut) {
        batch.afterCommit(this::reportSoon);
      }
      JobPermitReport report =
          new JobPermitReport(
              shard,
              term,
              reports + 1,
              parts,
              era.getAsLong(),
              round,
              atLevel8 ? anyParked : null,
              anyParked ? List.copyOf(loaded) : null);
      boolean news =
          !parts.equals(told.parts())
              || !Objects.equals(round, told.round())
              || (told.number() > 0
                  && !(Objects.equals(report.anyParked(), told.anyParked())
                      && Objects.equals(report.loaded(), told.loaded())));
      if (failed || !(news || mustRepeat)) {
        busy = false;
        return;
      }
      mustRepeat = false;
      told = report;
      reports++;
      toldAtMs = loop.nowMs();

      Runnable send =
          () -> post.send(home, report, more -> batch.guarded(() -> answered(parts, more)));
      // Until the end of a task is committed, a new owner could take it to be running. Nor is an
      // owner sure of its term, or of what it has inherited, before its first commit.
      if (news || first) {
        batch.afterCommit(send);
      } else {
        send.run();
      }
      first = false;
    }

    private void answered(List<JobPermitReport.Part> parts, @Nullable List<Integer> more) {
      failed = more == null;
      if (more != null) {
        // What it was granted is in its name, though it may be back at what it had reported.
        told =
            told.withParts(
                Streams.zip(
                        parts.stream(), more.stream(), (part, n) -> part.granted(Math.max(0, n)))
                    .toList());
      }
      for (int i = 0; more != null && i < parts.size(); i++) {
        JobLimit limit = limits.get(parts.get(i).job());
        if (limit != null) {
          limit.lacksItem = more.get(i) == JobPermitReport.LACKS_ITEM;
          noteRefusal(
              limit, more.get(i) == 0 && parts.get(i).keeps() == 0 && parts.get(i).limit() > 0);
        }
        if (limit != null && more.get(i) > 0) {
          limit.granted(more.get(i), loop.nowMs());
          changed(limit);
          batch.use();
        } else if (limit != null && more.get(i) == JobPermitReport.OVERDRAWN) {
          limit.giveUpSpare();
          changed(limit);
        }
      }
      busy = false;
      reportSoon();
    }
  }
}
