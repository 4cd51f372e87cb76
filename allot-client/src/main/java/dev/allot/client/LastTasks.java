package dev.allot.client;

import dev.allot.api.LaterTask;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The last new task of each job in a call. Earlier requests show it to the pool where no key can
 * name it, so that the job lacks it if the call stops.
 */
final class LastTasks {
  private record Part(String lane, @Nullable String job) {
    static Part of(TaskRequest task) {
      return new Part(task.lane(), task.job());
    }
  }

  private record Last(int place, TaskRequest task) {}

  private final Map<Part, Last> lasts = new HashMap<>();
  private final Map<TaskRequest, Integer> keyless = new HashMap<>();

  /** Call it in order, for each task that adds to its job. */
  void add(int place, TaskRequest task) {
    lasts.put(Part.of(task), new Last(place, task));
    if (task.key() == null) {
      keyless.merge(task, 1, Integer::sum);
    }
  }

  /** For a request of these tasks, which ends before the place {@code end}. */
  List<LaterTask> after(List<TaskRequest> request, int end) {
    List<LaterTask> later = new ArrayList<>();
    Set<Part> shown = new HashSet<>();
    for (TaskRequest task : request) {
      Last last = lasts.get(Part.of(task));
      if (last != null
          && last.place() >= end
          && (task.key() == null || last.task().key() == null)
          && shown.add(Part.of(task))) {
        later.add(new LaterTask(last.task(), keyless.getOrDefault(last.task(), 1)));
      }
    }
    return later;
  }
}
