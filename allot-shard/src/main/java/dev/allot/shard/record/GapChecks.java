package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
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
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
  private static final int TASKS_PER_TICK = 1_000;

  private record GapRef(JobRef job, long request) {}

  private record Check(long atMs, long waitMs) {}

  private final ShardState state;
  private final RecordStore records;
  private final JobMail mail;
  private final Loop loop;
  private final Map<GapRef, Check> checks = new LinkedHashMap<>();

  GapChecks(ShardState state, ShardBatch batch, RecordStore records, JobMail mail, Loop loop) {
    this.state = state;
    this.records = records;
    this.mail = mail;
    this.loop = loop;
    byte[] from = RowKeys.gap(false, 0, 0);
    byte[] to = RowKeys.gap(false, Long.MAX_VALUE, 0);
    for (Store.Row row : batch.scan(from, to, Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      RecordStore.GapRow gap = Codec.PLAIN.decode(row.value(), RecordStore.GapRow.class);
      schedule(new GapRef(gap.job(), gap.request()), FIRST_WAIT_MS);
    }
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
    List<GapRef> due =
        checks.entrySet().stream()
            .filter(check -> check.getValue().atMs() <= loop.nowMs())
            .map(Map.Entry::getKey)
            .limit(TASKS_PER_TICK)
            .toList();
    for (int i = 0, tasks = 0; i < due.size() && tasks < TASKS_PER_TICK; i++) {
      tasks += check(due.get(i));
    }
  }

  /** A peer that was only paused may store them at any time, so it asks again, ever more rarely. */
  private int check(GapRef gap) {
    long waitMs = requireNonNull(checks.remove(gap)).waitMs();
    JobRecord record = records.find(gap.job());
    if (record == null
        || !record.gaps.containsKey(gap.request())
        || !gap.job().livesIn(state.lanes)) {
      return 0;
    }
    RecordRow.Gap entry = requireNonNull(record.gaps.get(gap.request()));
    List<DeclaredTask> tasks = records.tasksOfGap(record, gap.request());
    if (entry.stage().settled() && waitMs >= LAST_WAIT_IF_SETTLED_MS) {
      records.setGap(record, gap.request(), RecordRow.Stage.AT_REST, entry.size(), tasks);
    } else {
      schedule(gap, Math.min(GROWTH * waitMs, LONGEST_WAIT_MS));
    }
    record.markOverdue(gap.request());
    records.save(record);
    return lookFor(record, tasks);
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
