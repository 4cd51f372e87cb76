package dev.allot.node.api;

import com.google.common.collect.Iterables;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Outage;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.PoolCalls;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A path names a task by its id, or by its key if that has a colon, as {@code JOB:ITEM} has. */
final class TaskNames {
  private static final int MAX_NAMED = 5;

  private TaskNames() {}

  static CompletableFuture<String> idIn(ApiRequest request) {
    String name = request.path("id");
    return name.contains(":")
        ? search(request.pool(), name, null, List.of())
        : CompletableFuture.completedFuture(name);
  }

  /** An id names one task for ever, while a key may come to name a later one. */
  static PoolCalls poolToChange(ApiRequest request) {
    return request.path("id").contains(":") ? Revisions.whileCallerWaits(request) : request.pool();
  }

  private static CompletableFuture<String> search(
      PoolCalls pool, String key, @Nullable String after, List<Task> earlier) {
    return pool.<TaskPage>call(
            (api, reply) -> api.tasks(TaskQuery.ALL.withKey(key), after, MAX_NAMED, reply))
        .thenCompose(
            page -> {
              // Another lane's task of the same key could be there, and the wrong one be cancelled.
              if (page.unreachableShards() != null) {
                throw new ApiException(
                    ApiError.Code.UNAVAILABLE, Outage.ofShards(page.unreachableShards()));
              }
              // A task that finishes meanwhile is listed twice.
              Map<String, Task> byId = new LinkedHashMap<>();
              Iterables.concat(earlier, page.tasks()).forEach(task -> byId.put(task.id(), task));
              List<Task> found = List.copyOf(byId.values());
              return page.next() == null || found.size() > 1
                  ? CompletableFuture.completedFuture(only(key, found))
                  : search(pool, key, page.next(), found);
            });
  }

  private static String only(String key, List<Task> found) {
    if (found.isEmpty()) {
      throw new ApiException(
          ApiError.Code.NOT_FOUND, "id: there is no task '" + key + "', or its result has expired");
    }
    if (found.size() > 1) {
      String choices =
          found.stream()
              .map(task -> task.id() + " in lane " + task.lane())
              .collect(Collectors.joining(", "));
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "id: several lanes have a task '" + key + "'; give its id, such as " + choices);
    }
    return found.getFirst().id();
  }
}
