package dev.allot.node.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.env.PeerId;
import dev.allot.env.Sealer;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.TeamApi;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.task.AttemptToken;
import dev.allot.view.View;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recognises the tokens that Slurm jobs get for their attempts. */
public final class AttemptTokens {
  private final Sealer sealer;
  private final Supplier<@Nullable View> views;

  public AttemptTokens(Sealer sealer, Supplier<@Nullable View> views) {
    this.sealer = sealer;
    this.views = views;
  }

  @Nullable AttemptToken of(String bearer) {
    return AttemptToken.of(bearer, sealer);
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
    List<String> machines =
        requireNonNullElse(task.members(), List.of(requireNonNull(task.peers()).getLast()));
    boolean allHaveTheKey =
        machines.stream()
            .noneMatch(id -> new PeerId(HexFormat.fromHexDigitsToLong(id)).joinedByToken());
    return lane != null && requireNonNullElse(lanes.jobsMaySubmit(lane.id()), allHaveTheKey);
  }

  private void ifRunning(AttemptToken token, PoolApi pool, Reply<Task> reply) {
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

                reply.ok(task);
              } else {
                reply.fail(over);
              }
            },
            error -> reply.fail(error.code() == ApiError.Code.UNAVAILABLE ? error : over)));
  }
}
