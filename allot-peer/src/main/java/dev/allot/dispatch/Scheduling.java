package dev.allot.dispatch;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.scheduler.LaneReadings;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.decider.LaneReport;
import dev.allot.shard.LanePart;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.view.View;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A scheduler, as the {@link Dispatcher} drives it. It chooses which of this peer's tasks start,
 * and where. No promise but fairness rests on it: claims, deposits and {@link Limits} are checked
 * below it.
 */
interface Scheduling {
  /** What it may use of its peer. */
  record Parts(
      Context context,
      Router router,
      Map<Integer, OwnedShard> shards,
      LoadTable loadTable,
      Transfers transfers,
      Limits limits,
      Runnable scheduleRound) {

    /** Keeps an error in one shard from stopping the others. */
    void forEachShard(Consumer<OwnedShard> work) {
      shards.values().forEach(owned -> owned.shard.guarded(() -> work.accept(owned)));
    }
  }

  /** Where a lane's next task stands in the fair order. */
  enum Turn {
    BORROWS,
    OWED,
    /** It may start beside other tasks. */
    OVERDUE
  }

  /** Call it for each view, and whenever a shard has opened. */
  void follow(View view);

  void closed(int shard);

  /**
   * Takes a worker's offers, for the next round.
   *
   * @param shard the one whose task freed the room, or a negative number
   */
  void offered(List<Offer> offers, int shard);

  void priced(PeerId worker, OwnerMessage.Price price);

  /** Takes a message of its own kind, and ignores the other scheduler's. */
  void receive(PeerId from, DispatchMessage message);

  /** Digests the load table. */
  void hear();

  /** Starts all that can start now. The shards' batches are appended next. */
  void round();

  /** Sends what the round left for other peers. */
  void send();

  /**
   * Delegates, renews the runs, and reports on the shard. Top-ups cost a write, so come in bulk.
   */
  ShardLoad tick(OwnedShard owned, boolean topUps);

  /** Reports on the lanes for which this peer decides. */
  List<LaneReport> tickLanes();

  ShardLoad.Need need(OwnedShard owned);

  LaneReadings readings();

  Ring ring();

  Turn turnOf(OwnedShard owned, LanePart lanePart);

  /** The limit that keeps such a task from starting now. */
  @Nullable Limit blocking(OwnedShard owned, int lane, Shape shape, int slots);
}
