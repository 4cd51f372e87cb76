package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.routing.TermWatch;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.task.Slot;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** This owner's free slots: taking them in, keeping their loans alive, and passing them on. */
final class SlotStock {
  private static final long RENEW_AFTER_MS = 500;
  private static final long SEND_HOME_AFTER_MS = 3_000;
  private static final int MAX_EARLY_OFFERS = 4_096;
  private static final int MAX_HOPS_HOME = 4;

  /** Copies of a slot that has come no further than this are too few to be worth noting. */
  private static final int MAX_HOPS_UNNOTED = 4;

  /** Slots that are free now. */
  final FreeSlots firm = new FreeSlots();

  /** Places in the line of a busy worker. They are good for one round of dispatch. */
  final FreeSlots ahead = new FreeSlots();

  private final Context context;
  private final Router router;
  private final TermWatch terms;
  private final Newcomers newcomers;
  private final Map<PeerId, List<Slot>> outgoing = new LinkedHashMap<>();

  /** A network that repeats messages would otherwise multiply a slot at every hop. */
  private final Set<Slot> seenFromAfar = new HashSet<>();

  private List<OwnerMessage.OfferSlots> early = new ArrayList<>();

  SlotStock(Context context, Router router) {
    this.context = context;
    this.router = router;
    terms = new TermWatch(router);
    newcomers = new Newcomers(context.loop(), router.view());
  }

  /** An offer from a later view may name a worker that this peer has yet to hear of. */
  void add(OwnerMessage.OfferSlots offer) {
    boolean known =
        offer.slots().stream().allMatch(slot -> router.view().member(slot.worker()) != null);
    if (known || offer.epoch() <= router.view().epoch()) {
      add(offer.slots());
    } else if (early.size() < MAX_EARLY_OFFERS) {
      early.add(offer);
    }
  }

  void add(List<Slot> slots) {
    long nowMs = context.loop().nowMs();
    for (Slot slot : slots) {
      boolean copy = slot.hops() > MAX_HOPS_UNNOTED && !seenFromAfar.add(slot);
      if (!copy && router.takesTasks(slot.worker())) {
        Member worker = requireNonNull(router.view().member(slot.worker()));
        (slot.ahead() ? ahead : firm).add(worker, new FreeSlots.Loan(slot, nowMs));
      }
    }
  }

  void drop(PeerId worker, List<Long> serials) {
    Set<Long> lapsed = new HashSet<>(serials);
    firm.removeIf(slot -> slot.worker().equals(worker) && lapsed.contains(slot.serial()));
  }

  void viewChanged() {
    newcomers.viewChanged(router.view(), router.owners().contains(context.self()));
    if (terms.sawNewTerm()) {
      // After workers start to doubt their loans, and before they end them.
      context.loop().afterMs(2 * TermWatch.SPREAD_MS, () -> renew(_ -> true));
    }
    firm.removeIf(slot -> !router.takesTasks(slot.worker()));
    List<OwnerMessage.OfferSlots> waiting = early;
    early = new ArrayList<>();
    waiting.forEach(this::add);
  }

  /** A worker that always holds its next tasks frees no slot, unless a place in line is kept. */
  void makeFirmUpTo(int count) {
    while (firm.count() < count && ahead.count() > 0) {
      FreeSlots.Lender lender =
          requireNonNull(ahead.find(Shape.PLAIN, context.random().nextLong()));
      Slot slot = makeFirm(ahead.take(lender));
      firm.add(lender.peer(), new FreeSlots.Loan(slot, context.loop().nowMs()));
    }
  }

  /** Turns a place in line into the worker's next free slot. */
  Slot makeFirm(Slot place) {
    router.send(place.worker(), new WorkerMessage.KeepSlots(List.of(place.serial())));
    return new Slot(place.worker(), place.serial(), false, 0);
  }

  /** Tasks that can wait use up cold workers' slots, which leaves warm ones as the spares. */
  Predicate<FreeSlots.Lender> suiting(boolean prompt) {
    return newcomers.any() ? lender -> newcomers.cold(lender.peer().id()) != prompt : _ -> true;
  }

  boolean any() {
    return firm.count() + ahead.count() > 0;
  }

  void pass(Slot slot, PeerId owner) {
    outgoing.computeIfAbsent(owner, _ -> new ArrayList<>()).add(slot.passedOn());
  }

  void sendPassed() {
    outgoing.forEach(
        (owner, slots) ->
            router.send(owner, new OwnerMessage.OfferSlots(router.view().epoch(), slots)));
    outgoing.clear();
  }

  /** For a peer that no longer owns a shard. */
  void sendAllHome() {
    seenFromAfar.clear();
    for (FreeSlots.Lender lender : List.copyOf(firm.lenders())) {
      while (!lender.loans().isEmpty()) {
        Slot slot = firm.take(lender);
        // Peers with different views could each take the other for the home; the loan then lapses.
        if (slot.hops() < MAX_HOPS_HOME) {
          pass(slot, router.homeOf(lender.peer().id()));
        }
      }
    }
  }

  /**
   * Sends long-idle slots back to their homes, all but {@code keep}, and renews the loans of the
   * rest.
   */
  void tend(int keep) {
    seenFromAfar.clear();
    long nowMs = context.loop().nowMs();
    for (FreeSlots.Lender lender : List.copyOf(firm.lenders())) {
      PeerId home = router.homeOf(lender.peer().id());
      while (!home.equals(context.self())
          && firm.count() > keep
          && !lender.loans().isEmpty()
          && nowMs - lender.loans().getFirst().sinceMs() > SEND_HOME_AFTER_MS) {
        pass(firm.take(lender).rested(), home);
      }
    }
    renew(loan -> loan.slot().hops() > 0 || nowMs - loan.sinceMs() >= RENEW_AFTER_MS);
    sendPassed();
  }

  private void renew(Predicate<FreeSlots.Loan> which) {
    for (FreeSlots.Lender lender : firm.lenders()) {
      List<Long> serials =
          lender.loans().stream().filter(which).map(loan -> loan.slot().serial()).toList();
      if (!serials.isEmpty()) {
        router.send(lender.peer().id(), new WorkerMessage.KeepSlots(serials));
      }
    }
  }
}
