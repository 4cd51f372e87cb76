package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.allot.shard.model.DeclaredTask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Takes a request's keys out of its job's settled gaps in steps, ahead of its settlement, as they
 * may be spread over them all. A step takes only keys that the request's own gap lists at that
 * moment, as another settlement may have moved some from there to the very gap that it reads.
 */
final class EarlyStrikes {
  /** A settlement that is never finished leaves its entry. */
  private static final int MOST_BEGUN = 1_000;

  private record Id(long job, long request) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Progress(Set<String> keys, int[] sought, Set<Long> searched, Set<String> struck) {}

  private final RecordStore records;
  private final SequencedMap<Id, Progress> begun = new LinkedHashMap<>();

  EarlyStrikes(RecordStore records) {
    this.records = records;
  }

  /** Answers whether the settlement can do the rest in one step. */
  boolean strikeSome(JobRecord record, long request, Supplier<Set<String>> keys) {
    Id id = new Id(record.id, request);
    List<Long> settled =
        record.gaps.keySet().stream().filter(gap -> gapOf(record, gap).stage().settled()).toList();
    if (!begun.containsKey(id)
        && (tasksIn(record, settled) <= GapRows.TASKS_PER_STEP
            || hasTwinInConflict(record, request))) {
      return true;
    }
    if (!begun.containsKey(id) && begun.size() == MOST_BEGUN) {
      begun.pollFirstEntry();
    }
    Progress progress = begun.computeIfAbsent(id, _ -> begin(keys.get()));
    List<Long> due = new ArrayList<>();
    for (long gap : settled) {
      if (progress.searched.contains(gap)) {
        continue;
      }
      if (records.gaps.mayList(record, gap, progress.sought)) {
        due.add(gap);
        if (due.size() > 1 && tasksIn(record, due) > GapRows.TASKS_PER_STEP) {
          Set<String> own = Registry.keysOf(records.gaps.tasksOf(record, request));
          own.retainAll(progress.keys);
          due.subList(0, due.size() - 1).forEach(each -> strike(record, each, own, progress));
          records.save(record);
          return false;
        }
      } else {
        progress.searched.add(gap);
      }
    }
    return true;
  }

  /**
   * A new owner would take a task that was struck early for a new one, which stands for its twin.
   */
  private boolean hasTwinInConflict(JobRecord record, long request) {
    List<DeclaredTask> own = records.gaps.tasksOf(record, request);
    int[] contents = GapRows.sought(List.of(), Lists.transform(own, DeclaredTask::digest));
    return record.gaps.keySet().stream()
        .anyMatch(gap -> records.gaps.mayList(record, gap, contents));
  }

  private static Progress begin(Set<String> keys) {
    return new Progress(keys, GapRows.sought(keys, List.of()), new HashSet<>(), new HashSet<>());
  }

  private void strike(JobRecord record, long request, Set<String> keys, Progress progress) {
    List<DeclaredTask> rest = new ArrayList<>();
    for (DeclaredTask task : records.gaps.tasksOf(record, request)) {
      String key = task.firstKey();
      if (key != null && keys.contains(key)) {
        progress.struck.add(key);
      } else {
        rest.add(task);
      }
    }
    RecordRow.Gap gap = gapOf(record, request);
    records.gaps.set(record, request, gap.stage(), gap.size(), rest);
    if (!rest.isEmpty()) {
      records.gaps.remember(record, request, rest);
    }
    progress.searched.add(request);
  }

  /** The keys that it has found listed. */
  Set<String> finish(JobRecord record, long request) {
    Progress progress = begun.remove(new Id(record.id, request));
    return progress == null ? Set.of() : progress.struck;
  }

  private static long tasksIn(JobRecord record, List<Long> gaps) {
    return gaps.stream().mapToLong(gap -> gapOf(record, gap).tasks()).sum();
  }

  private static RecordRow.Gap gapOf(JobRecord record, long request) {
    return requireNonNull(record.gaps.get(request));
  }
}
