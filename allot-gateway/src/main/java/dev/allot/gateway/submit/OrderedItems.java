package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNullElse;

import dev.allot.shard.model.NewTask;
import dev.allot.shard.model.SentTogether;
import dev.allot.spec.TaskSpec;
import java.util.HashMap;
import java.util.Map;

/** Counts a request's items of each limited job, so that none starts before all have arrived. */
final class OrderedItems {
  private record Name(String lane, String job) {
    Name(TaskSpec task) {
      this(task.lane(), requireNonNullElse(task.job().name(), ""));
    }
  }

  private final Map<Name, SentTogether> byJob = new HashMap<>();
  private boolean any;

  void add(TaskSpec task, long origin) {
    if (SentTogether.itemInOrder(task) != null) {
      SentTogether all =
          byJob.merge(
              new Name(task),
              new SentTogether(origin, 1),
              (before, _) -> new SentTogether(before.id(), before.tasks() + 1));
      any |= all.tasks() > 1;
    }
  }

  /** Whether some job has several, whose order must be kept. */
  boolean any() {
    return any;
  }

  NewTask mark(NewTask task) {
    SentTogether all =
        SentTogether.itemInOrder(task.spec()) == null ? null : byJob.get(new Name(task.spec()));
    return all == null || all.tasks() == 1 ? task : task.among(all);
  }
}
