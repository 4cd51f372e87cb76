package dev.allot.meter;

import dev.allot.task.Shape;
import java.util.LinkedHashMap;

/** The mean length of a lane part's latest tasks, for its latest few shapes. */
final class TaskLengths {
  private static final int MOST_SHAPES = 8;
  private static final int TASKS_REMEMBERED = 20;

  private final LinkedHashMap<Shape, Mean> means = new LinkedHashMap<>();

  private static final class Mean {
    double ms;
    int tasks;
  }

  void ended(Shape shape, long lengthMs) {
    Mean mean = means.computeIfAbsent(shape, _ -> new Mean());
    mean.tasks = Math.min(TASKS_REMEMBERED, mean.tasks + 1);
    mean.ms += (lengthMs - mean.ms) / mean.tasks;
    if (means.size() > MOST_SHAPES) {
      means.pollFirstEntry();
    }
  }

  long usualMs(Shape shape) {
    Mean mean = means.get(shape);
    return mean == null ? 0 : Math.max(1, Math.round(mean.ms));
  }
}
