package dev.allot.shard.model;

import dev.allot.api.FirstSender;
import dev.allot.api.Since;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.spec.CommonRun;
import dev.allot.spec.TaskSpec;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A finished task as its block stores it.
 *
 * @param task without its request
 * @param spec kept if it did not succeed, so that it can be run again
 * @param common set if {@code spec} lacks a part, and then the task also lacks its tags
 */
public record StoredResult(
    Task task,
    @Nullable TaskSpec spec,
    @Nullable FirstSender firstSender,
    @Since(7) @Nullable CommonRun common) {
  static StoredResult of(Task shown) {
    TaskRequest request = shown.request();
    return request == null
        ? new StoredResult(shown, null, null, null)
        : new StoredResult(
            shown.withRequest(null), TaskSpec.of(request), request.firstSender(), null);
  }

  StoredResult packedBy(CommonRun.Writer writer) {
    return spec == null || !Objects.equals(task.tags(), spec.tags())
        ? this
        : writer.next(
            spec,
            this,
            (rest, mark) ->
                new StoredResult(task.withRequest(null, null), rest, firstSender, mark));
  }

  Task shown(CommonRun.Reader reader) {
    if (spec == null) {
      return task;
    }
    TaskSpec whole = common == null ? spec : reader.next(spec, common);
    return task.withRequest(
        whole.toRequest().toBuilder().firstSender(firstSender).build(),
        common == null ? task.tags() : whole.tags());
  }
}
