package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;

import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.record.RecordStore.GapRow;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * Reads and writes the tasks of gaps. They are filed by request but sought by key or by content, so
 * it keeps the hashes of each gap's in memory, and a search reads only the gaps that may match.
 */
final class GapRows {
  /** One step reads about this many tasks of a job's gaps, or one gap's. */
  static final int TASKS_PER_STEP = 10_000;

  /** Beyond this many a job's settled gaps are merged, as its record has an entry for each. */
  private static final int MOST_SETTLED = 250;

  private static final int TASKS_PER_READ = 32;
  private static final long FORGET_AFTER_MS = 60_000;

  private record GapId(long job, long request) {}

  /** Sorted. They may include those of tasks that have left the gap. */
  private static final class Hashes {
    final int[] sorted;
    long usedAtAgeMs;

    Hashes(int[] sorted) {
      this.sorted = sorted;
    }
  }

  private final ShardState state;
  private final ShardBatch batch;

  /** The longest unused first. */
  private final SequencedMap<GapId, Hashes> hashes = new LinkedHashMap<>(16, 0.75f, true);

  /** Whether rows were left that no record names, for {@link GapChecks} to delete. */
  boolean anyLeftOver;

  GapRows(ShardState state, ShardBatch batch) {
    this.state = state;
    this.batch = batch;
  }

  List<DeclaredTask> tasksOf(JobRecord record, long request) {
    byte[] key = keyOf(record, request, requireNonNull(record.gaps.get(request)));
    GapRow row = batch.getShared(key, GapRow.class);
    if (row == null) {
      throw batch.rowMissing();
    }
    return row.tasks();
  }

  /** With no tasks, the gap is closed. A gap that exists may only lose tasks. */
  void set(
      JobRecord record, long request, RecordRow.Stage stage, long size, List<DeclaredTask> tasks) {
    RecordRow.Gap before = record.gaps.get(request);
    if (before != null && (tasks.isEmpty() || stage.atRest() != before.stage().atRest())) {
      batch.delete(keyOf(record, request, before));
    }
    if (tasks.isEmpty()) {
      record.gaps.remove(request);
      record.size = Math.max(record.size, size);
      forget(record, request);
      return;
    }
    Long firstItem = null;
    for (DeclaredTask task : tasks) {
      Long item = task.item();
      if (item != null) {
        firstItem = firstItem == null ? item : Math.min(firstItem, item);
        record.lastItem = record.lastItem == null ? item : Math.max(record.lastItem, item);
      }
    }
    RecordRow.Gap gap = new RecordRow.Gap(tasks.size(), stage, size, firstItem);
    record.gaps.put(request, gap);
    GapRow row = new GapRow(record.ref, request, tasks);
    if (before == null) {
      batch.insert(keyOf(record, request, gap), row);
      remember(record, request, tasks);
    } else {
      batch.putShared(keyOf(record, request, gap), row);
    }
  }

  /** Lists what a request has ended without, with the smallest gaps if the job has many. */
  void settle(JobRecord record, long request, List<DeclaredTask> lacking) {
    if (lacking.isEmpty()) {
      return;
    }
    List<Map.Entry<Long, RecordRow.Gap>> settled =
        record.gaps.entrySet().stream().filter(gap -> gap.getValue().stage().settled()).toList();
    List<DeclaredTask> tasks = new ArrayList<>();
    if (settled.size() >= MOST_SETTLED) {
      List<Long> smallest =
          settled.stream()
              .sorted(Comparator.comparingInt(gap -> gap.getValue().tasks()))
              .limit(2)
              .map(Map.Entry::getKey)
              .toList();
      for (long other : smallest) {
        tasks.addAll(tasksOf(record, other));
        set(record, other, RecordRow.Stage.SETTLED, 0, List.of());
      }
    }
    tasks.addAll(lacking);
    set(record, request, RecordRow.Stage.SETTLED, 0, tasks);
  }

  /** A request that is not settled may be opened again, so its row is never left over. */
  void dropAll(JobRecord record) {
    int tasks = 0;
    for (Map.Entry<Long, RecordRow.Gap> gap : record.gaps.entrySet()) {
      if (tasks < TASKS_PER_STEP || !gap.getValue().stage().settled()) {
        batch.delete(keyOf(record, gap.getKey(), gap.getValue()));
        tasks += gap.getValue().tasks();
      } else {
        anyLeftOver = true;
      }
      forget(record, gap.getKey());
    }
    record.gaps.clear();
  }

  /** Reads some of the gaps whose hashes it lacks, and answers whether that was all. */
  boolean learnSome(JobRecord record) {
    int tasks = 0;
    for (long request : record.gaps.keySet()) {
      if (!hashes.containsKey(new GapId(record.id, request))) {
        if (tasks >= TASKS_PER_STEP) {
          return false;
        }
        tasks += hashesOf(record, request).length + TASKS_PER_READ;
      }
    }
    return true;
  }

  /** What {@link #mayList} looks for. */
  static int[] sought(Iterable<String> keys, Iterable<Long> digests) {
    IntStream.Builder all = IntStream.builder();
    keys.forEach(key -> all.add(key.hashCode()));
    digests.forEach(digest -> all.add(digest.hashCode()));
    return all.build().sorted().toArray();
  }

  /** False if the gap has none of the keys, and no task that is known by one of the digests. */
  boolean mayList(JobRecord record, long request, int[] sought) {
    int[] listed = hashesOf(record, request);
    int[] more = listed.length > sought.length ? listed : sought;
    int[] fewer = listed.length > sought.length ? sought : listed;
    // Each is near the last, unless there are far fewer.
    int stride = more.length / Math.max(1, fewer.length) + 1;
    int from = 0;
    for (int hash : fewer) {
      while (from + stride < more.length && more[from + stride] < hash) {
        from += stride;
      }
      if (Arrays.binarySearch(more, from, Math.min(more.length, from + stride + 1), hash) >= 0) {
        return true;
      }
    }
    return false;
  }

  private int[] hashesOf(JobRecord record, long request) {
    Hashes known = hashes.get(new GapId(record.id, request));
    if (known == null) {
      return remember(record, request, tasksOf(record, request));
    }
    known.usedAtAgeMs = state.ageMs;
    return known.sorted;
  }

  void forgetUnused() {
    while (!hashes.isEmpty()
        && state.ageMs - hashes.firstEntry().getValue().usedAtAgeMs > FORGET_AFTER_MS) {
      hashes.pollFirstEntry();
    }
  }

  /** Call it when some of a gap's tasks have come to be known by their content. */
  void forget(JobRecord record, long request) {
    hashes.remove(new GapId(record.id, request));
  }

  int[] remember(JobRecord record, long request, List<DeclaredTask> tasks) {
    IntStream.Builder all = IntStream.builder();
    for (DeclaredTask task : tasks) {
      String key = task.firstKey();
      if (key != null) {
        all.add(key.hashCode());
      }
      if (task.knownByContent()) {
        all.add(Long.hashCode(task.digest()));
      }
    }
    Hashes known = new Hashes(all.build().sorted().toArray());
    known.usedAtAgeMs = state.ageMs;
    hashes.put(new GapId(record.id, request), known);
    return known.sorted;
  }

  private static byte[] keyOf(JobRecord record, long request, RecordRow.Gap gap) {
    return RowKeys.gap(gap.stage().atRest(), record.id, request);
  }
}
