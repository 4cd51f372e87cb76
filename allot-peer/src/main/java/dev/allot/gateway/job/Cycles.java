package dev.allot.gateway.job;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.shard.job.JobProgress;
import dev.allot.shard.job.JobRef;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Finds jobs that wait for each other. */
final class Cycles {
  private Cycles() {}

  /** The jobs that are in a cycle of waits, or behind one. */
  static Set<JobRef> stuckIn(SetMultimap<JobRef, JobRef> edges) {
    Set<JobRef> stuck = new LinkedHashSet<>(edges.keySet());
    for (boolean freed = true; freed; ) {
      freed = stuck.removeIf(job -> Collections.disjoint(stuck, edges.get(job)));
    }
    return stuck;
  }

  /**
   * Follows the waits from these jobs, and answers with the stuck ones and their counts of tasks.
   * Waits are read at different moments, so only two equal answers prove a cycle.
   */
  static void find(ProgressReader reader, List<JobRef> from, Consumer<Map<JobRef, Long>> answer) {
    follow(reader, from, new LinkedHashMap<>(), answer);
  }

  private static void follow(
      ProgressReader reader,
      List<JobRef> next,
      Map<JobRef, JobProgress> known,
      Consumer<Map<JobRef, Long>> answer) {
    reader.peek(
        next,
        pass -> {
          next.forEach(job -> known.put(job, pass.of(job)));
          List<JobRef> unknown =
              next.stream()
                  .flatMap(job -> pass.of(job).awaited().stream())
                  .filter(job -> !known.containsKey(job))
                  .distinct()
                  .toList();
          if (pass.gap() != null) {
            answer.accept(Map.of());
          } else if (!unknown.isEmpty()) {
            follow(reader, unknown, known, answer);
          } else {
            answer.accept(stuckAmong(known));
          }
        });
  }

  private static Map<JobRef, Long> stuckAmong(Map<JobRef, JobProgress> jobs) {
    SetMultimap<JobRef, JobRef> edges = LinkedHashMultimap.create();
    Map<JobRef, Long> tasks = new LinkedHashMap<>();
    jobs.forEach(
        (job, progress) -> {
          edges.putAll(job, progress.awaited());
          tasks.put(job, progress.tasks());
        });
    tasks.keySet().retainAll(stuckIn(edges));
    return tasks;
  }
}
