package dev.allot.gateway.backup;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Pause;
import dev.allot.api.Reply;
import dev.allot.api.Resume;
import dev.allot.api.Token;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.lane.ConfigEditor;
import dev.allot.gateway.lane.Precondition;
import dev.allot.lane.LaneTree;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.Setbacks;
import dev.allot.view.ShardRestore;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows an operator how the pool has gone back in time, and takes the word that it may go on. */
public final class ResumeCalls {
  /** Ids must stay under 2^53, through many more leaps. */
  private static final long HIGHEST_FIRST_JOB_ID = 1L << 51;

  private final FreshViews fresh;
  private final ConfigEditor editor;
  private final Function<PoolConfig, List<Token>> tokensOf;

  public ResumeCalls(
      FreshViews fresh, ConfigEditor editor, Function<PoolConfig, List<Token>> tokensOf) {
    this.fresh = fresh;
    this.editor = editor;
    this.tokensOf = tokensOf;
  }

  public void show(Reply<Pause> reply) {
    fresh.then(reply, view -> reply.ok(pauseOf(view.poolConfig())));
  }

  private Pause pauseOf(PoolConfig poolConfig) {
    return new Pause(
        poolConfig.lanes().epochOfEra(),
        poolConfig.setbacksOrNone().unconfirmed(),
        poolConfig.awaitsResume() ? tokensOf.apply(poolConfig) : List.of());
  }

  /** A repeat changes nothing. */
  public void resume(Resume wanted, Precondition condition, Reply<Pause> reply) {
    if (wanted.pause() == null) {
      throw ApiException.invalid("pause: missing; give the id that GET /v1/resume shows");
    }
    checkRange("first_job_id", wanted.firstJobId(), HIGHEST_FIRST_JOB_ID);
    checkRange("min_fence", wanted.minFence(), PoolConfig.MOST_SKIPPED);
    fresh.then(
        reply,
        view -> {
          if (resuming(view.poolConfig(), wanted).equals(Revision.EMPTY)) {
            reply.ok(pauseOf(view.poolConfig()));
          } else {
            editor.change(
                condition.guard(ConfigEditor.Edit.of(latest -> resuming(latest, wanted))),
                reply.mapping(this::pauseOf));
          }
        });
  }

  private static void checkRange(String field, @Nullable Number value, long most) {
    if (value != null && (value.longValue() < 1 || value.longValue() > most)) {
      throw ApiException.invalid(field + ": must be from 1 to " + most);
    }
  }

  private static Revision resuming(PoolConfig poolConfig, Resume wanted) {
    if (poolConfig.restores().stream().anyMatch(ShardRestore::pending)) {
      throw conflict(
          "some shards still wait for their rows from a backup. Run `allot restore` again, or give each up with `allot recover --shard N --yes`");
    }
    if (!Long.valueOf(poolConfig.lanes().epochOfEra()).equals(wanted.pause())) {
      throw conflict(
          "pause: the pool has gone back again since that was shown, so nothing was changed. Run `allot resume` to see what it has forgotten");
    }
    Setbacks before = poolConfig.setbacksOrNone();
    long era = LaneTree.eraOf(poolConfig.lanes().version());
    Setbacks after =
        before
            .skippingAtLeast(wanted.minFence() == null ? 0 : wanted.minFence() - 1)
            .confirmed(
                wanted.firstJobId() == null
                    ? before.firstJobId()
                    : new Setbacks.FirstJobId(wanted.firstJobId(), era));
    if (poolConfig.awaitsResume()) {
      return Revision.EMPTY.with(after);
    }
    if (!after.equals(before)) {
      throw conflict(
          "the pool starts tasks already, so it is too late for first_job_id and min_fence");
    }
    return Revision.EMPTY;
  }

  private static ApiException conflict(String message) {
    return new ApiException(ApiError.Code.CONFLICT, message);
  }
}
