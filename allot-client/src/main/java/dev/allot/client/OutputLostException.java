package dev.allot.client;

import dev.allot.api.Task;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What was written is not the whole output of the attempt that counts. */
public final class OutputLostException extends IOException {
  private final transient @Nullable Task task;

  OutputLostException(String message, @Nullable Task task) {
    super(message);
    this.task = task;
  }

  /** The task with its result, if that was known when the loss showed. */
  public @Nullable Task finishedTask() {
    return task == null || task.result() == null ? null : task;
  }
}
