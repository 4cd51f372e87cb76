package dev.allot.shard.claim;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.scheduler.SlowWorkers;
import dev.allot.task.Assignment;
import dev.allot.task.Offer;
import dev.allot.task.TaskRules;
import dev.allot.task.WorkerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives notice to a worker of the tasks that it has not asked for, while their claims are being
 * committed, and sends it the claims only once it has answered. A claim that was sent to a dead
 * worker must wait for its removal. One that was never sent can be taken back at once.
 */
final class RollCall {
  /** From the commit, which has itself taken a round trip. */
  private static final long LEAST_PATIENCE_MS = 25;

  private static final int PATIENCE_IN_ROUND_TRIPS = 4;

  /** A later answer tells of an outage, and not of distance. */
  private static final long LONGEST_ROUND_TRIP_MS = 1_000;

  private static final long MOST_PATIENCE_MS = 5_000;
  private static final long FORGET_AFTER_MS = 10_000;

  /** For this long after a late answer, urgent tasks go elsewhere and the others wait longer. */
  private static final long LATE_FOR_MS = 20_000;

  /** A larger task is not worth sending twice. */
  private static final int MAX_CHARS_SHOWN = 8 << 10;

  private final int shard;
  private final Router router;
  private final Loop loop;
  private final BiConsumer<PeerId, Assignment> takeBack;
  private final Map<PeerId, Called> workers = new LinkedHashMap<>();
  private Map<PeerId, List<Assignment>> unannounced = new LinkedHashMap<>();

  final UnsentClaims unsent = new UnsentClaims();

  /** The first commit or answer gives the first estimate. */
  private double roundTripMs = Double.NaN;

  private static final class Called {
    /** Committed orders. None passes another, as a worker takes claims only in their order. */
    final Deque<WorkerMessage.Orders> held = new ArrayDeque<>(1);

    long askedUpTo;
    long askedAtMs;
    long answeredUpTo;
    long awaitedSinceMs;
    long earnedPatienceMs;
    long lateUntilMs = Long.MIN_VALUE;
    boolean absent;
    Loop.@Nullable Timer timeout;

    boolean unanswered(Assignment assignment) {
      return assignment.offer() == Offer.NONE && assignment.claim() > answeredUpTo;
    }
  }

  RollCall(int shard, Router router, Loop loop, BiConsumer<PeerId, Assignment> takeBack) {
    this.shard = shard;
    this.router = router;
    this.loop = loop;
    this.takeBack = takeBack;
  }

  void assigned(PeerId worker, Assignment assignment) {
    if (assignment.offer() != Offer.NONE) {
      return;
    }
    Called called = workers.computeIfAbsent(worker, _ -> new Called());
    unsent.add(assignment);
    called.askedUpTo = assignment.claim();
    called.askedAtMs = loop.nowMs();
    List<Assignment> shown = unannounced.computeIfAbsent(worker, _ -> new ArrayList<>());
    if (assignment.spec().process().command() != null
        && TaskRules.size(assignment.spec()) <= MAX_CHARS_SHOWN) {
      shown.add(assignment);
    }
  }

  /** The notices leave after the turn's appends, which take longer. */
  void announce() {
    if (!unannounced.isEmpty()) {
      Map<PeerId, List<Assignment>> notices = unannounced;
      unannounced = new LinkedHashMap<>();
      loop.atEndOfTurn(() -> notices.forEach(this::ask));
    }
  }

  private void ask(PeerId worker, List<Assignment> commands) {
    Called called = workers.get(worker);
    if (called != null) {
      router.send(worker, new WorkerMessage.Notice(shard, called.askedUpTo, commands));
      if (!called.absent) {
        router.expectAnswer(worker);
      }
    }
  }

  /** Takes orders that are committed. */
  void send(PeerId worker, WorkerMessage.Orders orders) {
    Called called = workers.get(worker);
    if (called == null) {
      dispatch(worker, orders);
    } else {
      estimateFrom(called);
      called.held.add(orders);
      release(worker, called);
    }
  }

  /** Answers whether the worker had been counted absent. */
  boolean answered(PeerId worker, long upToClaim, SlowWorkers slow) {
    Called called = workers.get(worker);
    if (called == null) {
      return false;
    }
    long sinceAskedMs = loop.nowMs() - called.askedAtMs;
    if (upToClaim == called.askedUpTo && upToClaim > called.answeredUpTo) {
      estimateFrom(called);
      // One stalled worker says little of the others.
      double tookMs = Math.min((double) sinceAskedMs, 2 * roundTripMs + LEAST_PATIENCE_MS);
      roundTripMs += (tookMs - roundTripMs) / 4;
    }
    boolean late = called.absent;
    boolean awaited = called.timeout != null && upToClaim > called.answeredUpTo;
    boolean slowly = late || (awaited && loop.nowMs() - called.awaitedSinceMs > usualPatienceMs());
    if (late) {
      // Or a worker that is far away, or busy, would never be given a task.
      called.earnedPatienceMs =
          2 * Math.max(patienceMs(called), sinceAskedMs < LONGEST_ROUND_TRIP_MS ? sinceAskedMs : 0);
      called.absent = false;
    }
    if (slowly) {
      called.lateUntilMs = loop.nowMs() + LATE_FOR_MS;
      slow.answeredLate(worker, Math.max(sinceAskedMs, usualPatienceMs()), called.lateUntilMs);
    }
    called.answeredUpTo = Math.max(called.answeredUpTo, upToClaim);
    release(worker, called);
    return late;
  }

  boolean holdsOrdersFor(PeerId worker) {
    Called called = workers.get(worker);
    return called != null && !called.held.isEmpty();
  }

  boolean absent(PeerId worker) {
    Called called = workers.get(worker);
    return called != null && called.absent;
  }

  /** Calls the absent again, until they answer or the pool suspects them. */
  void tick() {
    long oldestMs = loop.nowMs() - FORGET_AFTER_MS;
    workers
        .entrySet()
        .removeIf(
            entry -> {
              Called called = entry.getValue();
              return called.held.isEmpty()
                  && called.askedAtMs < oldestMs
                  && !(called.absent && router.answers(entry.getKey()));
            });
    workers.forEach(
        (worker, called) -> {
          if (called.absent && router.answers(worker)) {
            ask(worker, List.of());
          }
        });
  }

  private void release(PeerId worker, Called called) {
    while (!called.held.isEmpty()) {
      if (called.held.getFirst().assignments().stream().anyMatch(called::unanswered)) {
        if (called.timeout == null) {
          called.awaitedSinceMs = loop.nowMs();
          called.timeout = loop.afterMs(patienceMs(called), () -> giveUp(worker, called));
        }
        return;
      }
      dispatch(worker, called.held.removeFirst());
      if (called.timeout != null) {
        called.timeout.cancel();
        called.timeout = null;
      }
    }
  }

  private void dispatch(PeerId worker, WorkerMessage.Orders orders) {
    orders.assignments().forEach(unsent::sent);
    router.send(worker, orders);
  }

  private void estimateFrom(Called called) {
    if (Double.isNaN(roundTripMs)) {
      roundTripMs = (double) Math.min(loop.nowMs() - called.askedAtMs, LONGEST_ROUND_TRIP_MS);
    }
  }

  private long patienceMs(Called called) {
    long earnedMs = loop.nowMs() < called.lateUntilMs ? called.earnedPatienceMs : 0;
    return Math.clamp(earnedMs, usualPatienceMs(), MOST_PATIENCE_MS);
  }

  private long usualPatienceMs() {
    long usualMs = (long) (PATIENCE_IN_ROUND_TRIPS * roundTripMs);
    return Math.clamp(usualMs, LEAST_PATIENCE_MS, MOST_PATIENCE_MS);
  }

  private void giveUp(PeerId worker, Called called) {
    called.timeout = null;
    called.absent = true;
    while (!called.held.isEmpty()) {
      WorkerMessage.Orders orders = called.held.removeFirst();
      List<Assignment> withheld = orders.assignments().stream().filter(called::unanswered).toList();
      orders.assignments().removeIf(called::unanswered);
      dispatch(worker, orders);
      withheld.forEach(unsent::takenBack);
      withheld.forEach(assignment -> takeBack.accept(worker, assignment));
    }
  }
}
