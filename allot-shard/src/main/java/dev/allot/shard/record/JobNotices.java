package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Job;
import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.Notifier;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.Subscription;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A home's outbox of notices. Each is stored in the batch that starts or ends its job, and goes
 * once the operator's program has taken it, from this owner or a later one. Lanes take turns, with
 * one notice at a time each, and no notice needs a slot.
 */
public final class JobNotices {
  private static final int MOST_AT_ONCE = 4;
  private static final long FIRST_PAUSE_MS = 5_000;
  private static final long LONGEST_PAUSE_MS = Duration.ofMinutes(30).toMillis();

  /** With the pauses above, a notice that the program refuses is tried for over five days. */
  private static final int MOST_TRIES = 250;

  private static final Notifier.Failure SKIPPED =
      new Notifier.Failure("", Task.State.CANCELLED, "none of its tasks ran, as none was needed");

  /** {@code number} orders the notices of one job. */
  @Since(7)
  private record Pending(Notifier.JobNotice notice, long number, long dueAtMs, int tries) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final Runnable flush;
  private final Loop loop;
  private final @Nullable Notifier notifier;

  /** When each lane that may have a notice is next looked at, the longest unserved first. */
  private final Map<Integer, Long> dueAtMs = new LinkedHashMap<>();

  private final Set<Integer> sending = new HashSet<>();
  private boolean loaded;

  public JobNotices(ShardState state, ShardBatch batch, Runnable flush, Context context) {
    this.state = state;
    this.batch = batch;
    this.flush = flush;
    loop = context.loop();
    notifier = context.notifier();
  }

  boolean canSend() {
    return notifier != null && notifier.hasProgram();
  }

  /** With no failure, a task has started. The caller saves the record. */
  void hear(JobRecord record, Notifier.@Nullable Failure failure) {
    Subscription told = record.subscription;
    if (told != null && failure != null && told.failure() == null) {
      record.subscription = told.failedBy(failure);
    } else if (told != null && failure == null && told.startedAtMs() == 0) {
      record.subscription = told.startedAt(loop.wallMs());
      if (told.events().contains("started")) {
        post(record, Job.State.UNFINISHED, 0);
      }
    }
  }

  /** Call it before a record is written. A rerun has notices of its own. */
  void follow(JobRecord record) {
    Subscription told = record.subscription;
    if (told == null || record.total().tasks() == told.toldOfTasks()) {
      return;
    }
    JobRecord own = record;
    if (record.mend != null) {
      own = new JobRecord(record.row());
      own.mend = null;
    }
    if (own.over()) {
      tellEnd(record, record.state() == Job.State.SUCCEEDED ? Job.State.SUCCEEDED : own.state());
    }
  }

  /** Call it before the job is linked to a rerun, which may mend it before it is over. */
  void beforeRerun(JobRecord record) {
    if (record.subscription != null && record.mend == null && record.state().ended()) {
      tellEnd(record, record.state());
    }
  }

  private void tellEnd(JobRecord record, Job.State end) {
    Subscription told = requireNonNull(record.subscription);
    long tasks = record.total().tasks();
    if (tasks != told.toldOfTasks()) {
      record.subscription = told.endedWith(tasks);
      if (told.events().contains("ended")
          || (end != Job.State.SUCCEEDED && told.events().contains("failed"))) {
        post(record, end, tasks);
      }
    }
  }

  private void post(JobRecord record, Job.State jobState, long number) {
    Subscription told = requireNonNull(record.subscription);
    JobTally total = record.total();
    long nowMs = loop.wallMs();
    int lane = record.ref.lane();
    var notice =
        new Notifier.JobNotice(
            told.target(),
            record.ref.livesIn(state.lanes) ? state.lanes.get(lane).path() : "",
            record.ref.job(),
            told.title(),
            record.id,
            jobState,
            total.tasks(),
            total.unsuccessful(),
            jobState == Job.State.FAILED ? told.failure() : record.skipped() ? SKIPPED : null,
            told.startedAtMs() == 0 ? 0 : Math.max(0, nowMs - told.startedAtMs()));
    store(lane, new Pending(notice, number, nowMs, 0));
    batch.afterCommit(() -> loop.afterMicros(0, () -> batch.guarded(this::tick)));
  }

  private void store(int lane, Pending pending) {
    batch.put(keyOf(lane, pending), pending);
    dueAtMs.merge(lane, pending.dueAtMs(), Math::min);
  }

  private static byte[] keyOf(int lane, Pending pending) {
    return RowKeys.notice(lane, pending.dueAtMs(), pending.notice().jobId(), pending.number());
  }

  void tick() {
    if (notifier == null || !batch.room().atLeast(Room.SCARCE)) {
      return;
    }
    if (!loaded) {
      loaded = true;
      for (Store.Row row = first(0, Integer.MAX_VALUE); row != null; ) {
        int lane = RowKeys.firstIntOf(row.key());
        dueAtMs.put(lane, 0L);
        row = first(lane + 1, Integer.MAX_VALUE);
      }
    }
    for (int lane : List.copyOf(dueAtMs.keySet())) {
      if (sending.size() < MOST_AT_ONCE
          && !sending.contains(lane)
          && dueAtMs.getOrDefault(lane, Long.MAX_VALUE) <= loop.wallMs()) {
        sendNext(lane, notifier);
      }
    }
  }

  private Store.@Nullable Row first(int fromLane, int untilLane) {
    byte[] from = RowKeys.notice(fromLane, 0, 0, 0);
    List<Store.Row> rows = batch.scan(from, RowKeys.notice(untilLane, 0, 0, 0), 1, 1);
    return rows.isEmpty() ? null : rows.getFirst();
  }

  private void sendNext(int lane, Notifier program) {
    flush.run();
    dueAtMs.remove(lane);
    Store.Row row = first(lane, lane + 1);
    if (row == null) {
      return;
    }
    Pending next = Codec.PLAIN.decode(row.value(), Pending.class);
    dueAtMs.put(lane, next.dueAtMs());
    if (next.dueAtMs() <= loop.wallMs()) {
      sending.add(lane);
      // The program's answer may outlast the shard, and its timers do not.
      batch.afterCommit(
          () ->
              program.send(
                  next.notice(),
                  taken ->
                      loop.afterMicros(0, () -> batch.guarded(() -> sent(lane, next, taken)))));
    }
  }

  private void sent(int lane, Pending pending, boolean taken) {
    sending.remove(lane);
    batch.delete(keyOf(lane, pending));
    int tries = pending.tries() + 1;
    if (!taken && (tries < MOST_TRIES || !canSend())) {
      long pauseMs = Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS << Math.min(pending.tries(), 20));
      store(lane, new Pending(pending.notice(), pending.number(), loop.wallMs() + pauseMs, tries));
    }
    tick();
  }
}
