package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.lane.LaneTree;
import dev.allot.scheduler.LaneReadings;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.classic.Deadlines;
import dev.allot.scheduler.classic.Scheduler;
import dev.allot.scheduler.decider.LaneReport;
import dev.allot.shard.LanePart;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Joins the classic {@link Scheduler} to this peer's shards and links. */
final class ClassicScheduling implements Scheduling {
  private final Parts parts;
  private final Map<Integer, ClassicShard> shards = new TreeMap<>();
  private final Scheduler scheduler;
  private final Permits permits;
  private final OfferMail mail;
  private List<Offer> offers = new ArrayList<>();

  ClassicScheduling(Parts parts) {
    this.parts = parts;
    Context context = parts.context();
    LaneTree tree = parts.router().view().charter().lanes();
    scheduler = new Scheduler(context.loop(), context.random(), tree, this::guarded);
    permits =
        new Permits(
            context.loop(),
            parts.router(),
            parts.loadTable(),
            parts.transfers(),
            scheduler,
            parts.limits(),
            parts.scheduleRound());
    mail = new OfferMail(parts.router());
  }

  @Override
  public void follow(View view) {
    parts
        .shards()
        .forEach(
            (id, owned) ->
                shards.computeIfAbsent(
                    id, _ -> new ClassicShard(owned, scheduler, parts.limits(), permits)));
    forEachShard(ClassicShard::followLaneParts);
    LaneTree tree = view.charter().lanes();
    scheduler.viewChanged(tree, view.members(), view.shards().sidelined());
    parts.limits().follow(scheduler.sureShares());
    forEachShard(ClassicShard::groupByLimit);
    parts.forEachShard(owned -> owned.followLanes(tree));
  }

  @Override
  public void closed(int shard) {
    shards.remove(shard);
    scheduler.remove(scheduledPart -> scheduledPart.shard() == shard);
  }

  @Override
  public void offered(List<Offer> more, int shard) {
    offers.addAll(more);
  }

  @Override
  public void priced(PeerId worker, OwnerMessage.Price price) {}

  @Override
  public List<LaneReport> tickLanes() {
    return List.of();
  }

  @Override
  public void receive(PeerId from, DispatchMessage message) {
    switch (message) {
      case DispatchMessage.AskForOffers request -> scheduler.hear(request.shard(), request.want());
      case DispatchMessage.AskForPermits request -> {
        permits.receive(request);
        parts.scheduleRound().run();
      }
      case DispatchMessage.Handover handover -> {
        handover.permits().forEach(transfer -> parts.transfers().receive(from, transfer));
        offers.addAll(handover.offers());
        parts.scheduleRound().run();
      }
      default -> {}
    }
  }

  @Override
  public void hear() {
    scheduler.hear(parts.loadTable().scheduledPartsAsHeard(), parts.loadTable().vacancies());
    permits.hear();
  }

  @Override
  public void round() {
    forEachShard(ClassicShard::followLaneParts);
    long againInMs = scheduler.round(this::takeOffers, mail);
    if (againInMs > 0) {
      parts.context().loop().afterMs(againInMs, parts.scheduleRound());
    }
    forEachShard(permits::askIfPressed);
    forEachShard(permits::passOn);
  }

  @Override
  public void send() {
    mail.send();
  }

  @Override
  public ShardLoad tick(OwnedShard owned, boolean topUps) {
    return of(owned).tick(parts.router().view().charter(), topUps);
  }

  @Override
  public ShardLoad.Need need(OwnedShard owned) {
    return of(owned).need();
  }

  @Override
  public LaneReadings readings() {
    return scheduler.load();
  }

  @Override
  public Ring ring() {
    return scheduler.ring();
  }

  @Override
  public Turn turnOf(OwnedShard owned, LanePart lanePart) {
    of(owned).followLaneParts();
    float deadlineMs = requireNonNull(of(owned).scheduledParts.get(lanePart)).deadlineMs();
    if (Deadlines.calls(deadlineMs)) {
      return Turn.OVERDUE;
    }
    return Deadlines.pays(deadlineMs) ? Turn.OWED : Turn.BORROWS;
  }

  @Override
  public @Nullable Limit blocking(OwnedShard owned, int lane, Shape shape, int slots) {
    return parts.limits().blocking(owned, lane, shape, slots);
  }

  private ClassicShard of(OwnedShard owned) {
    return requireNonNull(shards.get(owned.shard.id()));
  }

  private <T> @Nullable T guarded(int id, Supplier<@Nullable T> work) {
    return requireNonNull(shards.get(id)).shard.unlessStopped(work);
  }

  private void forEachShard(Consumer<ClassicShard> work) {
    shards.values().forEach(owned -> owned.shard.guarded(() -> work.accept(owned)));
  }

  private List<Offer> takeOffers() {
    if (!offers.isEmpty()) {
      forEachShard(owned -> permits.passOnWithSlots(owned, this::setAside));
    }
    List<Offer> offered = offers;
    offers = new ArrayList<>();
    return offered;
  }

  /** If the permits are never sent, the offers lapse. */
  private Consumer<DispatchMessage.Transfer> setAside(int shard, long slots) {
    List<Offer> along = new ArrayList<>();
    for (long left = slots; left > 0 && !offers.isEmpty(); ) {
      Offer offer = offers.removeFirst();
      int count = (int) Math.min(left, offer.slots());
      left -= count;
      along.add(offer.passedOn(count));
      if (count < offer.slots()) {
        offers.addFirst(offer.withSlots(offer.slots() - count));
      }
    }
    return transfer -> {
      mail.handOver(shard, transfer, along);
      parts.scheduleRound().run();
    };
  }
}
