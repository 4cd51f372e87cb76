package dev.allot.workload.load;

import dev.allot.api.ApiError;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.workload.driver.Driver;
import dev.allot.workload.driver.PeerEndpoint;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives each call to a peer a time limit, and so exactly one answer. */
final class Calls {
  /** Longer than a peer takes to give up on a shard, so that its own error is the one heard. */
  static final long USUAL_LIMIT_MS = 10_000;

  private final Driver driver;
  private final Clock clock;
  private final CallTargets targets;
  private final Set<Pending<?>> pending = new LinkedHashSet<>();

  Calls(Driver driver, Clock clock, CallTargets targets) {
    this.driver = driver;
    this.clock = clock;
    this.targets = targets;
  }

  <T> void call(
      int peer,
      long limitMs,
      BiConsumer<PeerEndpoint, Reply<T>> call,
      Consumer<T> onValue,
      Consumer<ApiError> onError) {
    Pending<T> open = new Pending<>(peer, Reply.of(onValue, onError));
    pending.add(open);
    call.accept(driver.peer(peer), open);
    clock.afterMs(limitMs, () -> open.giveUp("did not answer in time"));
  }

  /** A peer that gives no answer is not ready. */
  void askIfReady(int peer, Consumer<Boolean> onAnswer) {
    call(
        peer,
        USUAL_LIMIT_MS,
        PeerEndpoint::status,
        (PoolStatus status) -> onAnswer.accept(status.ready()),
        _ -> onAnswer.accept(false));
  }

  /** Ends the calls to a peer that has just been stopped, as a health check would. */
  void abandon(int peer) {
    for (Pending<?> open : List.copyOf(pending)) {
      if (open.peer == peer) {
        open.giveUp("was stopped");
      }
    }
  }

  private final class Pending<T> implements Reply<T> {
    private final int peer;

    /** Dropped once used, as the time limit's timer would keep a whole batch alive. */
    private @Nullable Reply<T> answer;

    Pending(int peer, Reply<T> answer) {
      this.peer = peer;
      this.answer = answer;
    }

    @Override
    public void ok(T value) {
      end(
          waiting -> {
            if (driver.peer(peer).saysSlow()) {
              targets.leave(peer);
            }
            waiting.ok(value);
          });
    }

    @Override
    public void fail(ApiError error) {
      end(
          waiting -> {
            targets.shun(peer);
            waiting.fail(error);
          });
    }

    void giveUp(String why) {
      if (answer != null) {
        fail(new ApiError(ApiError.Code.UNAVAILABLE, driver.address(peer) + " " + why));
      }
    }

    private void end(Consumer<Reply<T>> outcome) {
      Reply<T> waiting = answer;
      if (waiting != null) {
        answer = null;
        pending.remove(this);
        clock.runUnlessStopped(() -> outcome.accept(waiting));
      }
    }
  }
}
