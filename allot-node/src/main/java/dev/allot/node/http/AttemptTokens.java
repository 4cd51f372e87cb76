package dev.allot.node.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.env.Sealer;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.TeamApi;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.task.AttemptToken;
import dev.allot.view.View;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives Slurm jobs the tokens of their attempts, and recognises those. */
public final class AttemptTokens {
  /** For so long, the word of a task's shard holds that the attempt runs. */
  private static final Duration FRESH = Duration.ofSeconds(5);

  private final Sealer sealer;
  private final Supplier<@Nullable View> views;
  private final Cache<AttemptToken, Task> running =
      CacheBuilder.newBuilder().maximumSize(10_000).expireAfterWrite(FRESH).build();

  public AttemptTokens(Sealer sealer, Supplier<@Nullable View> views) {
    this.sealer = sealer;
    this.views = views;
  }

  @Nullable AttemptToken of(String bearer) {
    return AttemptToken.of(bearer, sealer);
  }

  /** {@code sbatch} of any release puts its caller's token into the job. This takes it out. */
  TaskRequest withoutToken(TaskRequest task, String bearer, String senderHash) {
    if (task.env() == null
        || !bearer.equals(task.env().get(AttemptToken.VARIABLE))
        || task.tags() == null
        || task.tags().keySet().stream().noneMatch(tag -> tag.startsWith("slurm."))) {
      return task;
    }
    Map<String, String> env = new LinkedHashMap<>(task.env());
    env.put(AttemptToken.VARIABLE, AttemptToken.standInFor(senderHash));
    return task.toBuilder().env(env).build();
  }

  /** Narrows what its sender may do to what the attempt may. Call it on the loop. */
  void admit(AttemptToken token, PoolApi pool, PoolApi senders, Reply<PoolApi> reply) {
    if (!(senders instanceof TeamApi team) || team.covers(token.lane())) {
      ifRunning(
          token, pool, reply.mapping(task -> TeamApi.ofAttempt(senders, task, !maySubmit(task))));
    } else {
      reply.fail(
          new ApiError(
              ApiError.Code.UNAUTHORIZED,
              "Authorization: the job's sender has no token for its lane"));
    }
  }

  /** Whoever takes a machine that has the pool key needs no job's token. */
  private boolean maySubmit(Task task) {
    View view = views.get();
    LaneTree lanes = view == null ? LaneTree.empty() : view.poolConfig().lanes();
    Lane lane = lanes.leaf(task.lane());
    var worker = new PeerId(HexFormat.fromHexDigitsToLong(requireNonNull(task.peers()).getLast()));
    return lane != null
        && requireNonNullElse(lanes.jobsMaySubmit(lane.id()), !worker.joinedByToken());
  }

  private void ifRunning(AttemptToken token, PoolApi pool, Reply<Task> reply) {
    Task known = running.getIfPresent(token);
    if (known != null) {
      reply.ok(known);
      return;
    }
    var over =
        new ApiError(
            ApiError.Code.UNAUTHORIZED,
            "Authorization: this is the token of attempt %d of task %s, which is over"
                .formatted(token.attempt(), token.task()));
    pool.task(
        token.task(),
        0,
        Reply.of(
            task -> {
              if (task.state() == Task.State.RUNNING
                  && task.attempts() == token.attempt()
                  && task.lane().equals(token.lane())) {
                running.put(token, task);
                reply.ok(task);
              } else {
                reply.fail(over);
              }
            },
            error -> reply.fail(error.code() == ApiError.Code.UNAVAILABLE ? error : over)));
  }
}
