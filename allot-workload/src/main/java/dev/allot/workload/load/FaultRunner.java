package dev.allot.workload.load;

import static java.util.Objects.requireNonNullElse;

import dev.allot.workload.driver.Machines;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.load.FaultPlan.Blow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Carries out a fault plan. */
final class FaultRunner {
  private record Step(long atMicros, Runnable act) {}

  private final Client client;
  private final SplittableRandom random;
  private final PeerStates peers;
  private final Reweights reweights;
  private final Deque<Step> steps = new ArrayDeque<>();

  /** The splits, delays, clock moves and reweights in force, oldest first. */
  private final List<Blow> inForce = new ArrayList<>();

  private long lastActAt = Long.MIN_VALUE;

  FaultRunner(Client client, SplittableRandom random) {
    this.client = client;
    this.random = random;
    this.peers = new PeerStates(client);
    this.reweights = new Reweights(client);
  }

  void start() {
    FaultPlan plan = new FaultPlan(client.workload(), random, aims());
    client.history().notes().addAll(plan.shortfalls());
    List<Step> all = new ArrayList<>();
    for (int number = 0; number < plan.blows().size(); number++) {
      Blow blow = plan.blows().get(number);
      int copy = number;
      if (blow.fault().ageS() != null) {
        long copyAt = blow.span().fromMicros() - Workload.micros(blow.fault().ageS());
        all.add(new Step(Math.max(0, copyAt), () -> client.machines().copyDisk(blow.peer(), copy)));
      }
      all.add(new Step(blow.span().fromMicros(), () -> strike(blow, copy)));
      if (blow.span().toMicros() != TaskLog.NEVER) {
        all.add(new Step(blow.span().toMicros(), () -> undo(blow)));
      }
    }
    all.sort(Comparator.comparingLong(Step::atMicros));
    steps.addAll(all);
    takeDueSteps();
  }

  private List<Integer> aims() {
    Workload workload = client.workload();
    List<String> watched =
        workload.streams().stream().filter(TaskStream::watchWait).map(TaskStream::lane).toList();
    return workload.faults().stream().anyMatch(Fault::aimed)
        ? client.machines().peersWithDuties(watched)
        : List.of();
  }

  /** Every fault has struck, and has been undone if it ever will be. */
  boolean over() {
    return steps.isEmpty();
  }

  boolean anyLeaving() {
    return peers.anyLeaving();
  }

  long lastActAt() {
    return lastActAt;
  }

  private void takeDueSteps() {
    while (!steps.isEmpty() && steps.getFirst().atMicros() <= client.clock().now()) {
      lastActAt = client.clock().now();
      steps.removeFirst().act().run();
    }
    if (!steps.isEmpty()) {
      client.clock().at(steps.getFirst().atMicros(), this::takeDueSteps);
    }
  }

  private void strike(Blow blow, int copy) {
    int peer = blow.peer();
    switch (blow.fault().kind()) {
      case KILL -> peers.inTurn(peer, () -> peers.kill(peer));
      case WIPE -> killAnd(peer, () -> client.machines().wipeDisk(peer));
      case ROLLBACK -> killAnd(peer, () -> client.machines().restoreDisk(peer, copy));
      case PAUSE -> peers.inTurn(peer, () -> peers.pause(peer));
      case LEAVE -> peers.inTurn(peer, () -> peers.leave(peer));
      case JOIN -> peers.start(peer);
      case SPLIT, GOSSIP_LAG, SLOW_DISK, SLOW_NETWORK, CLOCK, REWEIGHT -> {
        inForce.add(blow);
        enforce(blow);
      }
    }
    record(blow.fault().kind(), peer, blow.span().toMicros());
  }

  private void undo(Blow blow) {
    int peer = blow.peer();
    switch (blow.fault().kind()) {
      case KILL, WIPE, ROLLBACK, LEAVE -> peers.inTurn(peer, () -> peers.start(peer));
      case PAUSE -> peers.inTurn(peer, () -> peers.resume(peer));
      case JOIN -> {
        peers.inTurn(peer, () -> peers.leave(peer));
        record(Fault.Kind.LEAVE, peer, TaskLog.NEVER);
      }
      case SPLIT, GOSSIP_LAG, SLOW_DISK, SLOW_NETWORK, CLOCK, REWEIGHT -> {
        inForce.remove(blow);
        enforce(blow);
      }
    }
  }

  private void killAnd(int peer, Runnable changeDisk) {
    peers.inTurn(
        peer,
        () -> {
          peers.kill(peer);
          changeDisk.run();
        });
  }

  private void record(Fault.Kind kind, int peer, long toMicros) {
    String address = peer == FaultPlan.WHOLE_POOL ? "" : client.driver().address(peer);
    Span span = new Span(client.clock().now(), toMicros);
    client.history().strikes().add(new History.Strike(kind, address, span));
  }

  /** Brings the world in line with all the faults of the changed one's kind, which may overlap. */
  private void enforce(Blow changed) {
    Fault.Kind kind = changed.fault().kind();
    List<Blow> alike = inForce.stream().filter(blow -> blow.fault().kind() == kind).toList();
    switch (kind) {
      case SPLIT -> split(alike);
      case GOSSIP_LAG -> client.machines().setGossipLag(sumMs(alike, changed.peer()));
      case SLOW_DISK ->
          client.machines().setDiskDelay(changed.peer(), sumMs(alike, changed.peer()));
      case SLOW_NETWORK -> {
        double loss = loss(alike, changed.peer());
        client.machines().setNetworkDelay(changed.peer(), sumMs(alike, changed.peer()), loss);
        client.paths().setLoss(changed.peer(), loss);
      }
      case CLOCK -> client.machines().setClockOffset(changed.peer(), sumMs(alike, changed.peer()));
      default -> reweights.enforce(alike.stream().map(Blow::fault).toList());
    }
  }

  private static long sumMs(List<Blow> blows, int peer) {
    return blows.stream()
        .filter(blow -> blow.peer() == peer)
        .mapToLong(blow -> requireNonNullElse(blow.fault().ms(), 0L))
        .sum();
  }

  private static double loss(List<Blow> blows, int peer) {
    return blows.stream()
        .filter(blow -> blow.peer() == peer)
        .mapToDouble(blow -> requireNonNullElse(blow.fault().loss(), 0.0))
        .reduce(0, (one, other) -> one + other - one * other);
  }

  private void split(List<Blow> cutOff) {
    Map<Integer, List<Blow>> sides =
        cutOff.stream()
            .collect(Collectors.groupingBy(Blow::draw, TreeMap::new, Collectors.toList()));
    List<Machines.Split> splits = sides.values().stream().map(FaultRunner::splitOf).toList();
    client.machines().setSplits(splits);
    client.targets().setCutOff(splits);
  }

  private static Machines.Split splitOf(List<Blow> side) {
    List<Integer> members = side.stream().map(Blow::peer).toList();
    return new Machines.Split(members, side.getFirst().fault().oneWay());
  }
}
