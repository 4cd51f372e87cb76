package dev.allot.spec;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Built;
import dev.allot.api.Since;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A task's ties to jobs. {@link TaskRequest} describes the components.
 *
 * @param jobIds those of the jobs that each name in its waits meant when it was accepted
 */
@Value.Builder
@Built
public record JobLink(
    @Nullable String name,
    @Nullable Long position,
    @Nullable List<String> after,
    @Nullable Integer maxRunning,
    @Nullable List<String> afterAny,
    @Nullable List<String> afterFailure,
    @Nullable Boolean hold,
    @Nullable Long beginAtMs,
    @Nullable String afterEach,
    @Since(6) @Nullable Map<String, List<Long>> jobIds,
    @Since(6) @Nullable Integer spareIds,
    @Since(7) @Nullable String notifyTo,
    @Since(7) @Nullable List<String> notifyOn,
    @Since(8) @Nullable String singleton) {

  public static JobLink of(TaskRequest task) {
    return new JobLink(
        task.job(),
        task.position(),
        task.after(),
        task.maxRunning(),
        task.afterAny(),
        task.afterFailure(),
        task.hold(),
        task.beginAtMs(),
        task.afterEach(),
        null,
        task.spareIds(),
        task.notifyTo(),
        task.notifyOn(),
        task.singleton());
  }

  JobLink withJobIds(Map<String, List<Long>> ids) {
    return copy().jobIds(ids.isEmpty() ? null : ids).build();
  }

  void copyTo(TaskRequest.Builder request) {
    request
        .job(name)
        .position(position)
        .after(after)
        .maxRunning(maxRunning)
        .afterAny(afterAny)
        .afterFailure(afterFailure)
        .hold(hold)
        .beginAtMs(beginAtMs)
        .afterEach(afterEach)
        .spareIds(spareIds)
        .notifyTo(notifyTo)
        .notifyOn(notifyOn)
        .singleton(singleton);
  }

  /** The names or ids of the jobs that it waits for in this way. */
  public List<String> awaited(WaitKind kind) {
    List<String> jobs =
        switch (kind) {
          case SUCCESS -> after;
          case END -> afterAny;
          case FAILURE -> afterFailure;
          case EACH -> afterEach == null ? null : List.of(afterEach);
          case INPUT, TURN -> null;
        };
    return requireNonNullElse(jobs, List.of());
  }

  public List<String> awaited() {
    return after == null && afterAny == null && afterFailure == null && afterEach == null
        ? List.of()
        : WaitKind.ALL.stream().flatMap(kind -> awaited(kind).stream()).toList();
  }

  public boolean sentHeld() {
    return Boolean.TRUE.equals(hold);
  }

  private JobLinkBuilder copy() {
    return new JobLinkBuilder().from(this);
  }
}
