package dev.allot.gateway.pool;

import dev.allot.api.Stops;
import dev.allot.env.PeerId;
import dev.allot.membership.rules.LeaveRules;
import dev.allot.membership.rules.StopGrants;
import dev.allot.membership.rules.StopSafety;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import dev.allot.view.PlannedStop.Kind;
import dev.allot.view.PlannedStop.Stage;
import dev.allot.view.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The planned stops of a whole view, and what holds them up, for an operator. */
public record StopList(View view, long wallMs) {
  private static final long RESTART_OVERDUE_MS = Duration.ofMinutes(2).toMillis();

  /** Enough for an update and a reboot. */
  private static final long STOP_OVERDUE_MS = Duration.ofMinutes(30).toMillis();

  /** A single failure, and the trial after it, are over sooner. */
  private static final long FAILING_OVERDUE_MS = 3 * PlannedStop.TRIAL_MS;

  private static final long LONG_TASKS_MS = Duration.ofHours(1).toMillis();
  private static final long LONG_HANDOVER_MS = Duration.ofMinutes(10).toMillis();
  private static final long LONG_HELD_MS = Duration.ofSeconds(30).toMillis();
  private static final int MOST_NAMED = 5;

  /** What a peer that has just left still knows. */
  public static Stops ofDeparted(Member self, long wallMs) {
    List<Stops.Stop> own = List.of(describe(self, "away", wallMs, false));
    return new Stops(self.plannedStop().epoch(), "running", own, List.of(), false);
  }

  /** The silent are members that may have missed their grant. */
  Stops stops(Set<PeerId> silent) {
    List<Member> asking =
        view.members().stream().filter(peer -> peer.plannedStop().requested()).toList();
    List<Member> away = view.away();
    Stream<Stops.Stop> present =
        asking.stream()
            .map(
                peer ->
                    describe(
                        peer,
                        silent.contains(peer.id()) ? "silent" : stageOf(peer),
                        peer.plannedStop().sinceMs(),
                        keepsFailing(peer)));
    Stream<Stops.Stop> absent =
        view.goneWithStops().stream()
            .map(
                peer ->
                    peer.keepsTurnIfRemoved()
                        ? describe(peer, "away", peer.sinceMs(), overdue(peer))
                        : describe(peer, "silent", peer.sinceMs(), false));
    List<Member> failing = asking.stream().filter(peer -> peer.plannedStop().failing()).toList();
    boolean stuck =
        !(away.isEmpty() && failing.isEmpty())
            && failing.stream().allMatch(this::keepsFailing)
            && !poolIsStopping()
            && away.stream().allMatch(this::overdue)
            && asking.stream().filter(peer -> peer.plannedStop().hasTurn()).count()
                == longAt(Stage.READY, LONG_HELD_MS).size();
    return new Stops(
        view.epoch(), poolState(), Stream.concat(present, absent).toList(), heldBy(), stuck);
  }

  /** One slow answer after a restart holds the roll too, and is no sign of a failing peer. */
  private String stageOf(Member peer) {
    return peer.plannedStop().failing() && !keepsFailing(peer)
        ? "trial"
        : peer.plannedStop().stage().name().toLowerCase(Locale.ROOT);
  }

  boolean poolIsStopping() {
    return view.members().stream().anyMatch(peer -> peer.plannedStop().is(Kind.POOL));
  }

  boolean poolHasStopped() {
    return view.members().stream().anyMatch(peer -> peer.plannedStop().poolStopped());
  }

  private String poolState() {
    if (poolHasStopped()) {
      return "stopped";
    }
    return poolIsStopping() ? "stopping" : "running";
  }

  /** Only what has lasted, so it is empty while all goes well. */
  public List<String> heldBy() {
    List<String> reasons = new ArrayList<>();
    List<Member> overdue = view.away().stream().filter(this::overdue).toList();
    if (!overdue.isEmpty()) {
      reasons.add(
          "%s stopped with leave, and did not come back. That holds up other restarts. Start each one, or go on without it by `allot stops cancel HOST`."
              .formatted(names(overdue)));
    }
    List<Member> failing = view.members().stream().filter(this::keepsFailing).toList();
    if (!failing.isEmpty()) {
      reasons.add(
          "%s came back from a stop, and failed again and again, or starts no command that works. That holds up other restarts. Read each one's log and mend it, or go on by `allot stops cancel HOST`."
              .formatted(names(failing)));
    }
    List<Member> busy = longAt(Stage.FINISHING, LONG_TASKS_MS);
    if (!busy.isEmpty()) {
      reasons.add(
          "The stop of %s has waited over an hour for tasks, which `allot queue --host HOST` lists. To end them, ask again with --task-wait."
              .formatted(names(busy)));
    }
    List<Member> halting = longAt(Stage.GRANTED, LONG_HELD_MS);
    List<Member> handing = longAt(Stage.GRANTED, LONG_HANDOVER_MS);
    if (!halting.isEmpty() && LeaveRules.halting(view)) {
      reasons.add(
          "The pool cannot work without %s, so it starts no task, and that peer exits once all running tasks have ended. To have it go sooner, ask for its stop or restart again with --task-wait 0s."
              .formatted(names(halting)));
    } else if (!handing.isEmpty()) {
      reasons.add(
          "The stop of %s has waited over 10 minutes for its shards to be copied to other peers."
              .formatted(names(handing)));
    }
    List<Member> held = longAt(Stage.READY, LONG_HELD_MS);
    if (!held.isEmpty()) {
      Optional<String> objection =
          poolIsStopping()
              ? StopGrants.objectionToPoolStop(view)
              : new StopSafety(view, wallMs).objectionTo(held.getFirst());
      objection.ifPresent(
          why -> reasons.add("The stop of %s waits, as %s.".formatted(names(held), why)));
    }
    return reasons;
  }

  private List<Member> longAt(Stage stage, long leastMs) {
    return view.members().stream()
        .filter(peer -> peer.plannedStop().stage() == stage)
        .filter(peer -> wallMs - peer.plannedStop().sinceMs() >= leastMs)
        .toList();
  }

  private boolean keepsFailing(Member peer) {
    return peer.plannedStop().failing()
        && wallMs - peer.plannedStop().sinceMs() >= FAILING_OVERDUE_MS;
  }

  private boolean overdue(Member away) {
    return wallMs - away.sinceMs()
        >= (away.plannedStop().is(Kind.RESTART) ? RESTART_OVERDUE_MS : STOP_OVERDUE_MS);
  }

  private static Stops.Stop describe(Member peer, String stage, long sinceMs, boolean overdue) {
    return new Stops.Stop(
        peer.id().toString(),
        Member.diskName(peer.disk()),
        peer.host(),
        peer.address().toString(),
        stage,
        peer.plannedStop().is(Kind.RESTART),
        sinceMs,
        overdue);
  }

  static String names(List<Member> peers) {
    String named =
        peers.stream().limit(MOST_NAMED).map(Member::name).collect(Collectors.joining(", "));
    return peers.size() > MOST_NAMED
        ? named + " and " + (peers.size() - MOST_NAMED) + " more"
        : named;
  }
}
