package dev.allot.shard;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Loop;
import dev.allot.env.Scope;
import dev.allot.lane.Lane;
import dev.allot.replication.ShardLog;
import dev.allot.routing.Router;
import dev.allot.shard.backup.ShardLoader;
import dev.allot.shard.model.ShardRecord;
import dev.allot.shard.queue.TaskCache;
import dev.allot.shard.state.Journal;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import dev.allot.shard.store.ShardCosts;
import dev.allot.view.PoolConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings a shard's journal into a new owner's memory, a step in each turn. One long step would have
 * each owner in turn taken for silent. It is no bulk work, as all the shard's lanes wait for it.
 */
public final class ShardOpening {
  final int id;
  final ShardLog log;
  final Scope loop;
  final ShardBatch batch;
  final Journal journal;
  final Runnable onChange;
  private final Router router;
  private final ShardCosts costs;
  private final Scope steps;

  /** Timers that came due on a state that was not whole. Null once it is. */
  private @Nullable List<Runnable> held = new ArrayList<>();

  private @Nullable ShardState state;

  /** {@code onChange} asks for a {@link Shard#flushIfDue} in this turn. */
  public ShardOpening(
      int id, ShardLog log, Loop loop, Router router, ShardCosts costs, Runnable onChange) {
    this.id = id;
    this.log = log;
    steps = new Scope(loop);
    this.loop = new Scope(steps, this::runOrHold);
    this.router = router;
    this.costs = costs;
    this.onChange = onChange;
    batch = new ShardBatch(log, onChange);
    journal = new Journal(batch);
  }

  public void goOn(Consumer<ShardState> onWhole) {
    costs.meter(id, Lane.ROOT, "opening it", () -> batch.guarded(() -> step(onWhole)));
  }

  public void close() {
    steps.close();
  }

  private void runOrHold(Runnable action) {
    if (held == null) {
      action.run();
    } else {
      held.add(action);
    }
  }

  private void step(Consumer<ShardState> onWhole) {
    if (state == null && journal.readSome()) {
      PoolConfig config = router.view().poolConfig();
      List<ShardRecord> records = ShardLoader.adopt(id, batch, journal, config.mint());
      state =
          new ShardState(
              id, log.term(), config.lanes(), new TaskCache(batch), costs, loop, records);
    }
    if (state != null && journal.restoreSome(state)) {
      requireNonNull(held).forEach(action -> loop.afterMicros(0, action));
      held = null;
      onWhole.accept(state);
    } else {
      steps.afterMicros(0, () -> goOn(onWhole));
    }
  }
}
