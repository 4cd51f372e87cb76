package dev.allot.sim.swarm;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.sim.check.Promise;
import dev.allot.sim.pool.SimulatedPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the result feed, asking a different peer for each page. */
final class FeedSubscriber {
  private static final long WAIT_MS = 1000;
  private static final long GIVE_UP_MS = 4000;

  private final SimulatedPool pool;
  private final @Nullable String job;
  private final Consumer<Task> onResult;
  private final Dice dice;
  private @Nullable String cursor;
  private int currentCall;
  private boolean stopped;

  /** Reads one job, or everything if it is null. */
  FeedSubscriber(SimulatedPool pool, @Nullable String job, Consumer<Task> onResult) {
    this.pool = pool;
    this.job = job;
    this.onResult = onResult;
    this.dice = new Dice(pool.world().forkRandom());
  }

  void read() {
    if (stopped) {
      return;
    }
    int call = currentCall;
    String after = cursor;
    Reply<ResultPage> answer = Reply.of(page -> take(call, page), error -> failed(call, error));
    dice.oneOf(pool.hosts())
        .call((api, reply) -> api.results(null, job, after, WAIT_MS, reply), answer);
    pool.world().afterMs(GIVE_UP_MS, () -> readOn(call));
  }

  private void take(int call, ResultPage page) {
    if (call == currentCall) {
      page.tasks().forEach(onResult);
      cursor = page.next();
      readOn(call);
    }
  }

  private void failed(int call, ApiError error) {
    Promise.ONE_RESULT.require(
        error.code() == ApiError.Code.UNAVAILABLE, "following the feed gave %s", error);
    readOn(call);
  }

  void stop() {
    stopped = true;
  }

  private void readOn(int endedCall) {
    if (endedCall == currentCall) {
      currentCall++;
      pool.world().afterMs(dice.logBetween(20, 1000), this::read);
    }
  }
}
