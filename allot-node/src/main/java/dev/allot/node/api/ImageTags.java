package dev.allot.node.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.OpenPart;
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
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
    var choice = new Choice(request, batch);
    for (TaskRequest task : batch.tasks()) {
      if (task.image() != null
          && ImageName.parse(task.image()) instanceof ImageName.InRegistry image
          && image.digest() == null) {
        var _ = pins.computeIfAbsent(Use.of(task), use -> choice.choose(use, image));
      }
    }
    if (pins.isEmpty()) {
      return completedFuture(batch);
    }
    return CompletableFuture.allOf(pins.values().toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ -> batch.withTasks(batch.tasks().stream().map(task -> pinned(task, pins)).toList()),
            Thread::startVirtualThread);
  }

  private static TaskRequest pinned(TaskRequest task, Map<Use, CompletableFuture<ImagePin>> pins) {
    CompletableFuture<ImagePin> pin = task.image() == null ? null : pins.get(Use.of(task));
    return pin == null ? task : pin.join().addTo(task);
  }

  /** One request's. The lanes that it names for one job agree on their digests. */
  private final class Choice {
    private final ApiRequest request;
    private final TaskBatch batch;

    /** The registry's answers, which all of a lane's jobs share. */
    private final Map<Use, CompletableFuture<String>> asked = new ConcurrentHashMap<>();

    private final Map<Use, CompletableFuture<ImagePin>> ofJobs = new ConcurrentHashMap<>();

    Choice(ApiRequest request, TaskBatch batch) {
      this.request = request;
      this.batch = batch;
    }

    /** The lane's credentials are used only for a token that may send to it. */
    CompletableFuture<ImagePin> choose(Use use, ImageName.InRegistry image) {
      return request
          .pool()
          .<FileLane>call((api, reply) -> api.fileLane(use.lane(), true, reply))
          .thenApplyAsync(lane -> choose(use, image, lane), Thread::startVirtualThread);
    }

    private ImagePin choose(Use use, ImageName.InRegistry image, FileLane lane) {
      ImagePin earlier = use.job() == null ? null : earlierPin(request, use);
      if (earlier != null) {
        return earlier;
      }
      var present =
          new ImagePin(
              use.image(),
              once(asked, new Use(use.lane(), null, use.image()), () -> ask(image, lane.path())));
      return use.job() == null
          ? present
          : once(
              ofJobs,
              new Use("", use.job(), use.image()),
              () -> pinOfSiblings(use).orElse(present));
    }

    private Optional<ImagePin> pinOfSiblings(Use use) {
      return Stream.concat(
              batch.tasks().stream()
                  .filter(task -> Objects.equals(task.job(), use.job()))
                  .map(TaskRequest::lane),
              batch.partsOrDefault().stream()
                  .filter(part -> part.job().equals(use.job()))
                  .map(OpenPart::lane))
          .filter(lane -> lane != null && !lane.equals(use.lane()))
          .distinct()
          .flatMap(
              lane -> Stream.ofNullable(earlierPin(request, new Use(lane, use.job(), use.image()))))
          .findFirst();
    }
  }

  private static <T> T once(Map<Use, CompletableFuture<T>> known, Use use, Supplier<T> find) {
    return known.computeIfAbsent(use, _ -> supplyAsync(find, Thread::startVirtualThread)).join();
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
