package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.api.ApiError;
import dev.allot.api.Outage;
import dev.allot.api.Sender;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.task.Reruns;
import dev.allot.task.TaskId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The command line of release 0.5.0 reruns a task by sending its request again, without the first
 * sender. Another's command would then run with the caller's rights.
 */
final class UnsignedReruns {
  /** A rerun shows in its first few, and other keys may have the same form by chance. */
  private static final int MOST_LOOKUPS = 100;

  private UnsignedReruns() {}

  /** Goes on unless a task repeats, under a rerun's key, one that another token sent. */
  static void refuse(
      RpcClient rpc,
      LaneTree lanes,
      List<TaskRequest> tasks,
      @Nullable Sender caller,
      Runnable then,
      Consumer<ApiError> onError) {
    Map<String, TaskRequest> byId = new HashMap<>();
    List<Gather.Question> questions = new ArrayList<>();
    // The tasks of a queue share an account.
    SetMultimap<Integer, Long> queues = HashMultimap.create();
    for (TaskRequest task : tasks) {
      String text = task.firstSender() == null ? Reruns.repeatedBy(task.job(), task.key()) : null;
      TaskId id = text == null ? null : TaskId.parse(text);
      if (id != null
          && queues.size() < MOST_LOOKUPS
          && requireNonNull(lanes.leaf(task.lane())).shards().contains(id.shard())
          && queues.put(id.shard(), id.ref().queue())) {
        byId.put(id.toString(), task);
        questions.add(new Gather.Question(id.shard(), new Request.Read(id.ref(), 0)));
      }
    }
    List<String> repeated = new ArrayList<>();
    Consumer<Response.Found> compare =
        found -> {
          Task first = found.task();
          if (first != null
              && repeatsAnothers(requireNonNull(byId.get(first.id())), first, caller)) {
            repeated.add(first.id());
          }
        };
    new Gather<>(rpc, Response.Found.class, compare)
        .atOnce(
            questions,
            0,
            away -> {
              if (!repeated.isEmpty()) {
                onError.accept(
                    new ApiError(
                        ApiError.Code.FORBIDDEN,
                        "first_sender: missing, so task %s would run again with this token's rights; upgrade the command line, or use POST /v1/jobs/rerun"
                            .formatted(repeated.getFirst())));
              } else if (!away.isEmpty()) {
                onError.accept(new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(away)));
              } else {
                then.run();
              }
            });
  }

  private static boolean repeatsAnothers(TaskRequest task, Task first, @Nullable Sender caller) {
    TaskRequest request = first.request();
    return request != null
        && first.lane().equals(task.lane())
        && Objects.equals(request.command(), task.command())
        && Objects.equals(request.script(), task.script())
        && !Objects.equals(first.submitter(), caller == null ? null : caller.name());
  }
}
