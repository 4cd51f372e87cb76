package dev.allot.node.api;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.exec.image.ImageFailure;
import dev.allot.exec.image.Registries;
import dev.allot.lane.FileLane;
import dev.allot.node.http.ApiRequest;
import dev.allot.spec.ImageName;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives each image that is named by a tag its digest, so that all attempts run the same one. */
public final class ImageTags {
  /** For each lane, so that one's slow registry holds up no other. */
  private static final int CALLS_AT_ONCE = 4;

  private static final int PATIENCE_SECONDS = 20;

  private record Named(String lane, @Nullable String image) {}

  private final Registries registries;
  private final Map<String, Semaphore> turns = new ConcurrentHashMap<>();

  public ImageTags(Registries registries) {
    this.registries = registries;
  }

  CompletableFuture<TaskBatch> resolve(ApiRequest request, TaskBatch batch) {
    Map<Named, CompletableFuture<String>> digests = new HashMap<>();
    for (TaskRequest task : batch.tasks()) {
      if (task.image() != null
          && ImageName.parse(task.image()) instanceof ImageName.InRegistry image
          && image.digest() == null) {
        String lane = ApiRequest.required(task.lane(), "lane");
        var _ =
            digests.computeIfAbsent(
                new Named(lane, task.image()), _ -> askFor(request, lane, image));
      }
    }
    if (digests.isEmpty()) {
      return CompletableFuture.completedFuture(batch);
    }
    return CompletableFuture.allOf(digests.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new TaskBatch(
                    batch.tasks().stream().map(task -> withDigest(task, digests)).toList(),
                    batch.parts()));
  }

  private static TaskRequest withDigest(
      TaskRequest task, Map<Named, CompletableFuture<String>> digests) {
    CompletableFuture<String> digest = digests.get(new Named(task.lane(), task.image()));
    return digest == null
        ? task
        : task.toBuilder().image(task.image() + "@" + digest.join()).build();
  }

  /** The lane's credentials are used only for a token that may send to it. */
  private CompletableFuture<String> askFor(
      ApiRequest request, String path, ImageName.InRegistry image) {
    return request
        .pool()
        .<FileLane>call((api, reply) -> api.fileLane(path, true, reply))
        .thenApplyAsync(lane -> ask(image, lane.path()), Thread::startVirtualThread);
  }

  private String ask(ImageName.InRegistry image, String lane) {
    Semaphore turn = turns.computeIfAbsent(lane, _ -> new Semaphore(CALLS_AT_ONCE, true));
    try {
      if (!turn.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        throw new ApiException(
            ApiError.Code.UNAVAILABLE, "image: the lane's earlier tags are still being resolved");
      }
      try {
        return registries.digestOf(image, lane);
      } finally {
        turn.release();
      }
    } catch (ImageFailure e) {
      throw new ApiException(
          e.mayPass() ? ApiError.Code.UNAVAILABLE : ApiError.Code.INVALID,
          "image: lane %s cannot pull %s: %s".formatted(lane, image.content(), e.getMessage()));
    } catch (IOException | InterruptedException e) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, "image: " + e);
    }
  }
}
