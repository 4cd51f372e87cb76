package dev.allot.shard.claim;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Explanation;
import dev.allot.api.Times;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.ledger.Currency;
import dev.allot.ledger.Purse;
import dev.allot.routing.Router;
import dev.allot.shard.model.Claim;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.task.TaskRef;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.Roster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Parks the long runs of a worker that is removed, and grants them to its heir: the next
 * incarnation on its disk. The shard's log orders an adoption against a timeout and a cancel, so
 * clocks decide only how long a task waits.
 */
public final class Adoptions {
  private static final long ASK_HEIRS_EVERY_MS = 1_000;

  /** No heir could join during an outage, so after one it has this long to learn that it must. */
  private static final long AFTER_AN_OUTAGE_MS = 20_000;

  private static final long OUTAGE_MS = 3_000;

  private final ShardState state;
  private final ShardBatch batch;
  private final WorkerOrders outbox;
  private final Router router;
  private final Gangs gangs;
  private final Consumer<Claim> lose;
  private final Loop loop;

  /** Heirs repeat them, so a new owner needs none. */
  private final Map<TaskRef, Plea> pleas = new LinkedHashMap<>();

  private Roster roster = Roster.EMPTY;
  private long askHeirsAtMs = Long.MIN_VALUE;
  private long tickedAtMs;
  private long servingSinceMs;

  /** An heir's request for one parked claim, which waits for permits or allowance. */
  public record Plea(PeerId heir, OwnerMessage.Orphan orphan, int lane, Shape shape, int slots) {
    private long escrowMs() {
      return orphan.usedMs() + slots * Purse.FIRST_ALLOWANCE_MS;
    }
  }

  Adoptions(
      ShardState state,
      WorkerOrders outbox,
      Router router,
      Gangs gangs,
      Consumer<Claim> lose,
      Loop loop) {
    this.state = state;
    this.outbox = outbox;
    this.router = router;
    this.gangs = gangs;
    this.lose = lose;
    this.loop = loop;
    batch = state.cache.batch;
    tickedAtMs = loop.nowMs();
    servingSinceMs = tickedAtMs;
  }

  /** Only a claim that knows its worker's disk can be parked. */
  Claim withCustody(Claim claim) {
    Member worker = router.view().member(requireNonNull(claim.worker()));
    // A claim from before level 7 may have run for days.
    long ranMs = Math.max(0, loop.wallMs() - claim.grantedAtMs());
    return worker == null ? claim : claim.inCustodyOf(worker, state.era(), state.ageMs - ranMs);
  }

  /** Answers false, having changed nothing, if the claim of this removed worker is not to wait. */
  boolean park(Claim claim) {
    PeerId worker = requireNonNull(claim.worker());
    long nowMs = loop.wallMs();
    if (claim.state() != Claim.State.RUNNING
        || !claim.mayHaveStarted()
        || claim.custody() == null) {
      return false;
    }
    Claim.Heir heir = heirOf(worker, claim);
    // A new owner only guesses when the worker fell silent, by more than a kept run's age.
    long untilMs =
        heir == Claim.Heir.UNKNOWN ? state.suspectedAtMs.getOrDefault(worker, nowMs) : nowMs;
    // The date may have jumped either way since the grant, but the shard's age has not.
    long leastMs =
        state.servedSinceMs(claim.custody().grantedAtAgeMs()) - Math.abs(nowMs - untilMs);
    long ranMs = Math.min(Math.max(untilMs - claim.grantedAtMs(), leastMs), state.mostAgeMs(claim));
    if (hasLeftForGood(worker, heir) || state.patienceMs(claim, ranMs, heir) == 0) {
      return false;
    }
    TaskQueue queue = state.queueOf(claim.task());
    long usedMs =
        Math.clamp(queue.lanePart.meter().presumedMs(claim.number()), 0, claim.allowanceMs());
    // What it has used goes on to the root, or its lane would have that as lag to spend again.
    Purse purse = queue.lanePart.purse();
    var _ = purse.settle(claim.allowanceMs(), 0);
    long owedMs = -purse.delegate(-usedMs);
    state.setClaim(claim.task(), claim.parked(new Claim.Absence(nowMs, ranMs, owedMs, heir)));
    return true;
  }

  private Claim.Heir heirOf(PeerId removed, Claim claim) {
    if (successorOf(claim) != null) {
      return Claim.Heir.PRESENT;
    }
    Member peer = router.view().stopped(removed) ? router.view().away(removed) : null;
    boolean restarts =
        peer != null
            && peer.plannedStop().is(PlannedStop.Kind.RESTART)
            && peer.plannedStop().leavesRuns() != null;
    return restarts ? Claim.Heir.EXPECTED : Claim.Heir.UNKNOWN;
  }

  private boolean hasLeftForGood(PeerId removed, Claim.Heir heir) {
    return heir == Claim.Heir.UNKNOWN && router.view().stopped(removed);
  }

  /** Call it after the view's fence. */
  public void viewChanged(List<Claim> concerned) {
    concerned.stream()
        .map(claim -> state.claims.get(claim.task()))
        .filter(claim -> claim != null && claim.holdsSlots() && claim.custody() == null)
        .toList()
        .forEach(
            claim -> {
              state.setClaim(claim.task(), withCustody(claim));
              batch.use();
            });
    for (Plea plea : List.copyOf(pleas.values())) {
      if (router.view().member(plea.heir()) == null) {
        Claim claim = claimOf(plea);
        forget(claim.task());
        Claim.Heir next = heirOf(plea.heir(), claim);
        long ranMs = requireNonNull(claim.absence()).ranMs();
        if (hasLeftForGood(plea.heir(), next) || state.patienceMs(claim, ranMs, next) == 0) {
          lose.accept(claim);
        } else {
          waitAnew(claim, next);
        }
      }
    }
    Roster earlier = roster;
    roster = router.view().roster();
    if (!state.parkedClaims.isEmpty()
        && roster.since(earlier).after().stream()
            .anyMatch(peer -> earlier.get(peer.id()) == null)) {
      review(heir -> earlier.get(heir.id()) == null);
    }
  }

  /** Its heir has been heard from, so this is another absence. */
  private void waitAnew(Claim claim, Claim.Heir heir) {
    Claim.Absence last = requireNonNull(claim.absence());
    state.setClaim(
        claim.task(),
        claim.parked(new Claim.Absence(loop.wallMs(), last.ranMs(), last.owedMs(), heir)));
    batch.use();
  }

  public void tick() {
    boolean due = loop.nowMs() >= askHeirsAtMs && !state.parkedClaims.isEmpty() && batch.writable();
    askHeirsAtMs = due ? loop.nowMs() + ASK_HEIRS_EVERY_MS : askHeirsAtMs;
    review(_ -> due);
  }

  /**
   * A successor that lacks the run says so when it is asked, as after a reboot. So only a claim
   * that has none needs a timeout.
   */
  private void review(Predicate<Member> ask) {
    servingSinceMs = loop.nowMs() - tickedAtMs > OUTAGE_MS ? loop.nowMs() : servingSinceMs;
    tickedAtMs = batch.writable() ? loop.nowMs() : tickedAtMs;
    if (state.parkedClaims.isEmpty() || !batch.writable()) {
      return;
    }
    for (Claim claim : state.parkedClaims.stream().map(state.claims::get).toList()) {
      TaskRef task = claim.task();
      Member successor = successorOf(claim);
      if (patienceMs(claim) == 0 || (successor == null && leftMs(claim) <= 0)) {
        lose.accept(claim);
      } else if (successor != null && ask.test(successor) && !pleas.containsKey(task)) {
        outbox
            .to(successor.id())
            .checks()
            .add(new WorkerMessage.Check(task, claim.number(), false, null));
      }
    }
  }

  private long patienceMs(Claim parked) {
    Claim.Absence absence = requireNonNull(parked.absence());
    return state.patienceMs(parked, absence.ranMs(), absence.heir());
  }

  /** A date that jumps back must not make it wait for ever. */
  private long leftMs(Claim parked) {
    long awayMs = Math.abs(loop.wallMs() - requireNonNull(parked.absence()).sinceMs());
    return Math.max(
        patienceMs(parked) - awayMs,
        Math.min(patienceMs(parked), AFTER_AN_OUTAGE_MS) - (loop.nowMs() - servingSinceMs));
  }

  /** The member that has its worker's disk, or an empty folder in place of that. */
  private @Nullable Member successorOf(Claim claim) {
    Claim.Custody custody = requireNonNull(claim.custody());
    Roster present = router.view().roster();
    Member heir = present.onDisk(custody.disk());
    return heir != null ? heir : present.newOn(custody.node());
  }

  /** Whether its worker is being restarted, or is back. */
  boolean expectsHeir(Claim parked) {
    return requireNonNull(parked.absence()).heir() == Claim.Heir.EXPECTED
        || successorOf(parked) != null;
  }

  boolean hasPlea(TaskRef task) {
    return pleas.containsKey(task);
  }

  boolean succeeds(PeerId worker, Claim parked) {
    Member successor = successorOf(parked);
    return successor != null && successor.id().equals(worker);
  }

  /** A sender that the view lacks is fenced, or is new and will ask again. */
  public void receive(PeerId sender, OwnerMessage.Adopt request) {
    Member heir = router.view().member(sender);
    if (heir != null) {
      request.orphans().forEach(orphan -> consider(heir, orphan));
    }
  }

  private void consider(Member heir, OwnerMessage.Orphan orphan) {
    Claim claim = state.claims.get(orphan.task());
    if (claim != null && claim.gang() != null && claim.number() == orphan.claim()) {
      gangs
          .adopt(heir, orphan.usedMs(), claim)
          .ifPresent(allowanceMs -> answer(heir.id(), orphan, allowanceMs));
    } else if (claim == null || !mayAdopt(heir, orphan, claim)) {
      answer(heir.id(), orphan, 0);
    } else if (claim.state() == Claim.State.PARKED) {
      TaskQueue queue = state.queueOf(claim.task());
      long usedMs = Math.min(orphan.usedMs(), claim.mostUseMs(heir.id(), loop.wallMs()));
      var believed = new OwnerMessage.Orphan(orphan.task(), orphan.claim(), usedMs, orphan.ended());
      Plea plea =
          new Plea(
              heir.id(),
              believed,
              queue.key().lane(),
              queue.lanePart.shapeOf(queue),
              claim.slots());
      count(plea, 1);
      count(pleas.put(claim.task(), plea), -1);
    } else if (heir.id().equals(claim.worker())) {
      answer(heir.id(), orphan, claim.allowanceMs());
    }
  }

  private boolean mayAdopt(Member heir, OwnerMessage.Orphan orphan, Claim claim) {
    Claim.Custody custody = claim.custody();
    return claim.number() == orphan.claim()
        && claim.state() != Claim.State.CANCELLED
        && custody != null
        && custody.disk() == heir.disk()
        && !state.hasGoneBackAfter(custody.era());
  }

  /**
   * Grants what the shard can pay for and has permits for. The test is for those of the lane's
   * limits. Call it before any new task is granted.
   */
  public void grant(Predicate<Plea> hasPermits) {
    if (pleas.isEmpty() || !batch.writable() || !batch.room().atLeast(Room.RESERVE)) {
      return;
    }
    for (Plea plea : List.copyOf(pleas.values())) {
      if (affordable(plea) && (plea.orphan().ended() || hasPermits.test(plea))) {
        adopt(plea);
      }
    }
  }

  private boolean affordable(Plea plea) {
    // After a restore the root may not even have what it owes.
    return state.ledgers.balance(Currency.SLOT_TIME) >= state.owedMs()
        && queueOf(plea).lanePart.purse().canRaise(plea.escrowMs() - claimOf(plea).owedMs());
  }

  private void adopt(Plea plea) {
    Claim claim = claimOf(plea);
    Member heir = requireNonNull(router.view().member(plea.heir()));
    state.setClaim(claim.task(), claim.adoptedBy(heir, plea.escrowMs()));
    forget(claim.task());
    // Its past use comes from the root, so that the lane's lag stays as it is.
    LanePart lanePart = queueOf(plea).lanePart;
    lanePart.purse().delegate(plea.orphan().usedMs());
    lanePart.purse().deposit(plea.escrowMs());
    lanePart.meter().adopted(claim.number(), plea.orphan().usedMs());
    answer(heir.id(), plea.orphan(), plea.escrowMs());
  }

  private void answer(PeerId heir, OwnerMessage.Orphan orphan, long allowanceMs) {
    var answer = new WorkerMessage.Adoption(state.shard, orphan.claim(), allowanceMs);
    batch.afterCommit(() -> router.send(heir, answer));
  }

  void forget(TaskRef task) {
    count(pleas.remove(task), -1);
  }

  /** A run that waits for permits is first in line, at its lane's decider. */
  private void count(@Nullable Plea plea, int sign) {
    if (plea != null && !plea.orphan().ended()) {
      queueOf(plea).lanePart.meter().expect(plea.shape(), sign * plea.slots());
    }
  }

  /** What the root owes to parked claims, and what their heirs ask for beyond that. */
  public long wantedMs() {
    return state.owedMs()
        + pleas.values().stream()
            .mapToLong(plea -> Math.max(0, plea.escrowMs() - claimOf(plea).owedMs()))
            .sum();
  }

  /** Null unless the task is parked. */
  public @Nullable Explanation explain(TaskRef task) {
    Claim claim = state.claims.get(task);
    if (claim == null || claim.state() != Claim.State.PARKED) {
      return null;
    }
    Plea plea = pleas.get(task);
    if (plea == null) {
      return new Explanation(
          Explanation.Cause.SUSPENDED,
          "Its peer %s %s. If that is back within %s, attempt %d goes on where it stopped. Otherwise the attempt is lost, at no charge."
              .formatted(
                  claim.host(),
                  requireNonNull(claim.absence()).heir() == Claim.Heir.EXPECTED
                      ? "is being restarted"
                      : "fell silent, and was removed",
                  Times.roughly(leftMs(claim)),
                  claim.attempts().size()));
    }
    String lack =
        affordable(plea)
            ? "its lane's cap or sure share has room"
            : "shard " + state.shard + " has the allowance";
    return new Explanation(
        Explanation.Cause.SUSPENDED,
        "Its peer %s was away, and is back. It is suspended there, and goes on once %s."
            .formatted(claim.host(), lack));
  }

  private Claim claimOf(Plea plea) {
    return requireNonNull(state.claims.get(plea.orphan().task()));
  }

  private TaskQueue queueOf(Plea plea) {
    return state.queueOf(plea.orphan().task());
  }
}
