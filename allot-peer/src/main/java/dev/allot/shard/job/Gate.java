package dev.allot.shard.job;

import org.jspecify.annotations.Nullable;

/**
 * How far a queue's wait for other jobs has got. Once it is decided the queue takes no more tasks,
 * since those jobs may have grown by the time that a later one is sent.
 *
 * @param tasksAwaited see {@link After#tasks}
 * @param failure why its tasks will never start
 */
public record Gate(long tasksAwaited, boolean decided, @Nullable String failure) {
  public static final Gate UNDECIDED = new Gate(0, false, null);

  public Gate awaiting(long tasks) {
    return tasks <= tasksAwaited ? this : new Gate(tasks, decided, failure);
  }

  public boolean open() {
    return decided && failure == null;
  }
}
