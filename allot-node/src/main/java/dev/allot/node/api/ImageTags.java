package dev.allot.node.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.exec.image.ImageFailure;
import dev.allot.exec.image.Registries;
import dev.allot.lane.FileLane;
import dev.allot.node.http.ApiRequest;
import dev.allot.spec.ImageName;
import dev.allot.spec.ImagePin;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives each image that is named by a tag its digest, so that all of a job's tasks and attempts run
 * the same one.
 */
public final class ImageTags {
  /** For each lane, so that one's slow registry holds up no other. */
  private static final int CALLS_AT_ONCE = 4;

  private static final int PATIENCE_SECONDS = 20;

  private record Use(String lane, @Nullable String job, String image) {
    static Use of(TaskRequest task) {
      return new Use(task.lane(), task.job(), requireNonNull(task.image()));
    }
  }

  private final Registries registries;
  private final Map<String, Semaphore> turns = new ConcurrentHashMap<>();

  public ImageTags(Registries registries) {
    this.registries = registries;
  }

  CompletableFuture<TaskBatch> resolve(ApiRequest request, TaskBatch batch) {
    Map<Use, CompletableFuture<ImagePin>> pins = new HashMap<>();
    Map<Use, CompletableFuture<String>> asked = new ConcurrentHashMap<>();
    for (TaskRequest task : batch.tasks()) {
      if (task.image() != null
          && ImageName.parse(task.image()) instanceof ImageName.InRegistry image
          && image.digest() == null) {
        var _ = pins.computeIfAbsent(Use.of(task), use -> choose(request, use, image, asked));
      }
    }
    if (pins.isEmpty()) {
      return completedFuture(batch);
    }
    return CompletableFuture.allOf(pins.values().toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ ->
                new TaskBatch(
                    batch.tasks().stream().map(task -> pinned(task, pins)).toList(), batch.parts()),
            Thread::startVirtualThread);
  }

  private static TaskRequest pinned(TaskRequest task, Map<Use, CompletableFuture<ImagePin>> pins) {
    CompletableFuture<ImagePin> pin = task.image() == null ? null : pins.get(Use.of(task));
    return pin == null ? task : pin.join().addTo(task);
  }

  /**
   * The lane's credentials are used only for a token that may send to it.
   *
   * @param asked the registry's answers, which all of the request's jobs share
   */
  private CompletableFuture<ImagePin> choose(
      ApiRequest request,
      Use use,
      ImageName.InRegistry image,
      Map<Use, CompletableFuture<String>> asked) {
    return request
        .pool()
        .<FileLane>call((api, reply) -> api.fileLane(use.lane(), true, reply))
        .thenApplyAsync(
            lane -> {
              ImagePin earlier = use.job() == null ? null : earlierPin(request, use);
              if (earlier != null) {
                return earlier;
              }
              CompletableFuture<String> digest =
                  asked.computeIfAbsent(
                      new Use(use.lane(), null, use.image()),
                      _ -> supplyAsync(() -> ask(image, lane.path()), Thread::startVirtualThread));
              return new ImagePin(use.image(), digest.join());
            },
            Thread::startVirtualThread);
  }

  /** Null if no task of the job has named this image. */
  private static @Nullable ImagePin earlierPin(ApiRequest request, Use use) {
    TaskQuery query =
        TaskQuery.ALL.inLane(use.lane()).ofJob(use.job()).withTag(ImagePin.NAME_TAG, use.image());
    boolean whole = true;
    String next = null;
    do {
      String after = next;
      TaskPage page =
          request.pool().<TaskPage>call((api, reply) -> api.tasks(query, after, 1, reply)).join();
      ImagePin pin = page.tasks().isEmpty() ? null : ImagePin.in(page.tasks().getFirst().tags());
      if (pin != null) {
        return pin;
      }
      whole &= page.unreachableShards() == null;
      next = page.next();
    } while (next != null);
    if (!whole) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE,
          "image: a shard that may know the digest of the job's earlier tasks is out of reach");
    }
    return null;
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
