package dev.allot.shard;

import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.task.Assignment;
import dev.allot.task.TaskRules;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a shard has to tell its workers. Nothing leaves before the batch that it rests on is
 * committed.
 */
final class WorkerOrders {
  private static final int MAX_CHARS = 1 << 20;

  private final int shard;
  private final Batch batch;
  private final Router router;
  private Map<PeerId, WorkerMessage.Orders> orders = new LinkedHashMap<>();

  private int assignedChars;

  WorkerOrders(int shard, Batch batch, Router router) {
    this.shard = shard;
    this.batch = batch;
    this.router = router;
  }

  WorkerMessage.Orders to(PeerId worker) {
    batch.use();
    return orders.computeIfAbsent(
        worker,
        _ ->
            new WorkerMessage.Orders(
                shard, new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
  }

  /** Large tasks go in several messages: one too large for a link would be lost again and again. */
  void assign(PeerId worker, Assignment assignment) {
    to(worker).assignments().add(assignment);
    assignedChars += TaskRules.size(assignment.request());
    if (assignedChars >= MAX_CHARS) {
      seal();
    }
  }

  void seal() {
    assignedChars = 0;
    if (!orders.isEmpty()) {
      Map<PeerId, WorkerMessage.Orders> sealed = orders;
      orders = new LinkedHashMap<>();
      batch.afterCommit(() -> sealed.forEach(router::send));
    }
  }
}
