package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.env.Store;
import dev.allot.lane.Lane;
import dev.allot.shard.job.JobMail;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the tasks of gaps. A request's peer may have died after it stored them, or not have
 * heard that it did, and its sender need not send them again.
 */
final class GapChecks {
  /** Longer than a request takes, unless a shard is away. */
  private static final long FIRST_WAIT_MS = 5_000;

  private static final long LONGEST_WAIT_MS = 3_600_000;
  private static final long LAST_WAIT_IF_SETTLED_MS = 300_000;
  private static final int GROWTH = 4;
  private static final int TASKS_PER_LETTER = 250;

  // What one job gets of a tick, unless its first gap has more tasks.
  private static final int TASKS_PER_TICK = 1_000;
  private static final int GAPS_PER_TICK = 250;

  private static final int BYTES_PER_PAGE = 256 << 10;
  private static final byte[] FIRST_ROW = RowKeys.gap(false, 0, 0);

  private record GapRef(JobRef job, long request) {}

  private record Check(long atMs, long waitMs) {}

  private final ShardState state;
  private final ShardBatch batch;
  private final RecordStore records;
  private final JobMail mail;
  private final Loop loop;
  private final long openedAtMs;
  private final Map<GapRef, Check> checks = new LinkedHashMap<>();

  /** The jobs whose checks wait for their turn. */
  private final Set<JobRef> inLine = new HashSet<>();

  /** Null once it has seen the rows that earlier owners, or a close, have left. */
  private byte @Nullable [] unseenFrom = FIRST_ROW;

  GapChecks(ShardState state, ShardBatch batch, RecordStore records, JobMail mail, Loop loop) {
    this.state = state;
    this.batch = batch;
    this.records = records;
    this.mail = mail;
    this.loop = loop;
    openedAtMs = loop.nowMs();
  }

  void expect(JobRecord record, long request) {
    if (record.gaps.containsKey(request)) {
      schedule(new GapRef(record.ref, request), FIRST_WAIT_MS);
    }
  }

  void forget(JobRecord record, long request) {
    checks.remove(new GapRef(record.ref, request));
  }

  void tick() {
    records.gaps.forgetUnused();
    if (unseenFrom == null && records.gaps.anyLeftOver) {
      records.gaps.anyLeftOver = false;
      unseenFrom = FIRST_ROW;
    }
    if (unseenFrom != null && batch.cold.inMemory(this::readPage)) {
      seePage();
    }
    ListMultimap<JobRef, Long> due = MultimapBuilder.linkedHashKeys().arrayListValues().build();
    long nowMs = loop.nowMs();
    checks.forEach(
        (gap, check) -> {
          if (check.atMs() <= nowMs && due.get(gap.job()).size() < GAPS_PER_TICK) {
            due.put(gap.job(), gap.request());
          }
        });
    for (JobRef job : due.keySet()) {
      if (inLine.add(job)) {
        state.turns.take(job.lane(), "looking for missing tasks", () -> check(job, due.get(job)));
      }
    }
  }

  private List<Store.Row> page() {
    byte[] to = RowKeys.gap(true, Long.MAX_VALUE, 0);
    return batch.scan(requireNonNull(unseenFrom), to, GAPS_PER_TICK, BYTES_PER_PAGE);
  }

  private void readPage() {
    batch.cold.forEach(jobsOf(page()).keySet(), records::rowNamed);
  }

  private static ListMultimap<JobRef, Store.Row> jobsOf(List<Store.Row> rows) {
    return Multimaps.index(
        rows, row -> Codec.PLAIN.decode(row.value(), RecordStore.GapRow.class).job());
  }

  private void seePage() {
    List<Store.Row> rows = page();
    unseenFrom = rows.isEmpty() ? null : RowKeys.justAfter(rows.getLast().key());
    jobsOf(rows).asMap().forEach(this::see);
  }

  private void see(JobRef job, Collection<Store.Row> rows) {
    RecordRow record = records.rowNamed(job);
    for (Store.Row row : rows) {
      long request = RowKeys.numberOf(row.key());
      RecordRow.Gap gap =
          record != null && record.ref().equals(job) ? record.gaps().get(request) : null;
      if (gap == null) {
        batch.delete(row.key());
      } else if (!gap.stage().atRest()) {
        checks.putIfAbsent(
            new GapRef(job, request), new Check(openedAtMs + FIRST_WAIT_MS, FIRST_WAIT_MS));
      }
    }
  }

  /** A peer that was only paused may store them at any time, so it asks again, ever more rarely. */
  private void check(JobRef job, List<Long> requests) {
    inLine.remove(job);
    JobRecord record = job.livesIn(state.lanes) ? records.find(job) : null;
    List<DeclaredTask> sought = new ArrayList<>();
    for (int i = 0; i < requests.size() && sought.size() < TASKS_PER_TICK; i++) {
      GapRef gap = new GapRef(job, requests.get(i));
      Check check = checks.remove(gap);
      RecordRow.Gap entry = record == null ? null : record.gaps.get(gap.request());
      if (record != null && entry != null && check != null) {
        List<DeclaredTask> tasks = records.gaps.tasksOf(record, gap.request());
        if (entry.stage().settled() && check.waitMs() >= LAST_WAIT_IF_SETTLED_MS) {
          records.gaps.set(record, gap.request(), RecordRow.Stage.AT_REST, entry.size(), tasks);
        } else {
          schedule(gap, Math.min(GROWTH * check.waitMs(), LONGEST_WAIT_MS));
        }
        record.markOverdue(gap.request());
        sought.addAll(tasks);
      }
    }
    if (record != null && !sought.isEmpty()) {
      records.save(record);
      lookFor(record, sought);
    }
  }

  /** Answers for how many tasks it has asked. */
  int lookFor(JobRecord record, List<DeclaredTask> tasks) {
    Lane lane = state.lanes.get(record.ref.lane());
    ListMultimap<Integer, DeclaredTask> byShard =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (DeclaredTask task : tasks) {
      if (task.key() != null && !task.wasImported()) {
        lane.shardsOf(task.key()).forEach(shard -> byShard.put(shard, task));
      }
    }
    for (int shard : byShard.keySet()) {
      for (List<DeclaredTask> some : Lists.partition(byShard.get(shard), TASKS_PER_LETTER)) {
        mail.post(shard, new Letter.FindTasks(record.ref, record.tasksOn(shard), some));
      }
    }
    List<DeclaredTask> imported = tasks.stream().filter(DeclaredTask::wasImported).toList();
    if (!imported.isEmpty()) {
      mail.post(Collections.min(lane.shards()), new Letter.FindTasks(record.ref, 0, imported));
    }
    return byShard.size() + imported.size();
  }

  private void schedule(GapRef gap, long waitMs) {
    checks.put(gap, new Check(loop.nowMs() + waitMs, waitMs));
  }
}
