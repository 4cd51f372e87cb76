package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a submission. */
public record TaskBatch(List<TaskRequest> tasks, @Nullable List<OpenPart> parts) {
  public static TaskBatch of(List<TaskRequest> tasks) {
    return new TaskBatch(tasks, null);
  }

  public List<OpenPart> partsOrDefault() {
    return requireNonNullElse(parts, List.of());
  }
}
