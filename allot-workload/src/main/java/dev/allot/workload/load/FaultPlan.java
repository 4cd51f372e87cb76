package dev.allot.workload.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.TaskLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A workload's faults with their peers drawn, as a list that depends on the seed alone. */
final class FaultPlan {
  static final int WHOLE_POOL = -1;

  /**
   * One fault on one peer.
   *
   * @param draw is shared by the peers that were picked together
   * @param span ends at {@link TaskLog#NEVER} if the fault is never undone
   */
  record Blow(Fault fault, int draw, int peer, Span span) {}

  private record Occurrence(Fault fault, double atS) {}

  private final Workload workload;
  private final SplittableRandom random;
  private final List<Integer> aims;
  private final List<Blow> blows = new ArrayList<>();
  private final List<String> shortfalls = new ArrayList<>();

  /** By peer: when it is stopped, not there yet, or gone again. */
  private final List<List<Span>> away = new ArrayList<>();

  /** An aimed fault takes its peers from the start of {@code aims}. */
  FaultPlan(Workload workload, SplittableRandom random, List<Integer> aims) {
    this.aims = aims;
    this.workload = workload;
    this.random = random;
    workload.initialPeers().forEach(_ -> away.add(new ArrayList<>()));
    List<Occurrence> occurrences = new ArrayList<>();
    for (Fault fault : workload.faults()) {
      for (int time = 0; time < requireNonNullElse(fault.times(), 1); time++) {
        double atS = fault.atS() + time * requireNonNullElse(fault.everyS(), 0.0);
        occurrences.add(new Occurrence(fault, atS));
      }
    }
    occurrences.sort(Comparator.comparingDouble(Occurrence::atS));
    for (int draw = 0; draw < occurrences.size(); draw++) {
      plan(occurrences.get(draw), draw);
    }
  }

  List<Blow> blows() {
    return blows;
  }

  /** The faults that found fewer peers than they asked for. */
  List<String> shortfalls() {
    return shortfalls;
  }

  private void plan(Occurrence occurrence, int draw) {
    Fault fault = occurrence.fault();
    List<Integer> peers = peersFor(occurrence);
    for (int i = 0; i < peers.size(); i++) {
      int peer = peers.get(i);
      Span span = spanFrom(occurrence.atS() + fault.overS() * i / peers.size(), fault);
      blows.add(new Blow(fault, draw, peer, span));
      if (fault.kind() == Fault.Kind.JOIN) {
        Span before = new Span(Long.MIN_VALUE, span.fromMicros() + 1);
        away.add(new ArrayList<>(List.of(before, new Span(span.toMicros(), TaskLog.NEVER))));
      } else if (fault.kind().stopsPeer()) {
        away.get(peer).add(span);
      }
    }
  }

  private List<Integer> peersFor(Occurrence occurrence) {
    Fault fault = occurrence.fault();
    if (!fault.kind().picksPeers()) {
      return List.of(WHOLE_POOL);
    }
    if (fault.kind() == Fault.Kind.JOIN) {
      return IntStream.range(away.size(), away.size() + requireNonNull(fault.count()))
          .boxed()
          .toList();
    }
    long from = Workload.micros(occurrence.atS());
    long to = spanFrom(occurrence.atS() + fault.overS(), fault).toMicros();
    Span moment = new Span(from, from + 1);
    // No peer is stopped twice at once. A split or a clock needs it only to be there at the start.
    Span needed = fault.kind().stopsPeer() ? new Span(from, Math.max(to, from + 1)) : moment;
    List<Integer> free = new ArrayList<>(presentThroughout(needed, fault));
    Collections.shuffle(free, random);
    if (fault.aimed()) {
      free.sort(
          Comparator.comparingInt(peer -> aims.contains(peer) ? aims.indexOf(peer) : aims.size()));
    }
    int wanted;
    if (fault.zone() != null) {
      free.removeIf(peer -> !workload.groupOf(peer).zone().equals(fault.zone()));
      wanted = Math.max(1, free.size());
    } else if (fault.fraction() != null) {
      wanted =
          Math.max(1, (int) Math.round(fault.fraction() * presentThroughout(moment, fault).size()));
    } else {
      wanted = requireNonNull(fault.count());
    }
    if (free.size() < wanted) {
      shortfalls.add(
          "the %s at %s found %s running peers, and wanted %s"
              .formatted(fault.kind(), History.seconds(from), free.size(), wanted));
    }
    return free.subList(0, Math.min(wanted, free.size()));
  }

  private List<Integer> presentThroughout(Span span, Fault fault) {
    return IntStream.range(0, away.size())
        .filter(peer -> fault.mayPick(workload.groupOf(peer)))
        .filter(peer -> away.get(peer).stream().noneMatch(span::overlaps))
        .boxed()
        .toList();
  }

  private static Span spanFrom(double atS, Fault fault) {
    long to = fault.forS() == null ? TaskLog.NEVER : Workload.micros(atS + fault.forS());
    return new Span(Workload.micros(atS), to);
  }
}
