package dev.allot.scheduler.decider;

import dev.allot.task.Bid;
import dev.allot.task.Clearance;
import dev.allot.task.Occupancy;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Standing;
import dev.allot.task.Victim;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The runs to evict on one peer, chosen for one waiting task after another. */
final class EvictionPlan {
  final Member peer;
  final List<Victim> chosen = new ArrayList<>();

  private final OwnerMessage.Price price;
  private final Bid bid;
  private final List<Clearance.Candidate> candidates;
  private Clearance.Space room;

  /** What must go for one more task to fit. */
  record Step(EvictionPlan plan, List<Clearance.Candidate> runs) {
    List<Victim> victims() {
      return runs.stream().map(Clearance.Candidate::victim).toList();
    }

    long workMs() {
      return runs.stream().mapToLong(run -> run.victim().workMs()).sum();
    }
  }

  EvictionPlan(RoomSearch.Quote quote, Clearance clearance, Bid bid) {
    peer = quote.peer();
    price = quote.price();
    this.bid = bid;
    candidates = new ArrayList<>(clearance.candidates());
    candidates.removeIf(run -> run.victim().lane() == bid.lane());
    room = clearance.coming();
  }

  /** The tasks that will fit with no further eviction. */
  long tasks() {
    return room.holds(bid, peer);
  }

  /**
   * The youngest runs that make room for one more task; null if too few may go as well as those
   * {@code elsewhere}.
   */
  @Nullable Step next(Victims victims, EvictionBudget.Need need, List<Victim> elsewhere) {
    long before = tasks();
    List<Clearance.Candidate> runs = new ArrayList<>();
    List<Victim> going = new ArrayList<>(elsewhere);
    Clearance.Space freed = room;
    for (Clearance.Candidate run : candidates) {
      if (victims.mayGo(run.victim(), going, need)) {
        runs.add(run);
        going.add(run.victim());
        freed = freed.plus(run.frees());
        if (freed.holds(bid, peer) > before) {
          return new Step(this, needed(runs));
        }
      }
    }
    return null;
  }

  void take(Step step) {
    room = with(step.runs);
    candidates.removeAll(step.runs);
    chosen.addAll(step.victims());
  }

  /** The price that the peer should name after this step. */
  RoomSearch.Quote quoteAfter(Step step) {
    Occupancy now = price.occupancy();
    float idle = now.idleSlots();
    Map<Integer, Float> lost = new HashMap<>();
    for (Clearance.Candidate run : step.runs) {
      idle += run.victim().serving();
      if (run.frees().guaranteedSlots() == 0) {
        lost.merge(run.victim().lane(), run.victim().serving(), Float::sum);
      }
    }
    List<Occupancy.Tenancy> left = new ArrayList<>();
    for (Occupancy.Tenancy each : now.slowable()) {
      float given = each.givenSlots() - lost.getOrDefault(each.lane(), 0f);
      if (given > Standing.LEAST_WEIGHT) {
        left.add(
            new Occupancy.Tenancy(
                each.lane(),
                given,
                each.slots() - Math.round(each.givenSlots() - given),
                each.widest(),
                each.spareMb()));
      }
    }
    int free = with(step.runs).slots();
    var after = new Occupancy(Math.max(idle, free), left, now.crowding(), null);
    return new RoomSearch.Quote(
        peer, new OwnerMessage.Price(price.lane(), price.round(), null, free, 0, after, null));
  }

  /** A young run would go for nothing, if it is an older one that is in the way. */
  private List<Clearance.Candidate> needed(List<Clearance.Candidate> runs) {
    long before = tasks();
    for (int i = runs.size() - 2; i >= 0; i--) {
      Clearance.Candidate spared = runs.remove(i);
      if (with(runs).holds(bid, peer) <= before) {
        runs.add(i, spared);
      }
    }
    return runs;
  }

  private Clearance.Space with(List<Clearance.Candidate> runs) {
    return runs.stream().map(Clearance.Candidate::frees).reduce(room, Clearance.Space::plus);
  }
}
