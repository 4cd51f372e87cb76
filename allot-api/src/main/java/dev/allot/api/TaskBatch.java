package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a submission.
 *
 * @param array {@link ArrayIndexes}. Its one task then stands for an element for each, whose key
 *     ends in {@code :INDEX}, and whose script gets the index as its first argument.
 */
public record TaskBatch(
    List<TaskRequest> tasks, @Nullable List<OpenPart> parts, @Nullable String array) {
  public TaskBatch(List<TaskRequest> tasks, @Nullable List<OpenPart> parts) {
    this(tasks, parts, null);
  }

  public TaskBatch withTasks(List<TaskRequest> others) {
    return new TaskBatch(others, parts, array);
  }

  public static TaskBatch of(List<TaskRequest> tasks) {
    return new TaskBatch(tasks, null);
  }

  public List<OpenPart> partsOrDefault() {
    return requireNonNullElse(parts, List.of());
  }
}
