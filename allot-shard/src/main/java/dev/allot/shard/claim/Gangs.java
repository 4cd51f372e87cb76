package dev.allot.shard.claim;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.allot.api.Explanation;
import dev.allot.env.Crew;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.env.Sealer;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.routing.Router;
import dev.allot.scheduler.Backlog;
import dev.allot.shard.model.Claim;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.state.ShardState;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Preemption;
import dev.allot.task.Standing;
import dev.allot.task.TaskRef;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the members of each task on several machines in step. Such a gang has one claim.
 *
 * <ol>
 *   <li>Each member takes its slots, and asks for allowance. None gets any until all have asked.
 *   <li>The first, which alone runs the command, gets its part once all the others run.
 *   <li>When any member ends or is lost, the others are stopped. A first member whose command has
 *       finished ignores that, and goes on storing its files.
 *   <li>The claim closes when each has reported its end or is lost, with one outcome for all.
 * </ol>
 *
 * <p>Only the members are stored. No outcome is acknowledged before the claim closes, so workers
 * repeat to a new owner all that this one knew.
 */
public final class Gangs {
  /**
   * A gang keeps its escrow and permits while it waits for an heir. With the time that it takes to
   * stop, and to remove another silent member, they return within the minute that is promised.
   */
  public static final long LONGEST_WAIT_MS = 30_000;

  private static final long GRACE_AFTER_A_LOSS_MS = 10_000;
  private static final long REPEAT_MS = 500;

  /** A peer has been silent for about this long when it is removed. */
  private static final long REMOVED_AFTER_MS = 15_000;

  /** The pool seals a variable of this name, so nobody without its key can guess the text. */
  private static final String SECRET = "ALLOT_TOKEN";

  private final ShardState state;
  private final WorkerOrders outbox;
  private final Router router;
  private final Sealer sealer;
  private final Consumer<Claim> close;
  private final Loop loop;
  private final Map<TaskRef, GangRoll> rolls = new LinkedHashMap<>();

  Gangs(
      ShardState state,
      WorkerOrders outbox,
      Router router,
      Sealer sealer,
      Consumer<Claim> close,
      Loop loop) {
    this.state = state;
    this.outbox = outbox;
    this.router = router;
    this.sealer = sealer;
    this.close = close;
    this.loop = loop;
    state.claims.values().stream()
        .filter(claim -> claim.gang() != null)
        .forEach(claim -> rolls.put(claim.task(), new GangRoll(Long.MIN_VALUE)));
  }

  void assign(Claim claim, List<Member> peers, Assignment whole) {
    rolls.put(claim.task(), new GangRoll(loop.nowMs() + REPEAT_MS));
    List<Crew.Mate> mates = new ArrayList<>();
    for (Member peer : peers) {
      String name =
          "member %d of claim %d on shard %d at %d"
              .formatted(mates.size(), claim.number(), state.shard, claim.grantedAtMs());
      String sealed = requireNonNull(sealer.seal(Map.of(SECRET, name)).get(SECRET));
      mates.add(
          new Crew.Mate(
              peer.host(),
              peer.address(),
              gangOf(claim).get(mates.size()).slots(),
              Hashing.sha256().hashUnencodedChars(sealed).toString()));
    }
    List<Crew.Mate> strangers =
        mates.stream()
            .map(mate -> new Crew.Mate(mate.host(), mate.address(), mate.slots(), null))
            .toList();
    for (int rank = 0; rank < peers.size(); rank++) {
      List<Crew.Mate> told = new ArrayList<>(rank == 0 ? mates : strangers);
      told.set(rank, mates.get(rank));
      outbox.assign(peers.get(rank).id(), whole.forMember(new Crew(rank, told)));
    }
  }

  /** Tells those that may run of their parts of the allowance. */
  void fund(Claim claim, Standing standing) {
    for (int rank = 0; rank < gangOf(claim).size(); rank++) {
      fund(claim, rank, standing);
    }
  }

  private void fund(Claim claim, int rank, Standing standing) {
    GangRoll roll = rollOf(claim);
    Claim.Berth member = gangOf(claim).get(rank);
    boolean allRun = roll.started.nextClearBit(1) >= gangOf(claim).size();
    boolean mayStart =
        roll.ended.isEmpty()
            && claim.state() == Claim.State.RUNNING
            && (rank > 0 || (allRun && gangOf(claim).stream().allMatch(this::isPresent)));
    if (claim.allowanceMs() > 0
        && isPresent(member)
        && !roll.ended.containsKey(rank)
        && (roll.started.get(rank) || mayStart)) {
      outbox
          .to(member.worker())
          .renewals()
          .add(new WorkerMessage.Renewal(claim.number(), claim.allowanceOf(member), standing));
    }
  }

  /** Answers with the news as that of the whole gang, or null if it changes nothing for that. */
  OwnerMessage.@Nullable Progress hear(PeerId worker, Claim claim, OwnerMessage.Progress news) {
    int rank = rankOf(worker, claim);
    if (rank < 0) {
      return null;
    }
    GangRoll roll = rollOf(claim);
    Meter meter = state.queueOf(claim.task()).lanePart.meter();
    if (news.spent()) {
      roll.asked.set(rank);
    }
    if (news.startedAtMs() != 0 && !roll.started.get(rank)) {
      roll.started.set(rank);
      if (!roll.started.get(0)) {
        fund(
            claim,
            0,
            requireNonNullElse(meter.standing(claim.number()), new Standing(1, true, false)));
      }
    }
    boolean evicted = news.preemption() == Preemption.UNDER_WAY && !roll.evicted;
    boolean vacated = rank == 0 && Boolean.TRUE.equals(news.vacated()) && !roll.firstHasVacated;
    if (evicted || vacated) {
      roll.evicted |= evicted;
      roll.firstHasVacated |= vacated;
      review(claim);
    }
    boolean allAsked = roll.asked.cardinality() == gangOf(claim).size() && roll.ended.isEmpty();
    if (!rolls.containsKey(claim.task())
        || (claim.allowanceMs() == 0 ? !allAsked : rank > 0 && !news.spent())) {
      return null;
    }
    long usedMs =
        Math.min(news.usedMs(), Long.MAX_VALUE / claim.slots())
            * claim.slots()
            / gangOf(claim).get(rank).slots();
    if (rank == 0) {
      return new OwnerMessage.Progress(
          news.task(),
          news.claim(),
          usedMs,
          news.speed(),
          news.pace(),
          news.suspended(),
          news.spent(),
          news.inTheWay(),
          news.lender(),
          news.startedAtMs(),
          news.preemption(),
          news.timeLimitVersion(),
          null);
    }
    // It may have run on while the first stood still, and must not be left without allowance.
    float speed = (float) meter.speed(claim.number());
    return new OwnerMessage.Progress(
        news.task(),
        news.claim(),
        Math.max(Math.min(usedMs, claim.allowanceMs()), meter.presumedMs(claim.number())),
        speed,
        speed,
        meter.suspended(claim.number()),
        true,
        news.inTheWay(),
        news.lender(),
        0,
        news.preemption(),
        null,
        null);
  }

  /** Answers false if it is no member's, and so may be acknowledged. */
  boolean hear(PeerId worker, Claim claim, Outcome outcome) {
    int rank = rankOf(worker, claim);
    GangRoll roll = rollOf(claim);
    if (rank >= 0) {
      if (roll.ended.putIfAbsent(rank, outcome) == null
          && roll.ended.size() == 1
          && claim.allowanceMs() == 0) {
        LanePart lanePart = state.queueOf(claim.task()).lanePart;
        lanePart.refusals.add(
            new Backlog.Refusal(
                worker, lanePart.shapeOf(state.queueOf(claim.task())), outcome.obstacle()));
      }
    } else if (outcome.kind() == Outcome.Kind.GIVEN_BACK) {
      // A successor that lacks the run says so, as after a reboot.
      roll.givenUp |=
          gangOf(claim).stream()
              .anyMatch(
                  member ->
                      !isPresent(member) && successorOf(member).filter(worker::equals).isPresent());
    }
    review(claim);
    return rank >= 0;
  }

  /** Answers with the heir's allowance, which is 0 for a refusal. Empty if it must ask again. */
  OptionalLong adopt(Member heir, long usedMs, Claim claim) {
    List<Claim.Berth> gang = new ArrayList<>(gangOf(claim));
    int rank = Iterables.indexOf(gang, member -> member.disk() == heir.disk());
    if (rank >= 0 && gang.get(rank).worker().equals(heir.id())) {
      return OptionalLong.of(claim.allowanceOf(gang.get(rank)));
    }
    if (rank >= 0 && (isPresent(gang.get(rank)) || !state.cache.batch.writable())) {
      return OptionalLong.empty();
    }
    if (rank < 0 || !waitsForHeirs(claim)) {
      state.cache.batch.use();
      rollOf(claim).givenUp |= rank >= 0 && !rollOf(claim).ended.containsKey(rank);
      return OptionalLong.of(0);
    }
    // It may have run beyond its part before it stood still.
    long eachMs =
        Math.min(
            Math.ceilDiv(usedMs, gang.get(rank).slots()),
            claim.mostUseMs(heir.id(), loop.wallMs()) / claim.slots());
    long topUpMs = Math.max(0, claim.slots() * (eachMs + Purse.DEPOSIT_MS) - claim.allowanceMs());
    Purse purse = state.queueOf(claim.task()).lanePart.purse();
    if (!purse.canRaise(topUpMs)) {
      return OptionalLong.empty();
    }
    purse.deposit(topUpMs);
    gang.set(rank, Claim.Berth.on(heir, gang.get(rank).slots()));
    Claim adopted = claim.among(gang).holding(claim.allowanceMs() + topUpMs, claim.slots());
    state.setClaim(claim.task(), adopted);
    state.cache.batch.use();
    state.noteSuspects(router.view(), false);
    rollOf(claim).started.set(rank);
    return OptionalLong.of(adopted.allowanceOf(gang.get(rank)));
  }

  public void reviewAll() {
    for (TaskRef task : List.copyOf(rolls.keySet())) {
      Claim claim = state.claims.get(task);
      if (claim != null && rolls.containsKey(task)) {
        review(claim);
      }
    }
  }

  void review(Claim before) {
    Claim claim = withAbsences(before);
    GangRoll roll = rollOf(claim);
    if (isOver(claim)) {
      close.accept(claim);
      return;
    }
    List<Claim.Berth> gang = gangOf(claim);
    boolean waits = waitsForHeirs(claim);
    boolean lost = !waits && !missing(claim).isEmpty();
    boolean firstIsOver =
        roll.ended.containsKey(0)
            || roll.firstHasVacated
            || (lost && !isPresent(gang.getFirst()))
            || claim.state() == Claim.State.CANCELLED;
    boolean broken = lost || roll.evicted || !roll.ended.isEmpty();
    // The first passes its grace period on to its ranks, so the others outlast it.
    GangRoll.Stage stage =
        firstIsOver || (broken && claim.allowanceMs() == 0)
            ? GangRoll.Stage.ENDING
            : broken ? GangRoll.Stage.BROKEN : GangRoll.Stage.WHOLE;
    if (stage == roll.stage && loop.nowMs() < roll.repeatAtMs) {
      return;
    }
    roll.stage = stage;
    roll.repeatAtMs = loop.nowMs() + REPEAT_MS;
    for (int rank = 0; rank < gang.size(); rank++) {
      Claim.Berth member = gang.get(rank);
      if (roll.ended.containsKey(rank)) {
        continue;
      }
      if (!isPresent(member)) {
        successorOf(member).ifPresent(successor -> order(successor, claim, null));
      } else if (stage == GangRoll.Stage.ENDING) {
        // A cancel has its own order for the first.
        if (rank > 0 || !(claim.stopAsked() || roll.firstHasVacated)) {
          order(member.worker(), claim, 0L);
        }
      } else if (stage == GangRoll.Stage.BROKEN && rank == 0) {
        order(
            member.worker(), claim, roll.evicted && !lost ? Long.MAX_VALUE : GRACE_AFTER_A_LOSS_MS);
      } else if (!roll.started.get(rank)) {
        order(member.worker(), claim, null);
      }
    }
  }

  /** Without a time in which to stop, it only asks for news. */
  private void order(PeerId worker, Claim claim, @Nullable Long withinMs) {
    if (router.answers(worker) || withinMs != null) {
      outbox
          .to(worker)
          .checks()
          .add(
              new WorkerMessage.Check(
                  claim.task(), claim.number(), withinMs != null, null, withinMs));
    }
  }

  /** Stores when members were removed, so that no change of owner lengthens the wait. */
  private Claim withAbsences(Claim claim) {
    if (!isPresent(gangOf(claim).getFirst())) {
      // A removed peer gives no result.
      rollOf(claim).ended.remove(0);
    }
    if (gangOf(claim).stream().allMatch(member -> isPresent(member) || member.goneAtMs() != null)) {
      return claim;
    }
    Claim next =
        claim.among(
            gangOf(claim).stream()
                .map(
                    member ->
                        isPresent(member) || member.goneAtMs() != null
                            ? member
                            : new Claim.Berth(
                                member.worker(),
                                member.host(),
                                member.slots(),
                                member.disk(),
                                loop.wallMs()))
                .toList());
    state.setClaim(claim.task(), next);
    state.cache.batch.use();
    return next;
  }

  /** The members that were removed before they had reported an end. */
  private List<Claim.Berth> missing(Claim claim) {
    List<Claim.Berth> gang = gangOf(claim);
    return IntStream.range(0, gang.size())
        .filter(
            rank ->
                !isPresent(gang.get(rank)) && (rank == 0 || !rollOf(claim).ended.containsKey(rank)))
        .mapToObj(gang::get)
        .toList();
  }

  /** One wait serves all that are missing, and begins with the first. */
  private boolean waitsForHeirs(Claim claim) {
    List<Claim.Berth> missing = missing(claim);
    GangRoll roll = rollOf(claim);
    if (missing.isEmpty()
        || claim.state() != Claim.State.RUNNING
        || claim.allowanceMs() == 0
        || roll.isDoomed()) {
      return false;
    }
    for (Claim.Berth member : missing) {
      long goneAtMs = requireNonNullElse(member.goneAtMs(), loop.wallMs());
      long patienceMs =
          Math.min(
              LONGEST_WAIT_MS,
              state.patienceMs(
                  claim, goneAtMs - REMOVED_AFTER_MS - claim.grantedAtMs(), Claim.Heir.UNKNOWN));
      if (router.view().stopped(member.worker())
          || Math.abs(loop.wallMs() - goneAtMs) >= patienceMs) {
        roll.givenUp = true;
      }
    }
    return !roll.givenUp;
  }

  /** Whether every member has reported its end, or is lost for good. */
  boolean isOver(Claim claim) {
    List<Claim.Berth> gang = gangOf(claim);
    return IntStream.range(0, gang.size())
            .allMatch(rank -> rollOf(claim).ended.containsKey(rank) || !isPresent(gang.get(rank)))
        && !waitsForHeirs(claim);
  }

  /** Whether its first member has ended, and so answers no more, while no other is silent. */
  boolean awaitsOnlyLiveMembers(Claim claim) {
    return rollOf(claim).ended.containsKey(0)
        && claim.workers().stream().allMatch(router.view()::trusts);
  }

  /** Null if its first member is lost. */
  @Nullable Outcome outcomeOf(Claim claim, BooleanSupplier atMostOnce) {
    return isPresent(gangOf(claim).getFirst())
        ? rollOf(claim).outcome(claim, missing(claim), atMostOnce)
        : null;
  }

  /** Call it in the batch that closes the claim. */
  void forget(Claim claim) {
    GangRoll roll = rolls.remove(claim.task());
    if (roll != null) {
      roll.ended.keySet().stream()
          .map(gangOf(claim)::get)
          .filter(this::isPresent)
          .forEach(member -> outbox.to(member.worker()).recorded().add(claim.number()));
    }
  }

  /** Null unless the task is a gang that is not simply running. */
  public @Nullable Explanation explain(TaskRef task) {
    Claim claim = state.claims.get(task);
    if (claim == null || !rolls.containsKey(task)) {
      return null;
    }
    String silent =
        gangOf(claim).stream()
            .filter(member -> !router.view().trusts(member.worker()))
            .map(Claim.Berth::host)
            .collect(joining(", "));
    return silent.isEmpty()
        ? null
        : new Explanation(
            Explanation.Cause.SUSPENDED,
            "Of its machines, %s fell silent. Unless that is soon back, attempt %d is lost on all of them, at no charge."
                .formatted(silent, claim.attempts().size()));
  }

  private Optional<PeerId> successorOf(Claim.Berth member) {
    return Optional.ofNullable(router.view().roster().onDisk(member.disk())).map(Member::id);
  }

  private boolean isPresent(Claim.Berth member) {
    return router.view().member(member.worker()) != null;
  }

  /** Negative unless it is a member that the view has. */
  private int rankOf(PeerId worker, Claim claim) {
    return Iterables.indexOf(
        gangOf(claim), member -> member.worker().equals(worker) && isPresent(member));
  }

  private GangRoll rollOf(Claim claim) {
    return requireNonNull(rolls.get(claim.task()));
  }

  private static List<Claim.Berth> gangOf(Claim claim) {
    return requireNonNull(claim.gang());
  }
}
