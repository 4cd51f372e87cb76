package dev.allot.client;

import dev.allot.api.Task;
import java.time.Duration;

/** Reads a task after a pause, which grows each time, and ends at once when it has a result. */
final class TaskPoll {
  /** A task that ends within this needs no call but the one that waits for its result. */
  private static final long FIRST_PAUSE_MS = 100;

  private static final long LONGEST_PAUSE_MS = 1_000;

  private final AllotClient client;
  private final String id;
  private long pauseMs = FIRST_PAUSE_MS;

  TaskPoll(AllotClient client, String id) {
    this.client = client;
    this.id = id;
  }

  Task next() {
    Task task = client.task(id, Duration.ofMillis(pauseMs));
    pauseMs = Math.min(pauseMs * 3 / 2, LONGEST_PAUSE_MS);
    return task;
  }
}
