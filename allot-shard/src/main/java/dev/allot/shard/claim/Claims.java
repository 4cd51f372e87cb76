package dev.allot.shard.claim;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import dev.allot.api.Attempt;
import dev.allot.api.Result;
import dev.allot.api.SlowStart;
import dev.allot.api.Task;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.env.Sealer;
import dev.allot.lane.Lane;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.meter.Run;
import dev.allot.routing.Router;
import dev.allot.shard.model.Claim;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.StartWaits;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.result.CommandText;
import dev.allot.shard.result.Results;
import dev.allot.shard.state.ShardBacklog;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.SharedCommits;
import dev.allot.shard.usage.UsageHistory;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.TaskRef;
import dev.allot.task.TimeLimit;
import dev.allot.task.Urgency;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Every move in the life of a {@link Claim}, each with its movement in the ledger. */
public final class Claims {
  private static final Set<Outcome.Kind> CUT_SHORT =
      Set.of(Outcome.Kind.PEER_FAULT, Outcome.Kind.EVICTED, Outcome.Kind.PREEMPTED);

  /**
   * A claim that its worker has not confirmed by then is asked about, as its assignment may be
   * lost.
   */
  private static final long CHECK_AFTER_MS = 1_000;

  /** A larger request is read again when its result comes. */
  private static final int MAX_BYTES_KEPT = 2 << 10;

  /** A zone may be removed in one view. */
  private static final int FENCED_IN_A_STEP = 64;

  private static final int CHECKED_IN_A_COMMIT = 128;

  private final ShardState state;
  private final ShardBacklog backlog;
  private final Results results;
  private final UsageHistory usage;
  private final WorkerOrders outbox;
  private final TrackRecords trackRecords;
  private final Router router;
  private final Runnable onWaiting;
  private final Loop loop;
  private final Adoptions adoptions;
  private final SharedCommits commits;
  private final Gangs gangs;

  /** The requests of claims granted in this term, which saves reading them again. */
  private final Map<TaskRef, OpenTask> requests = new HashMap<>();

  private final Map<Long, Unconfirmed> unconfirmed = new LinkedHashMap<>();

  /** A wait counts once its worker says that the task has started. */
  private final Map<Long, StartWaits.Pending> firstWaits = new HashMap<>();

  private final Map<TaskRef, Outcome> unpaid = new LinkedHashMap<>();

  /** The claims of removed workers that wait for their step, by number. */
  private final SequencedMap<Long, Claim> unfenced = new LinkedHashMap<>();

  private long fencingEpoch;

  private record Unconfirmed(TaskRef task, long sinceMs) {}

  private enum Step {
    RECORD,
    RECLAIM,
    CANCEL,
    FENCE
  }

  /** Names work that waits for room in a batch, by the number of its claim or its view. */
  private record Deferred(Step step, long number) {}

  public Claims(
      ShardState state,
      ShardBacklog backlog,
      Results results,
      UsageHistory usage,
      WorkerOrders outbox,
      TrackRecords trackRecords,
      SharedCommits commits,
      Router router,
      Sealer sealer,
      Runnable onWaiting,
      Loop loop) {
    this.commits = commits;
    this.router = router;
    this.onWaiting = onWaiting;
    this.state = state;
    this.backlog = backlog;
    this.results = results;
    this.usage = usage;
    this.outbox = outbox;
    this.trackRecords = trackRecords;
    this.loop = loop;
    state.onNewTimeLimit(this::check);
    gangs = new Gangs(state, outbox, router, sealer, this::closeGang, loop);
    adoptions = new Adoptions(state, outbox, router, gangs, this::expire, loop);
  }

  public Gangs gangs() {
    return gangs;
  }

  public Adoptions adoptions() {
    return adoptions;
  }

  /**
   * Gives a queue's next task to a worker, with as much of a deposit as the shard can raise. A gang
   * goes to all its members, of which the worker is the first.
   */
  public void grant(
      TaskQueue queue,
      PeerId worker,
      int slots,
      Standing standing,
      Urgency urgency,
      long offer,
      @Nullable List<Member> gang) {
    OpenTask task = backlog.take(queue);
    Claim waiting = requireNonNullElse(state.claims.get(task.ref()), Claim.first(task.ref()));
    Member member = router.view().member(worker);
    String host = member == null ? null : member.host();
    long wantedMs =
        task.spec().policy().runsAtMostOnce() || gang != null
            ? 0
            : slots * Purse.FIRST_ALLOWANCE_MS;
    long allowanceMs = Math.min(wantedMs, queue.lanePart.purse().raisableMs());
    Claim claim =
        waiting.granted(state.nextClaim++, worker, host, slots, allowanceMs, loop.wallMs());
    claim = adoptions.withCustody(claim);
    if (gang != null) {
      Shape shape = queue.lanePart.shapeOf(queue);
      claim =
          claim.among(
              gang.stream().map(each -> Claim.Berth.on(each, shape.slotsOn(each))).toList());
    }
    queue.lanePart.purse().deposit(claim.allowanceMs());
    state.setClaim(task.ref(), claim);
    queue.lanePart.meter().told(claim.number(), standing);
    if (standing.modest() && !queue.lanePart.meter().turnsOver()) {
      state.cache.batch.useUrgently();
    }
    // A wait that the task asked for says nothing of the pool.
    if (claim.attempts().size() == 1 && !queue.mayHaveBeenKeptBack() && queue.limit == null) {
      StartWaits.Pending wait =
          new StartWaits.Pending(
              monotonicMs(task.acceptedAtMs()), monotonicMs(waiting.grantedAtMs()), loop.nowMs());
      firstWaits.put(claim.number(), wait);
      state.cache.batch.afterCommit(() -> wait.committed(loop.nowMs()));
    }
    if (task.bytes() <= MAX_BYTES_KEPT) {
      requests.put(task.ref(), task);
    }
    unconfirmed.put(claim.number(), new Unconfirmed(task.ref(), loop.nowMs()));
    var assignment =
        new Assignment(
            task.ref(),
            claim.number(),
            claim.attempts().size(),
            task.spec(),
            task.acceptedAtMs(),
            queue.lanePart.team(),
            slots,
            claim.allowanceMs(),
            standing,
            urgency,
            offer,
            queue.failing != null && queue.failing.tries(worker, loop.nowMs()),
            state.shownJobIdOf(queue),
            Retries.preemptible(
                claim, task.spec().policy(), state.lanes.preemptible(queue.lanePart.lane())),
            state.attemptsSkippedBy(task.ref()),
            task.spec().process().isSleep() || gang != null
                ? null
                : trackRecords.granted(queue.lanePart.lane(), state.shard, claim.number(), worker),
            null);
    if (gang == null) {
      outbox.assign(worker, assignment);
    } else {
      gangs.assign(claim, gang, assignment);
    }
    if (queue.control.timeLimit() != null) {
      check(claim);
    }
    state.granted(queue, task.spec());
    if (task.spec().policy().runsAtMostOnce() && state.mayHaveForgottenRunOf(task.ref())) {
      // It has no allowance, so it cannot start, and its worker's answer frees the slots.
      Claim stopping = claim.stopped();
      state.setClaim(task.ref(), stopping);
      results.finish(
          task,
          Task.State.LOST,
          waiting,
          verdict(
              waiting,
              "it was restored from a backup or an old disk and may have run since, and it may run at most once"));
      check(stopping);
    }
  }

  /** Its worker hears of a top-up once that is committed, so it never spends what was not given. */
  public void renew(Run run, Standing standing, long wantedMs) {
    Claim claim = claimOf(run.task());
    Purse purse = state.queueOf(run.task()).lanePart.purse();
    long topUpMs = Math.min(wantedMs, purse.raisableMs());
    boolean paid = topUpMs > 0 && !inArrears();
    if (paid) {
      purse.deposit(topUpMs);
      claim = claim.holding(claim.allowanceMs() + topUpMs, claim.slots());
      state.setClaim(run.task(), claim);
    }
    if (claim.gang() != null) {
      gangs.fund(claim, standing);
    } else if (paid || run.missedTopUp()) {
      outbox
          .to(run.worker())
          .renewals()
          .add(new WorkerMessage.Renewal(claim.number(), claim.allowanceMs(), standing));
    } else {
      outbox.regrade(run.worker(), claim.number(), standing);
    }
  }

  public void receive(PeerId worker, OwnerMessage.Report report) {
    for (OwnerMessage.Progress told : report.progress()) {
      Claim claim = state.claims.get(told.task());
      if (claim != null && claim.number() == told.claim()) {
        OwnerMessage.Progress whole =
            claim.gang() != null
                ? gangs.hear(worker, claim, told)
                : holds(worker, claim) ? told : null;
        if (whole == null) {
          continue;
        }
        OwnerMessage.Progress news = whole.usedAtMost(claim.mostUseMs(worker, loop.wallMs()));
        Meter meter = state.queueOf(news.task()).lanePart.meter();
        Run run = meter.progress(news);
        Standing standing = meter.standing(news.claim());
        noteStart(claim, news.startedAtMs(), news.usedMs());
        if (claim.allowanceMs() == 0
            && news.spent()
            && standing != null
            && claim.state() != Claim.State.CANCELLED) {
          renew(run, standing, claim.slots() * Purse.FIRST_ALLOWANCE_MS);
        }
        TimeLimit limit = timeLimitOf(claim);
        if (limit != null && limit.isNewerThan(news.timeLimitVersion())) {
          check(claim);
        } else if (claim.state() != Claim.State.CANCELLED) {
          unconfirmed.remove(news.claim());
        }
      } else if (state.era() > 0) {
        // The shard may have gone back in time. The order waits for a commit, so a deposed owner
        // cannot
        // stop its successor's runs.
        outbox
            .to(worker)
            .checks()
            .add(new WorkerMessage.Check(told.task(), told.claim(), true, null));
      }
    }
    for (TaskRef task : report.chronic()) {
      Claim claim = state.claims.get(task);
      if (claim != null && (holds(worker, claim) || !worker.joinedByToken())) {
        state.queueOf(task).failingPeers().failsChronically(worker);
      }
    }
    report.outcomes().forEach(outcome -> receive(worker, outcome));
  }

  /** Ends a claim that was granted in this term, and that its worker has never been sent. */
  public void takeBack(PeerId worker, Assignment unsent) {
    receive(worker, Outcome.givenBack(unsent.task(), unsent.claim(), null, null));
  }

  public void receive(OwnerMessage.NeverSent word) {
    for (Outcome outcome : word.givenBack()) {
      Claim claim = state.claims.get(outcome.task());
      if (claim != null && claim.number() == outcome.claim()) {
        receive(requireNonNull(claim.worker()), outcome);
      }
    }
  }

  /** Whether the worker has left a notice unanswered, and has not been heard from since. */
  public boolean absent(PeerId worker) {
    return outbox.absent(worker);
  }

  /** Takes back those of the claims whose peers the view no longer has. */
  public void fence(View view, List<Claim> concerned) {
    List<Claim> orphans =
        concerned.stream()
            .filter(
                claim ->
                    claim.gang() == null && view.member(requireNonNull(claim.worker())) == null)
            .toList();
    boolean busy = !unfenced.isEmpty();
    orphans.forEach(claim -> unfenced.put(claim.number(), claim));
    fencingEpoch = view.epoch();
    gangs.reviewAll();
    if (!busy) {
      fenceSome();
    }
  }

  private void fenceSome() {
    for (int left = FENCED_IN_A_STEP; left > 0 && !unfenced.isEmpty(); left--) {
      state.cache.batch.use();
      reclaim(unfenced.pollFirstEntry().getValue());
    }
    long epoch = fencingEpoch;
    if (unfenced.isEmpty()) {
      state.cache.batch.whenThereIsRoom(
          new Deferred(Step.FENCE, epoch), () -> state.fencedEpoch = epoch);
    } else {
      state.turns.takeFirst(Lane.ROOT, "taking back removed peers' tasks", this::fenceSome);
    }
  }

  /** The worker's answer, or its removal, then ends the task as cancelled. */
  void askToStop(Claim claim) {
    state.setClaim(claim.task(), claim.askedToStop());
    if (claim.holdsSlots()) {
      check(claimOf(claim.task()));
    }
  }

  /** Repeats a committed order to stop, and answers whether the worker has answered the last. */
  boolean askAgain(Claim claim) {
    boolean answered = unconfirmed.remove(claim.number()) == null;
    unconfirmed.put(claim.number(), new Unconfirmed(claim.task(), loop.nowMs()));
    outbox.repeat(requireNonNull(claim.worker()), checkOf(claim));
    return answered || (claim.gang() != null && gangs.awaitsOnlyLiveMembers(claim));
  }

  /** Records the task as cancelled. An attempt that its worker has not reported costs nothing. */
  void cancel(OpenTask task, String reason) {
    Claim claim = requireNonNullElse(state.claims.get(task.ref()), Claim.first(task.ref()));
    if (claim.state() == Claim.State.WAITING) {
      state.queueOf(task.ref()).drop(task.ref());
      state.setClaim(task.ref(), null);
      results.finish(task, Task.State.CANCELLED, claim, verdict(claim, reason));
      return;
    }
    usage.writeOff(claim, loop.wallMs());
    Claim stopping = claim.stopped();
    state.setClaim(task.ref(), stopping);
    results.finish(task, Task.State.CANCELLED, claim, verdict(claim, reason));
    check(stopping);
  }

  /** Its run is frozen, and will be refused, so nothing is waited for and nothing charged. */
  void cancelParked(OpenTask task, Claim claim) {
    end(claim, 0, null);
    results.finish(task, Task.State.CANCELLED, claim, verdict(claim, Cancellations.UNANSWERED));
  }

  /** Cancels a task without its worker's word, unless that comes first. */
  void cancelUnanswered(Claim claim, String reason) {
    whileOpen(
        Step.CANCEL,
        claim,
        open -> {
          if (open.state() == Claim.State.PARKED) {
            state.cache.batch.use();
            cancelParked(backlog.load(open.task()), open);
          } else {
            cancel(backlog.load(open.task()), reason);
          }
        });
  }

  /** A result may hold its task's whole request, and any number may fall due at once. */
  private void whileOpen(Step step, Claim claim, Consumer<Claim> work) {
    state.cache.batch.whenThereIsRoom(
        new Deferred(step, claim.number()),
        () -> {
          Claim now = state.claims.get(claim.task());
          if (now != null
              && now.number() == claim.number()
              && Objects.equals(now.worker(), claim.worker())
              && now.holdsSlots() == claim.holdsSlots()) {
            work.accept(now);
          }
        });
  }

  /** After a takeover, nothing is known of which assignments arrived. */
  public void checkAll() {
    checkNewest(state.claims.values().stream().filter(Claim::holdsSlots).toList());
    state.claims.values().forEach(this::pauseIfSuspect);
  }

  /** Each check may be a message to another worker, and a commit sends all its own in one step. */
  private void checkNewest(List<Claim> inherited) {
    int older = Math.max(0, inherited.size() - CHECKED_IN_A_COMMIT);
    for (Claim claim : inherited.subList(older, inherited.size())) {
      Claim now = state.claims.get(claim.task());
      if (now != null && now.number() == claim.number() && now.holdsSlots()) {
        check(now);
      }
    }
    if (older > 0) {
      state.cache.batch.afterCommit(() -> checkNewest(inherited.subList(0, older)));
    }
  }

  /** Its owner may be what it takes down next, so every new owner takes up this pause. */
  private void pauseIfSuspect(@Nullable Claim claim) {
    if (claim != null && claim.state() == Claim.State.WAITING) {
      long pauseMs = Retries.pauseAfterLossesMs(claim, loop.wallMs());
      pause(state.queueOf(claim.task()), claim.task(), pauseMs);
    }
  }

  public void checkOverdue() {
    checkUnconfirmedSince(loop.nowMs() - CHECK_AFTER_MS);
  }

  public void checkUnconfirmedSince(long oldest) {
    List<Unconfirmed> overdue =
        unconfirmed.values().stream().takeWhile(entry -> entry.sinceMs() <= oldest).toList();
    for (Unconfirmed entry : overdue) {
      Claim claim = claimOf(entry.task());
      if (router.answers(requireNonNull(claim.worker()))) {
        check(claim);
      }
    }
  }

  /** While a result waits for allowance, nothing new starts. */
  public boolean mayGrant() {
    return !inArrears() && !outbox.full();
  }

  private boolean inArrears() {
    return !unpaid.isEmpty();
  }

  /** What the waiting results would be charged. */
  public long arrearsMs() {
    return unpaid.values().stream().mapToLong(Outcome::meteredMs).sum();
  }

  public void payArrears() {
    if (inArrears()) {
      state.laneParts.values().forEach(lanePart -> lanePart.purse().empty());
      for (Outcome outcome : List.copyOf(unpaid.values())) {
        Claim claim = claimOf(outcome.task());
        if (claim.gang() == null) {
          receive(requireNonNull(claim.worker()), outcome);
        } else {
          unpaid.remove(claim.task());
          gangs.review(claim);
        }
      }
    }
  }

  private void receive(PeerId worker, Outcome outcome) {
    Claim claim = state.claims.get(outcome.task());
    if (claim != null && outcome.claim() == claim.number()) {
      if (claim.gang() != null) {
        if (gangs.hear(
            worker, claim, outcome.meteredAtMost(claim.mostUseMs(worker, loop.wallMs())))) {
          return;
        }
      } else if (disowns(worker, claim, outcome)) {
        expire(claim);
      } else if (holds(worker, claim)) {
        Outcome allowed = outcome.meteredAtMost(claim.mostUseMs(worker, loop.wallMs()));
        Standing standing =
            outcome.kind() == Outcome.Kind.RAN && claim.state() == Claim.State.RUNNING
                ? state.queueOf(claim.task()).lanePart.meter().standing(claim.number())
                : null;
        inItsTime(
            standing, () -> whileOpen(Step.RECORD, claim, open -> record(worker, open, allowed)));
        return;
      }
    }
    outbox.to(worker).recorded().add(outcome.claim());
  }

  /** Runs work for a task that stands so, or that is in a hurry if that is null. */
  public void inItsTime(@Nullable Standing standing, Runnable work) {
    commits.within(standing == null ? 0 : standing.patienceMs(), state.cache.batch, work);
  }

  /** No member of it runs any more. One may be removed while this waits for room. */
  private void closeGang(Claim claim) {
    state.cache.batch.use();
    whileOpen(
        Step.RECORD,
        claim,
        open -> {
          if (gangs.isOver(open)) {
            Outcome whole =
                gangs.outcomeOf(open, () -> taskOf(open).spec().policy().runsAtMostOnce());
            if (whole == null) {
              lose(open);
            } else {
              PeerId first = requireNonNull(open.worker());
              record(first, open, whole.meteredAtMost(open.mostUseMs(first, loop.wallMs())));
            }
          }
        });
  }

  private static boolean holds(PeerId worker, Claim claim) {
    return claim.holdsSlots() && worker.equals(claim.worker());
  }

  /** A successor gives back a claim that it does not know, but an earlier one may have run it. */
  private boolean disowns(PeerId worker, Claim claim, Outcome outcome) {
    return outcome.kind() == Outcome.Kind.GIVEN_BACK
        && (claim.state() == Claim.State.PARKED
            ? adoptions.succeeds(worker, claim)
            : (claim.wasAdopted() && holds(worker, claim)));
  }

  private void record(PeerId worker, Claim claim, Outcome outcome) {
    if (apply(claim, outcome)) {
      outbox.to(worker).recorded().add(outcome.claim());
    } else {
      unpaid.put(outcome.task(), outcome);
    }
  }

  /** Answers false, having changed nothing, if the charge cannot be paid yet. */
  private boolean apply(Claim claim, Outcome outcome) {
    if (claim.state() == Claim.State.CANCELLED) {
      return end(claim, 0, null);
    }
    OpenTask task = taskOf(claim);
    TaskQueue queue = state.queueOf(claim.task());
    boolean ran = outcome.kind() == Outcome.Kind.RAN;
    long chargeMs = ran ? outcome.meteredMs() : 0;
    Claim again =
        ran && claim.stopAsked() ? null : Retries.after(claim, outcome, task.spec().policy());
    if (!queue.lanePart.purse().canRaise(chargeMs - claim.allowanceMs())) {
      return false;
    }
    noteStart(claim, outcome.startedAtMs(), outcome.meteredMs());
    StartWaits.Pending wait = firstWaits.get(claim.number());
    SlowStart slowStart =
        wait == null || outcome.prelude() == null
            ? null
            : queue.lanePart.waits.explain(wait, outcome.prelude());
    queue.lanePart.ended(queue, claim, outcome, loop.nowMs());
    if (!task.spec().process().isSleep() && claim.gang() == null) {
      trackRecords.ended(queue.lanePart.lane(), state.shard, claim, outcome);
    }
    end(
        claim,
        chargeMs,
        again == null ? null : again.waitingSince(loop.wallMs(), endOf(claim, outcome)));
    if (outcome.kind() == Outcome.Kind.PREEMPTED) {
      // With the refund as its lag, the lane would at once take back what it had to give up.
      queue.lanePart.purse().delegate(-outcome.meteredMs());
      state.changed(queue.lanePart);
    }
    if (again != null) {
      pause(queue, claim.task(), Retries.pauseMs(again, outcome));
    }
    if (again == null) {
      // The cancel may have been answered, so it stands whatever the worker saw first.
      Outcome last = claim.stopAsked() ? outcome.cancelled() : outcome;
      results.finish(task, last.ending(), claim, resultOf(claim, last, chargeMs, slowStart));
      if (!task.spec().process().isSleep()) {
        var result = new WorkerMessage.Decisive(claim.task(), claim.attempts().size());
        outbox.to(requireNonNull(claim.worker())).results().add(result);
      }
    }
    return true;
  }

  /** The time is the worker's, or 0 if the task has not started. */
  private void noteStart(Claim claim, long startedAtMs, long usedMs) {
    StartWaits.Pending wait = startedAtMs == 0 ? null : firstWaits.get(claim.number());
    if (wait != null) {
      long latestMs = loop.nowMs() - usedMs / claim.slots();
      state.queueOf(claim.task()).lanePart.waits.started(wait, monotonicMs(startedAtMs), latestMs);
    }
  }

  /** The pool's date may jump before a worker says that its task has started. */
  private long monotonicMs(long wallMs) {
    return wallMs - loop.wallMs() + loop.nowMs();
  }

  /** A new owner does not know of the pause, which only costs the task a try sooner. */
  private void pause(TaskQueue queue, TaskRef task, long pauseMs) {
    if (pauseMs > 0 && queue.returned.remove(task)) {
      queue.pausing.add(task);
      state.changed(queue);
      loop.afterMs(pauseMs, () -> state.cache.batch.guarded(() -> endPause(queue, task)));
    }
  }

  private void endPause(TaskQueue queue, TaskRef task) {
    if (queue.pausing.contains(task)) {
      queue.takeBack(task);
      state.changed(queue);
      onWaiting.run();
    }
  }

  /** Null for a claim that was given back, which is no attempt. */
  private @Nullable Attempt endOf(Claim claim, Outcome outcome) {
    if (outcome.kind() == Outcome.Kind.GIVEN_BACK) {
      return null;
    }
    boolean ran = outcome.kind() == Outcome.Kind.RAN;
    // The copies of its output are known by its worker's word on its start.
    boolean began = ran || (outcome.startedAtMs() > 0 && CUT_SHORT.contains(outcome.kind()));
    return new Attempt(
        claim.attempts().size(),
        claim.host(),
        began ? outcome.startedAtMs() : claim.grantedAtMs(),
        began ? outcome.finishedAtMs() : loop.wallMs(),
        ran ? Integer.valueOf(outcome.exitCode()) : null,
        outcome.reason() == null ? null : CommandText.shortened(outcome.reason()));
  }

  private Result resultOf(
      Claim claim, Outcome outcome, long chargeMs, @Nullable SlowStart slowStart) {
    Outcome.Slowing slowing = outcome.slowing();
    boolean measured = outcome.cpuMs() > 0 || outcome.peakMemoryMb() > 0;
    return new Result(
        outcome.ending() == Task.State.CANCELLED || outcome.ending() == Task.State.LOST
            ? null
            : Integer.valueOf(outcome.exitCode()),
        outcome.output(),
        String.valueOf(claim.worker()),
        claim.attempts().size(),
        outcome.startedAtMs(),
        outcome.finishedAtMs(),
        claim.chargedMs() + chargeMs,
        outcome.reason(),
        Strings.emptyToNull(outcome.errors()),
        outcome.suspendedMs(),
        claim.host(),
        (measured || claim.cpuMs() > 0) ? Long.valueOf(claim.cpuMs() + outcome.cpuMs()) : null,
        measured ? Long.valueOf(outcome.peakMemoryMb()) : null,
        slowing == null ? 0 : slowing.forMs(),
        slowing == null ? null : pathsOf(slowing.lanes()),
        slowing == null ? null : slowing.meanSpeed(),
        null,
        evictionsOf(claim),
        outcome.files(),
        outcome.longOutput(),
        outcome.longErrors(),
        outcome.steps(),
        slowStart);
  }

  private List<String> pathsOf(List<Integer> lanes) {
    return lanes.stream().filter(state.lanes::has).map(id -> state.lanes.get(id).path()).toList();
  }

  private void reclaim(Claim orphan) {
    whileOpen(Step.RECLAIM, orphan, this::reclaimNow);
  }

  private void reclaimNow(Claim claim) {
    if (adoptions.park(claim)) {
      forget(claim);
    } else {
      lose(claim);
    }
  }

  private void expire(Claim claim) {
    state.cache.batch.use();
    whileOpen(Step.RECLAIM, claim, this::lose);
  }

  /** Ends an attempt whose worker will never report it. */
  private void lose(Claim claim) {
    state.reclaimedInTerm++;
    OpenTask task = claim.state() == Claim.State.CANCELLED ? null : taskOf(claim);
    if (task != null && !claim.mayHaveStarted()) {
      end(claim, 0, claim.givenBack().waitingSince(loop.wallMs(), null));
      return;
    }
    boolean again = task != null && !task.spec().policy().runsAtMostOnce();
    long lastHeardMs =
        Math.max(
            claim.grantedAtMs(), state.suspectedAtMs.getOrDefault(claim.worker(), loop.wallMs()));
    var lost =
        new Attempt(
            claim.attempts().size(),
            claim.host(),
            claim.grantedAtMs(),
            claim.absence() == null ? lastHeardMs : claim.absence().sinceMs(),
            null,
            router.view().stopped(requireNonNull(claim.worker()))
                ? Retries.PEER_STOPPED
                : Retries.PEER_REMOVED);
    end(claim, 0, again ? claim.blameless().waitingSince(loop.wallMs(), lost) : null);
    pauseIfSuspect(state.claims.get(claim.task()));
    if (task != null && !again && claim.stopAsked()) {
      results.finish(task, Task.State.CANCELLED, claim, verdict(claim, Cancellations.UNANSWERED));
    } else if (task != null && !again) {
      results.finish(
          task,
          Task.State.LOST,
          claim,
          verdict(claim, "its peer was removed, and it may run at most once"));
    }
  }

  /** Settles a claim's escrow and replaces the claim. */
  private boolean end(Claim claim, long chargeMs, @Nullable Claim next) {
    if (!state.queueOf(claim.task()).lanePart.purse().settle(claim.allowanceMs(), chargeMs)) {
      return false;
    }
    if (chargeMs == 0) {
      usage.writeOff(claim, loop.wallMs());
    }
    adoptions.forget(claim.task());
    state.setClaim(claim.task(), next);
    // An attempt that gives no result is free, so its lane has back what parking took.
    state.queueOf(claim.task()).lanePart.purse().delegate(claim.owedMs());
    forget(claim);
    if (claim.stopAsked() && next != null) {
      cancel(backlog.load(claim.task()), Cancellations.WHILE_WAITING);
    }
    return true;
  }

  private void forget(Claim claim) {
    gangs.forget(claim);
    requests.remove(claim.task());
    unconfirmed.remove(claim.number());
    firstWaits.remove(claim.number());
    unpaid.remove(claim.task());
  }

  private void check(Claim claim) {
    unconfirmed.remove(claim.number());
    unconfirmed.put(claim.number(), new Unconfirmed(claim.task(), loop.nowMs()));
    outbox.to(requireNonNull(claim.worker())).checks().add(checkOf(claim));
  }

  private WorkerMessage.Check checkOf(Claim claim) {
    return new WorkerMessage.Check(
        claim.task(), claim.number(), claim.state() != Claim.State.RUNNING, timeLimitOf(claim));
  }

  private @Nullable TimeLimit timeLimitOf(Claim claim) {
    TaskQueue queue = state.queueOf(claim.task());
    TimeLimit limit = queue.control.timeLimit();
    return limit == null ? null : limit.within(queue.lanePart.team().timeLimitMs());
  }

  /** A result that the owner itself supplies. */
  private Result verdict(Claim claim, String reason) {
    PeerId worker = claim.worker();
    return new Result(
        null,
        "",
        worker == null ? null : worker.toString(),
        claim.attempts().size(),
        worker == null ? null : claim.grantedAtMs(),
        loop.wallMs(),
        claim.chargedMs(),
        reason,
        null,
        null,
        claim.host(),
        claim.cpuMs() > 0 ? Long.valueOf(claim.cpuMs()) : null,
        null,
        null,
        null,
        null,
        /* outputLost= */ claim.attempts().isEmpty() ? null : Boolean.TRUE,
        evictionsOf(claim),
        null,
        null,
        null,
        null,
        null);
  }

  private static @Nullable Integer evictionsOf(Claim claim) {
    return claim.evictions() == 0 ? null : claim.evictions();
  }

  private Claim claimOf(TaskRef task) {
    return requireNonNull(state.claims.get(task));
  }

  private OpenTask taskOf(Claim claim) {
    OpenTask cached = requests.get(claim.task());
    return cached != null ? cached : backlog.load(claim.task());
  }
}
