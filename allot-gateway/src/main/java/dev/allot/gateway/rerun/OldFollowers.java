package dev.allot.gateway.rerun;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.api.ApiError;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.env.Loop;
import dev.allot.gateway.task.TaskLister;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.job.Gates;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.Successors;
import dev.allot.spec.WaitKind;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the followers that a release before 0.7.0 cancelled. It kept no note of them, but their
 * results name the job in their reasons.
 */
final class OldFollowers {
  /** The search has no cursor, so it must end while its caller still waits. */
  private static final long SEARCH_MS = Rerunner.WORK_MS;

  private final Loop loop;
  private final TaskLister lister;
  private final LaneTree lanes;
  private final TaskQuery query;
  private final SetMultimap<String, JobRef> byReason = LinkedHashMultimap.create();
  private boolean searched;
  private boolean complete;

  OldFollowers(Loop loop, TaskLister lister, LaneTree lanes, String visible) {
    this.loop = loop;
    this.lister = lister;
    this.lanes = lanes;
    query = TaskQuery.ALL.inLane(visible).inStates(Set.of(Task.State.CANCELLED));
  }

  boolean searched() {
    return searched;
  }

  /** Whether the search has seen every result. */
  boolean complete() {
    return complete;
  }

  void search(Runnable then, Consumer<ApiError> onError) {
    searched = true;
    searchFrom(null, loop.nowMs() + SEARCH_MS, then, onError);
  }

  private void searchFrom(
      @Nullable String cursor, long untilMs, Runnable then, Consumer<ApiError> onError) {
    Consumer<TaskPage> onPage =
        page -> {
          page.tasks().forEach(this::note);
          if (page.unreachableShards() != null) {
            onError.accept(
                new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(page.unreachableShards())));
          } else if (page.next() != null && loop.nowMs() < untilMs) {
            searchFrom(page.next(), untilMs, then, onError);
          } else {
            complete = page.next() == null;
            then.run();
          }
        };
    lister.list(query, cursor, TaskQuery.MAX_LIMIT, Reply.of(onPage, onError));
  }

  private void note(Task task) {
    String reason = requireNonNull(task.result()).reason();
    if (task.jobId() == null && reason != null && reason.startsWith(Gates.WAS_TO_FOLLOW)) {
      // Nothing can be rerun in a lane that is gone.
      Lane lane = lanes.leaf(task.lane());
      if (lane != null) {
        byReason.put(reason, JobRef.named(lane, requireNonNullElse(task.job(), "")));
      }
    }
  }

  List<Successors.Successor> of(JobRef job) {
    String start = Gates.WAS_TO_FOLLOW + job.describeTo(job.lane(), lanes) + ", ";
    return byReason.entries().stream()
        .filter(found -> job.id() == JobRef.UNNUMBERED && found.getKey().startsWith(start))
        .map(found -> new Successors.Successor(found.getValue(), WaitKind.SUCCESS, true))
        .toList();
  }
}
