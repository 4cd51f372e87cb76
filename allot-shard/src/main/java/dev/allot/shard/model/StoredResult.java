package dev.allot.shard.model;

import dev.allot.api.FirstSender;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.spec.TaskSpec;
import org.jspecify.annotations.Nullable;

/**
 * A finished task as its block stores it.
 *
 * @param task without its request
 * @param spec kept if it did not succeed, so that it can be run again
 */
public record StoredResult(Task task, @Nullable TaskSpec spec, @Nullable FirstSender firstSender) {
  static StoredResult of(Task shown) {
    TaskRequest request = shown.request();
    return request == null
        ? new StoredResult(shown, null, null)
        : new StoredResult(shown.withRequest(null), TaskSpec.of(request), request.firstSender());
  }

  Task shown() {
    return spec == null
        ? task
        : task.withRequest(spec.toRequest().toBuilder().firstSender(firstSender).build());
  }
}
