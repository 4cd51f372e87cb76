package dev.allot.dispatch;

import dev.allot.env.Context;
import dev.allot.fair.Standing;
import dev.allot.fair.Urgency;
import dev.allot.routing.Router;
import dev.allot.shard.Shard;
import dev.allot.shard.TaskQueue;
import dev.allot.task.Shape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Puts this owner's load, and the slots that it wants, in the form that the others read. */
final class Reporter {
  private static final int MAX_WANTS = 32;

  private final Context context;
  private final Router router;
  private final FairOrder order;
  private final SlotStock stock;
  private final Spares spares;
  private final CapPermits permits;
  private long sequence;

  private record Kind(Shape shape, Urgency urgency) {}

  Reporter(
      Context context,
      Router router,
      FairOrder order,
      SlotStock stock,
      Spares spares,
      CapPermits permits) {
    this.context = context;
    this.router = router;
    this.order = order;
    this.stock = stock;
    this.spares = spares;
    this.permits = permits;
  }

  DispatchMessage.LoadReport load(Collection<Shard> shards) {
    int spare = Math.min(stock.firm.count(), spares.keep());
    List<Want> wants = wants();
    List<ShardLoad> loads = shards.stream().filter(Shard::writable).map(this::loadOf).toList();
    return new DispatchMessage.LoadReport(
        ++sequence, stock.firm.count() - spare, spare, spares.active(), wants, loads);
  }

  DispatchMessage.RequestLoans request() {
    return new DispatchMessage.RequestLoans(++sequence, wants());
  }

  private ShardLoad loadOf(Shard shard) {
    long nowMs = context.loop().nowMs();
    List<ShardLoad.LaneLoad> lanes = new ArrayList<>();
    double claimedSlots = 0;
    double transitSlots = 0;
    double servedSlots = 0;
    long spentMs = 0;
    for (Contender contender : order.of(shard)) {
      claimedSlots += contender.holder.transit().claimedSlots();
      transitSlots += contender.holder.transit().congestedSlots();
      servedSlots += contender.holder.transit().servedSlots();
      spentMs += contender.holder.purse().spentMs();
      ShardLoad.LaneLoad load = contender.report(nowMs);
      if (load != null) {
        lanes.add(load);
      }
    }

    long mintedMs = router.view().charter().mint().mintedMs().get(shard.id());
    return new ShardLoad(
        shard.id(),
        shard.freeMs(),
        mintedMs,
        order.neededSlots(shard),
        claimedSlots,
        (float) transitSlots,
        lanes,
        permits.wants(shard),
        router.view().charter().lanes().version(),
        servedSlots,
        spentMs);
  }

  private List<Want> wants() {
    Map<Kind, Want> wants = new LinkedHashMap<>();
    int shortfall = spares.shortfall(stock.firm.count());
    if (shortfall > 0) {
      wants.put(
          new Kind(Shape.PLAIN, Urgency.SPARE),
          new Want(Shape.PLAIN, new Standing(Urgency.SPARE, 0), shortfall, 0));
    }
    for (Contender contender : order.waiting()) {
      for (TaskQueue queue : contender.holder.queues()) {
        Shape shape = queue.key().shape();
        if (queue.startable()
            && contender.shard.canFund(queue)
            && permits.allow(contender, shape.slots())) {
          long count =
              Math.min(
                  contender.wanted(),
                  Math.min(queue.waiting() * shape.slots(), permits.headroom(contender)));
          wants.merge(
              new Kind(shape, contender.standing.urgency()),
              new Want(shape, contender.standing, count, contender.rate),
              Reporter::combine);
        }
      }
    }
    List<Want> all = new ArrayList<>(wants.values());
    if (all.size() > MAX_WANTS) {
      // Each shape gets its turn in some report, even among many that no peer fits.
      Collections.shuffle(all, context.random());
      all.sort(Comparator.comparing(want -> !want.shape().plain()));
    }
    return List.copyOf(all.subList(0, Math.min(all.size(), MAX_WANTS)));
  }

  private static Want combine(Want one, Want other) {
    Standing earlier =
        one.standing().compareTo(other.standing()) <= 0 ? one.standing() : other.standing();
    return new Want(one.shape(), earlier, one.count() + other.count(), one.rate() + other.rate());
  }
}
