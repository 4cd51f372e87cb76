package dev.allot.spec;

import dev.allot.api.TaskRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A task's ties to jobs. {@link TaskRequest} describes the components. */
public record JobLink(
    @Nullable String name,
    @Nullable Long position,
    @Nullable List<String> after,
    @Nullable Integer maxRunning) {

  static JobLink of(TaskRequest task) {
    return new JobLink(task.job(), task.position(), task.after(), task.maxRunning());
  }

  void copyTo(TaskRequest.Builder request) {
    request.job(name).position(position).after(after).maxRunning(maxRunning);
  }

  public List<String> afterOrDefault() {
    return after == null ? List.of() : after;
  }
}
