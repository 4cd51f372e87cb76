package dev.allot.shard.claim;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.scheduler.SlowWorkers;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.Assignment;
import dev.allot.task.Standing;
import dev.allot.task.TaskRules;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * What a shard has to tell its workers. No order leaves before the batch that it rests on is
 * committed.
 */
public final class WorkerOrders {
  private static final int MAX_CHARS = 1 << 20;

  private static final int MAX_UNSENT_CHARS = 8 << 20;

  private final int shard;
  private final ShardBatch batch;
  private final Router router;
  private final RollCall rollCall;
  private Map<PeerId, WorkerMessage.Orders> orders = new LinkedHashMap<>();

  private final Runnable onRoom;
  private final Loop loop;
  private final Map<PeerId, List<WorkerMessage.Renewal>> regrades = new LinkedHashMap<>();
  private int assignedChars;
  private long unsentChars;
  private int unsentSeals;

  public WorkerOrders(
      int shard,
      ShardBatch batch,
      Router router,
      Runnable onRoom,
      BiConsumer<PeerId, Assignment> takeBack,
      Loop loop) {
    this.onRoom = onRoom;
    this.loop = loop;
    this.shard = shard;
    this.batch = batch;
    this.router = router;
    rollCall = new RollCall(shard, router, loop, takeBack);
  }

  WorkerMessage.Orders to(PeerId worker) {
    batch.use();
    return orders.computeIfAbsent(
        worker,
        _ ->
            new WorkerMessage.Orders(
                shard,
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>()));
  }

  /** Large tasks go in several messages: one too large for a link would be lost again and again. */
  void assign(PeerId worker, Assignment assignment) {
    to(worker).assignments().add(assignment);
    rollCall.assigned(worker, assignment);
    assignedChars += TaskRules.size(assignment.spec());
    if (assignedChars >= MAX_CHARS) {
      seal();
    }
  }

  /**
   * A standing rests on nothing that is stored, so it needs no commit of its own. But it must not
   * overtake the assignment, or an older standing, that waits for one.
   */
  void regrade(PeerId worker, long claim, Standing standing) {
    if (unsentSeals > 0 || !orders.isEmpty() || rollCall.holdsOrdersFor(worker)) {
      to(worker).renewals().add(new WorkerMessage.Renewal(claim, 0, standing));
      return;
    }
    if (regrades.isEmpty()) {
      loop.atEndOfTurn(this::sendRegrades);
    }
    regrades
        .computeIfAbsent(worker, _ -> new ArrayList<>())
        .add(new WorkerMessage.Renewal(claim, 0, standing));
  }

  /** Sends an order again, which has waited for its commit already. */
  void repeat(PeerId worker, WorkerMessage.Check check) {
    router.send(
        worker,
        new WorkerMessage.Orders(
            shard, List.of(), List.of(), List.of(check), List.of(), List.of()));
  }

  private void sendRegrades() {
    regrades.forEach(
        (worker, renewals) ->
            router.send(
                worker,
                new WorkerMessage.Orders(
                    shard, List.of(), List.of(), List.of(), renewals, List.of())));
    regrades.clear();
  }

  /** Whether no more tasks should be assigned until these have left. */
  boolean full() {
    return unsentChars >= MAX_UNSENT_CHARS;
  }

  /** Call it once the batch is appended. */
  public void announce() {
    rollCall.announce();
  }

  public boolean answered(PeerId worker, long upToClaim, SlowWorkers slow) {
    return rollCall.answered(worker, upToClaim, slow);
  }

  boolean absent(PeerId worker) {
    return rollCall.absent(worker);
  }

  public UnsentClaims unsent() {
    return rollCall.unsent;
  }

  public void tick() {
    rollCall.tick();
  }

  public void seal() {
    int chars = assignedChars;
    assignedChars = 0;
    unsentChars += chars;
    if (!orders.isEmpty()) {
      Map<PeerId, WorkerMessage.Orders> sealed = orders;
      orders = new LinkedHashMap<>();
      unsentSeals++;
      batch.afterCommit(
          () -> {
            unsentSeals--;
            sealed.forEach(rollCall::send);
            if (full()) {
              onRoom.run();
            }
            unsentChars -= chars;
          });
    }
  }
}
