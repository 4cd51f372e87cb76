package dev.allot.task;

import dev.allot.api.Output;
import java.util.Locale;

/** Names the file to which a task's output file is moved when the task starts again. */
public final class KeptOutput {
  private KeptOutput() {}

  /**
   * It is hidden, or {@code cat out/*} would take in an unfinished attempt's rows too. Every pool
   * gives out the same ids, so the time tells their tasks apart.
   */
  public static String pathOf(
      String file, String taskId, long acceptedAtMs, int attempt, Output.Stream stream) {
    String folder = file.substring(0, file.lastIndexOf('/') + 1);
    String suffix = stream.name().toLowerCase(Locale.ROOT);
    return folder + ".allot-" + taskId + "." + acceptedAtMs + ".attempt-" + attempt + "." + suffix;
  }
}
