package dev.allot.shard.job;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.shard.model.JobPermitReport;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Issues the permits of limited jobs, for the lanes whose first shard this is. What each shard
 * holds is stored before it hears of it, and falls only by its own word. So whatever crashes or is
 * cut off, the shards together hold no more than the limit.
 */
public final class JobPermitIssuer {
  /** A new owner of a shard does not know of permits that the last one had yet to give back. */
  private static final long REMIND_AFTER_MS = 5_000;

  /** One request may bring lower items to thousands of jobs, and each look costs them all. */
  private static final long RECALL_AFTER_MS = 20;

  private final ShardState state;
  private final ShardBatch batch;
  private final Loop loop;

  /** Each shard's last report, with what it was granted added to what it keeps. */
  private final Map<Integer, JobPermitReport> reports = new TreeMap<>();

  private final Map<Integer, Long> contactAtMs = new HashMap<>();
  private final Map<JobRef, Integer> issued = new HashMap<>();

  /** The shards that want more of a job's permits, the longest unserved first. Never stored. */
  private final Map<JobRef, SequencedMap<Integer, JobPermitReport.Part>> lines =
      new LinkedHashMap<>();

  /** By shard, the jobs whose unused permits it must give back. Never stored. */
  private final SetMultimap<Integer, JobRef> recalled = HashMultimap.create();

  private final Set<JobRef> fallen = new HashSet<>();

  public final StoredItems stored;
  private final JobOrder order;

  private IntConsumer remind = _ -> {};
  private long nextRollCallMs;
  private boolean willLookAgain;

  public JobPermitIssuer(ShardState state, long term, ShardBatch batch, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.loop = loop;
    stored = new StoredItems(term, batch, loop, shard -> remind.accept(shard), this::lookAgainSoon);
    order = new JobOrder(stored);
    for (Store.Row row :
        batch.scan(
            RowKeys.permits(0),
            RowKeys.permits(Integer.MAX_VALUE),
            Integer.MAX_VALUE,
            Integer.MAX_VALUE)) {
      record(Codec.PLAIN.decode(row.value(), JobPermitReport.class));
    }
  }

  /** The action must ask a shard to report, and call {@link #passOver} if that fails. */
  public void remindWith(IntConsumer action) {
    remind = action;
  }

  /** Answers with the permits that the shard may add to each part's. */
  public void receive(JobPermitReport report, Consumer<List<Integer>> reply) {
    JobPermitReport before = reports.get(report.shard());
    // The reserve of a full disk is for cancels.
    if ((before != null && !report.follows(before)) || !batch.room().atLeast(Room.SCARCE)) {
      reply.accept(report.parts().stream().map(_ -> 0).toList());
      return;
    }
    Map<JobRef, Integer> had = before == null ? Map.of() : holdings(before);
    boolean changed =
        !holdings(report).equals(had)
            || report.era() > eraOf(report.shard())
            || (before != null && !Objects.equals(report.anyParked(), before.anyParked()))
            || !inOrder(report).equals(before == null ? List.of() : inOrder(before));
    record(report);
    lineUp(report);
    List<Integer> more = new ArrayList<>();
    List<JobPermitReport.Part> held = new ArrayList<>();
    Set<JobRef> toGiveBack = recalled.removeAll(report.shard());
    for (JobPermitReport.Part part : report.parts()) {
      if (toGiveBack.contains(part.job())) {
        more.add(JobPermitReport.OVERDRAWN);
        held.add(part);
        continue;
      }
      int granted =
          part.next() == null
              ? grant(report.shard(), part)
              : Collections.frequency(order.next(part.job(), this::free), report.shard());
      int answer =
          granted == 0 && stored.lacksAny(part.job()) ? JobPermitReport.LACKS_ITEM : granted;
      more.add(overdrawn(part) ? JobPermitReport.OVERDRAWN : answer);
      held.add(part.granted(granted));
      if (part.keeps() > had.getOrDefault(part.job(), 0)) {
        recallPermits(part.job(), report.shard());
      }
    }
    JobPermitReport after = report.withParts(held);
    record(after);
    if (changed || !after.equals(report)) {
      batch.put(RowKeys.permits(report.shard()), after);
      batch.afterCommit(() -> reply.accept(more));
    } else {
      reply.accept(more);
    }
    remindFirstInLines();
    remindNextInOrder();
  }

  /** Lower items come first, on whatever shard, unless higher ones have started. */
  public void orderAgain(JobRef job) {
    stored.forget(job);
    if (fallen.add(job) && fallen.size() == 1) {
      loop.afterMs(RECALL_AFTER_MS, () -> batch.guarded(this::recallFromFallen));
    }
  }

  private void recallFromFallen() {
    for (JobPermitReport report : reports.values()) {
      inOrder(report).stream()
          .filter(part -> part.keeps() > 0 && fallen.contains(part.job()))
          .forEach(part -> recalled.put(report.shard(), part.job()));
    }
    fallen.clear();
    List.copyOf(recalled.keySet()).forEach(remind::accept);
    remindNextInOrder();
  }

  /** Many jobs may hear of their items in one turn, and each look costs them all. */
  private void lookAgainSoon() {
    if (!willLookAgain) {
      willLookAgain = true;
      loop.afterMicros(
          0,
          () -> {
            willLookAgain = false;
            batch.guarded(this::remindNextInOrder);
          });
    }
  }

  private void remindNextInOrder() {
    Set<Integer> due = new LinkedHashSet<>();
    order.jobs().forEach(job -> due.addAll(order.next(job, this::free)));
    due.addAll(stored.shardsThatMustLoad());
    due.forEach(remind::accept);
  }

  /**
   * Tasks that began with no limit come into the count after others may have been given permits.
   */
  private void recallPermits(JobRef job, int except) {
    reports.values().stream()
        .filter(
            other ->
                other.shard() != except
                    && other.parts().stream()
                        .anyMatch(part -> part.job().equals(job) && overdrawn(part)))
        .map(JobPermitReport::shard)
        .toList()
        .forEach(remind::accept);
  }

  private boolean overdrawn(JobPermitReport.Part part) {
    return part.limit() > 0 && issued.getOrDefault(part.job(), 0) > part.limit();
  }

  /** What a new owner must know of a report, to keep the order of items. */
  private static List<JobPermitReport.Part> inOrder(JobPermitReport report) {
    return report.parts().stream().filter(part -> part.next() != null).toList();
  }

  /** Keeps nothing aside for a shard that cannot be reached. */
  public void passOver(int shard) {
    lines.values().removeIf(line -> line.remove(shard) != null && line.isEmpty());
    remindFirstInLines();
  }

  public void tick() {
    if (state.era() > 0 && loop.nowMs() >= nextRollCallMs) {
      nextRollCallMs = loop.nowMs() + REMIND_AFTER_MS;
      state.lanes.all().stream()
          .filter(lane -> lane.leaf() && lane.shards().getFirst() == state.shard)
          .flatMap(this::unheard)
          .distinct()
          .toList()
          .forEach(remind::accept);
    }
    for (JobPermitReport report : List.copyOf(reports.values())) {
      long silentMs = loop.nowMs() - contactAtMs.getOrDefault(report.shard(), 0L);
      if (!report.parts().isEmpty() && silentMs >= REMIND_AFTER_MS) {
        contactAtMs.put(report.shard(), loop.nowMs());
        remind.accept(report.shard());
      }
    }
  }

  private void record(JobPermitReport report) {
    JobPermitReport before = reports.put(report.shard(), report);
    if (before != null) {
      before.parts().forEach(part -> count(part.job(), -part.keeps()));
    }
    report.parts().forEach(part -> count(part.job(), part.keeps()));
    contactAtMs.put(report.shard(), loop.nowMs());
    order.follow(before, report);
  }

  private void count(JobRef job, int more) {
    int sum = issued.getOrDefault(job, 0) + more;
    issued.compute(job, (_, _) -> sum == 0 ? null : sum);
  }

  private static Map<JobRef, Integer> holdings(JobPermitReport report) {
    Map<JobRef, Integer> permits = new HashMap<>();
    report.parts().stream()
        .filter(part -> part.keeps() > 0)
        .forEach(part -> permits.put(part.job(), part.keeps()));
    return permits;
  }

  /** A shard that was in line keeps its place. */
  private void lineUp(JobPermitReport report) {
    Set<JobRef> wanted = new HashSet<>();
    for (JobPermitReport.Part part : report.parts()) {
      if (part.next() == null && part.wants() > part.keeps()) {
        wanted.add(part.job());
        lines.computeIfAbsent(part.job(), _ -> new LinkedHashMap<>()).put(report.shard(), part);
      }
    }
    lines.forEach(
        (job, line) -> {
          if (!wanted.contains(job)) {
            line.remove(report.shard());
          }
        });
    lines.values().removeIf(Map::isEmpty);
  }

  /** Only the first in line is served, and then goes to the back if it wants yet more. */
  private int grant(int shard, JobPermitReport.Part part) {
    SequencedMap<Integer, JobPermitReport.Part> line = lines.get(part.job());
    if (line == null || line.firstEntry().getKey() != shard || free(part) == 0) {
      return 0;
    }
    int more = Math.min(free(part), part.wants() - part.keeps());
    line.remove(shard);
    if (part.keeps() + more < part.wants()) {
      line.put(shard, part);
    }
    lines.values().removeIf(Map::isEmpty);
    return more;
  }

  private int free(JobPermitReport.Part part) {
    boolean known =
        state.era() == 0 || unheard(state.lanes.get(part.job().lane())).findAny().isEmpty();
    return known ? Math.max(0, part.limit() - issued.getOrDefault(part.job(), 0)) : 0;
  }

  /** A forced recovery may have lost what they hold, until they report it again. */
  private Stream<Integer> unheard(Lane lane) {
    return lane.shards().stream().filter(shard -> eraOf(shard) < state.era());
  }

  private long eraOf(int shard) {
    JobPermitReport last = reports.get(shard);
    return last == null ? 0 : last.era();
  }

  private void remindFirstInLines() {
    lines.values().stream()
        .map(SequencedMap::firstEntry)
        .filter(first -> free(first.getValue()) > 0)
        .map(Map.Entry::getKey)
        .distinct()
        .toList()
        .forEach(remind::accept);
  }
}
