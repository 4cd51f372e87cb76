package dev.allot.dispatch;

import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.scheduler.classic.LanePartLoad;
import dev.allot.scheduler.classic.Scheduler;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends on the offers that a round did not use, in one message for each owner. */
final class OfferMail implements Scheduler.Outbox {
  private final Router router;
  private final Map<PeerId, List<Offer>> passed = new LinkedHashMap<>();
  private final Map<PeerId, DispatchMessage.Handover> handovers = new LinkedHashMap<>();

  OfferMail(Router router) {
    this.router = router;
  }

  @Override
  public void pass(int shard, Offer offer) {
    passed.computeIfAbsent(router.ownerOf(shard), _ -> new ArrayList<>()).add(offer);
  }

  @Override
  public void decline(Offer offer, boolean poolFull) {
    router.send(
        offer.worker(), new WorkerMessage.Declined(offer.serial(), offer.slots(), poolFull));
  }

  @Override
  public void announce(int shard, LanePartLoad.Want want) {
    PeerId self = router.ownerOf(shard);
    router.owners().stream()
        .filter(owner -> !owner.equals(self))
        .forEach(owner -> router.send(owner, new DispatchMessage.AskForOffers(shard, want)));
  }

  void handOver(int shard, DispatchMessage.Transfer permits, List<Offer> offers) {
    DispatchMessage.Handover handover =
        handovers.computeIfAbsent(
            router.ownerOf(shard),
            _ -> new DispatchMessage.Handover(new ArrayList<>(), new ArrayList<>()));
    handover.permits().add(permits);
    handover.offers().addAll(offers);
  }

  void send() {
    handovers.forEach(router::send);
    handovers.clear();
    passed.forEach((owner, offers) -> router.send(owner, new OwnerMessage.Offers(offers)));
    passed.clear();
  }
}
