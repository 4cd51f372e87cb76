package dev.allot.worker;

import dev.allot.api.Task;
import dev.allot.env.Context;
import dev.allot.routing.Router;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.TrackRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Suspects a worker on which the commands of several teams fail, and none works. As its slots are
 * always free, it would swallow the backlog. See journal/sick-workers.md.
 *
 * <p>A suspect takes commands only as {@link Trials}. It is cleared by a witness: a command that
 * began after the first failure, and that succeeds or outlives the failures.
 */
final class Sickness {
  private static final int FAILURES = 6;
  private static final int TEAMS = 3;

  /** A witness has run for twice as long as any of the failures, and this much more. */
  private static final long MARGIN_MS = 1_000;

  /** A sound worker is mostly cleared within this time, and should raise no alert. */
  private static final long NAMED_AFTER_MS = 2_000;

  /**
   * A lane whose tasks fail at once uses no time, and so wins every slot. It stands aside for this
   * long, once a minute at most, so that other teams show whose fault that is.
   */
  private static final long ASIDE_MS = 1_000;

  private static final long ASIDE_EVERY_MS = 60_000;
  private static final long FORGOTTEN_AFTER_MS = 600_000;
  private static final int MAX_EXCUSED = 10_000;

  private static final String TROUBLE =
      "fails every command, of several teams, so it is given only a few as trials. Look at those"
          + " tasks' output, and at the machine's mounts and programs";

  private final Context context;
  private final Router router;
  private final Runnable offerAgain;

  /** The running commands that may yet be witnesses. */
  private final Set<Execution> candidates = new HashSet<>();

  /** Lanes whose failures proved to be their own. They count again once they succeed here. */
  private final LinkedHashSet<Long> excused = new LinkedHashSet<>();

  private final Map<String, Integer> failuresByTeam = new HashMap<>();

  /** The serial of each, by its id. */
  private final Map<Integer, Long> failedLanes = new TreeMap<>();

  private long asideFromMs = Long.MIN_VALUE / 2;
  private int failures;
  private long longestMs;
  private long failedAtMs;
  private boolean everWorked;

  /**
   * A lane that works elsewhere has failed here. Until then an alert might blame a sound machine.
   */
  private boolean confirmed;

  private long confirmedUntilMs = Long.MIN_VALUE;

  private @Nullable Trials trials;

  Sickness(Context context, Router router, Runnable offerAgain) {
    this.context = context;
    this.router = router;
    this.offerAgain = offerAgain;
  }

  /** Whether it may start some command now. */
  boolean open() {
    return trials == null ? !awaitsFirstWitness() : trials.open();
  }

  boolean admits(Assignment task) {
    if (task.spec().process().isSleep()) {
      return true;
    }
    if (trials == null) {
      return !awaitsFirstWitness() && !refuses(task.team().lane());
    }
    if (task.trackRecord() == TrackRecord.FAILS_ANYWHERE) {
      trials.waive();
      return true;
    }
    String team = teamOf(task);
    if (trials.learn(task.team().lane(), team)) {
      offerAgain.run();
    }
    return trials.isDue(team);
  }

  /** Its offers name them, or lanes whose tasks fail at once would win every one. */
  List<Integer> refusedLanes() {
    if (trials != null) {
      return trials.refusedLanes();
    }
    return failedStandAside() ? List.copyOf(failedLanes.keySet()) : List.of();
  }

  /** Whether it would give back a command of this lane, as far as it knows. */
  boolean refuses(int lane) {
    return trials != null
        ? trials.refuse(lane)
        : failedStandAside() && failedLanes.containsKey(lane);
  }

  private boolean failedStandAside() {
    return context.loop().nowMs() - asideFromMs < ASIDE_MS;
  }

  /** A new worker starts no more commands than it takes to suspect it, or all its slots fail. */
  private boolean awaitsFirstWitness() {
    if (everWorked || candidates.isEmpty() || failures + candidates.size() < FAILURES) {
      return false;
    }
    Stream<String> running = candidates.stream().map(each -> teamOf(each.assignment));
    return TeamNames.count(Stream.concat(failuresByTeam.keySet().stream(), running)) >= TEAMS;
  }

  void starts(Execution execution) {
    if (execution.assignment.spec().process().isSleep()) {
      return;
    }
    if (failures > 0 || !everWorked) {
      candidates.add(execution);
    }
    TrackRecord record = execution.assignment.trackRecord();
    if (trials != null && record != TrackRecord.FAILS_ANYWHERE) {
      trials.begin(teamOf(execution.assignment), record == TrackRecord.WORKS);
    }
  }

  void ended(Execution execution, Outcome outcome) {
    boolean candidate = candidates.remove(execution);
    Assignment task = execution.assignment;
    if (outcome.kind() != Outcome.Kind.RAN || task.spec().process().isSleep()) {
      return;
    }

    if (outcome.ending() == Task.State.SUCCEEDED) {
      if (candidate) {
        clear();
      }
      excused.remove(task.team().serial());
    } else if (outcome.failedQuickly(execution.slots())
        && task.trackRecord() != TrackRecord.FAILS_ANYWHERE
        && !excused.contains(task.team().serial())) {
      failed(task, outcome.meteredMs() / execution.slots());
    }
  }

  private void failed(Assignment task, long lengthMs) {
    failures++;
    if (task.trackRecord() == TrackRecord.WORKS) {
      confirmed = true;
      confirmedUntilMs = context.loop().nowMs() + FORGOTTEN_AFTER_MS;
    }
    failuresByTeam.merge(teamOf(task), 1, Integer::sum);
    failedLanes.put(task.team().lane(), task.team().serial());
    longestMs = Math.max(longestMs, lengthMs);
    failedAtMs = context.loop().nowMs();
    if (trials == null
        && failures >= FAILURES
        && TeamNames.count(failuresByTeam.keySet().stream()) >= TEAMS) {
      trials = new Trials(context.loop(), failuresByTeam);
      context.trace().log(TROUBLE);
    } else if (confirmed && failures >= FAILURES && failedAtMs - asideFromMs > ASIDE_EVERY_MS) {
      asideFromMs = failedAtMs;
    }
  }

  void review() {
    if (candidates.stream().anyMatch(each -> each.run().ranMs() > 2 * longestMs + MARGIN_MS)) {
      clear();
    } else if (failures > 0 && context.loop().nowMs() - failedAtMs > FORGOTTEN_AFTER_MS) {
      forget();
    }
  }

  private void clear() {
    if (trials != null) {
      context.trace().log("a command works here, so this peer takes tasks as before");
      excused.addAll(failedLanes.values());
      while (excused.size() > MAX_EXCUSED) {
        excused.removeFirst();
      }
    }
    everWorked = true;
    forget();
  }

  private void forget() {
    candidates.clear();
    failuresByTeam.clear();
    failedLanes.clear();
    failures = 0;
    confirmed = false;
    longestMs = 0;
    trials = null;
  }

  private String teamOf(Assignment task) {
    return TeamNames.of(task.spec(), router.view().poolConfig());
  }

  /** Whether no command has worked in this process, while many failed that still work elsewhere. */
  boolean neverWorked() {
    return !everWorked && failures >= FAILURES && context.loop().nowMs() < confirmedUntilMs;
  }

  @Nullable String trouble() {
    return trials != null && trials.forMs() >= NAMED_AFTER_MS && confirmed ? TROUBLE : null;
  }
}
