package dev.allot.sim.swarm;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.sim.check.ListingCheck;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.pool.SimulatedPool;
import org.jspecify.annotations.Nullable;

/** Lists the tasks again and again, asking a different peer for each page. */
final class ListingReader {
  private static final long GIVE_UP_MS = 10_000;

  private final SimulatedPool pool;
  private final TaskCheck tasks;
  private final Dice dice;
  private int currentCall;
  private boolean stopped;

  private record Listing(TaskQuery query, ListingCheck check, @Nullable String cursor) {}

  ListingReader(SimulatedPool pool, TaskCheck tasks) {
    this.pool = pool;
    this.tasks = tasks;
    dice = new Dice(pool.world().forkRandom());
  }

  void begin() {
    String job = dice.chance(0.5) ? TaskCheck.FOLLOWED_JOB : null;
    read(new Listing(TaskQuery.ALL.ofJob(job), new ListingCheck(tasks, job), null));
  }

  private void read(Listing listing) {
    if (stopped) {
      return;
    }
    int call = currentCall;
    int limit = dice.logBetween(3, TaskQuery.MAX_LIMIT);
    Reply<TaskPage> answer =
        Reply.of(
            page -> ifCurrent(call, () -> take(listing, page)),
            error -> {
              Promise.ONE_RESULT.require(
                  error.code() == ApiError.Code.UNAVAILABLE, "listing tasks gave %s", error);
              ifCurrent(call, () -> readLater(listing));
            });
    dice.oneOf(pool.hosts())
        .call((api, reply) -> api.tasks(listing.query(), listing.cursor(), limit, reply), answer);
    pool.world().afterMs(GIVE_UP_MS, () -> ifCurrent(call, () -> readLater(listing)));
  }

  private void take(Listing listing, TaskPage page) {
    listing.check().take(page);
    if (page.next() == null) {
      pool.world().afterMs(dice.logBetween(2_000, 30_000), this::begin);
    } else {
      readLater(new Listing(listing.query(), listing.check(), page.next()));
    }
  }

  /** A page that is on its way may be read after results have begun to expire. */
  void stop() {
    stopped = true;
    currentCall++;
  }

  private void readLater(Listing listing) {
    pool.world().afterMs(dice.logBetween(20, 2_000), () -> read(listing));
  }

  private void ifCurrent(int call, Runnable action) {
    if (call == currentCall) {
      currentCall++;
      action.run();
    }
  }
}
