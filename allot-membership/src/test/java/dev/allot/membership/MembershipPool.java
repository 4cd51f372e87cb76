package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.codec.Codec;
import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member.State;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Hosts in a simulated world, with the verbs that the tests are written in. */
final class MembershipPool {
  static final AuditStamp OPERATOR = new AuditStamp(Sender.OPERATOR, 0, 0);
  static final Lanes LANES = new Lanes(Map.of("a", Lanes.Node.of(1)));
  static final Codec CODEC = new Codec(List.of(MembershipMessage.class));

  final World world;
  final Agreement agreement = new Agreement();
  private final SplittableRandom random;
  private final Map<Machine, MembershipHost> hosts = new LinkedHashMap<>();
  private final Set<Machine> abandoned = new HashSet<>();
  private final Set<Machine> workers = new HashSet<>();
  private final Map<Machine, NodeId> nodes = new HashMap<>();
  private final List<Address> seeds;
  private IntFunction<String> zones = _ -> "";

  /** Machines with no process yet. The first three are the seeds. */
  MembershipPool(long seed, int size) {
    world = new World(seed);
    random = world.forkRandom();
    world.watch(agreement);
    IntStream.range(0, size).forEach(_ -> world.addMachine());
    seeds = new ArrayList<>(machines().stream().limit(3).map(Machine::address).toList());
  }

  /** A founded pool that has been quiet for a while. */
  static MembershipPool running(long seed, int size) {
    return new MembershipPool(seed, size).startAndFound();
  }

  MembershipPool inZones(IntFunction<String> zoneOfMachine) {
    zones = zoneOfMachine;
    return this;
  }

  MembershipPool startAndFound() {
    machines().forEach(this::start);
    Answer<View> founded =
        call(
            machine(0),
            (keeper, reply) -> keeper.found(LANES, "hash", ShardTable.USUAL_COUNT, reply));
    assertThat(founded.error).isNull();
    settlesWithinMs(120_000);
    world.runForMs(5000);
    return this;
  }

  void start(Machine machine) {
    start(machine, seeds);
  }

  void start(Machine machine, List<Address> join) {
    Address address = machine.address();
    PeerConfig config =
        new PeerConfig(
            address,
            join,
            8,
            List.of(),
            zones.apply(machine.index()),
            address.host(),
            "",
            Map.of(),
            nodeOf(machine),
            workers.contains(machine));
    hosts.put(machine, machine.start(environment -> new MembershipHost(environment, config)));
  }

  /** Starts worker-only peers on new machines. */
  List<Machine> startWorkers(int count) {
    List<Machine> added = IntStream.range(0, count).mapToObj(_ -> world.addMachine()).toList();
    added.forEach(this::startAsWorker);
    return added;
  }

  void startAsWorker(Machine machine) {
    workers.add(machine);
    start(machine);
  }

  private NodeId nodeOf(Machine machine) {
    return nodes.getOrDefault(machine, new NodeId(machine.index()));
  }

  /** A new machine with that one's disk and node id, so that nothing there tells it from that. */
  Machine cloneOf(Machine original) {
    Machine clone = world.addMachine();
    clone.disk().restore(original.disk().snapshot());
    nodes.put(clone, nodeOf(original));
    return clone;
  }

  void startAllStopped() {
    machines().stream().filter(machine -> !machine.running()).forEach(this::start);
  }

  /**
   * Stops these peers, and puts their disks and node ids in new machines, which are left to start.
   * The old addresses refuse connections, or are silent. The seeds are known by names that follow
   * them, as in DNS.
   */
  List<Machine> move(List<Machine> movers, boolean silently) {
    List<Machine> homes = new ArrayList<>();
    for (Machine mover : movers) {
      mover.crash();
      if (silently) {
        mover.powerOff();
      }
      Machine home = cloneOf(mover);
      abandoned.add(mover);
      Collections.replaceAll(seeds, mover.address(), home.address());
      homes.add(home);
    }
    return homes;
  }

  /** Stops these peers, and puts each one's disk in the next one's machine. */
  List<Machine> swapAddresses(List<Machine> movers) {
    movers.forEach(Machine::crash);
    List<Disk.Snapshot> disks = movers.stream().map(mover -> mover.disk().snapshot()).toList();
    List<NodeId> ids = movers.stream().map(this::nodeOf).toList();
    List<Machine> homes = new ArrayList<>(movers);
    Collections.rotate(homes, -1);
    for (int i = 0; i < disks.size(); i++) {
      homes.get(i).disk().restore(disks.get(i));
      nodes.put(homes.get(i), ids.get(i));
    }
    return homes;
  }

  List<Machine> machines() {
    return world.machines().stream().filter(machine -> !abandoned.contains(machine)).toList();
  }

  Machine machine(int index) {
    return world.machines().get(index);
  }

  /** The machine of the voter at this place in the latest view. */
  Machine voter(int place) {
    return world.machineAt(latest().voters().get(place).address());
  }

  List<Machine> pick(int count) {
    List<Machine> shuffled = new ArrayList<>(machines());
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, count));
  }

  List<Machine> allBut(Collection<Machine> excluded) {
    Set<Machine> skip = new HashSet<>(excluded);
    return machines().stream().filter(machine -> !skip.contains(machine)).toList();
  }

  MembershipHost host(Machine machine) {
    return hosts.get(machine);
  }

  List<PeerId> ids(Collection<Machine> machines) {
    return machines.stream().map(machine -> host(machine).id()).toList();
  }

  AgreedView latest() {
    return agreement.latest();
  }

  <T> Answer<T> begin(Machine machine, BiConsumer<Membership, Reply<T>> call) {
    Answer<T> answer = new Answer<>();
    machine.run(() -> call.accept(host(machine).keeper(), answer));
    return answer;
  }

  <T> Answer<T> call(Machine machine, BiConsumer<Membership, Reply<T>> call) {
    Answer<T> answer = begin(machine, call);
    assertThat(world.runUntil(answer::arrived, 20_000)).as("a reply").isTrue();
    return answer;
  }

  /** Whether every one of these hosts holds a view that passes the test. */
  boolean allSee(Collection<Machine> machines, Predicate<View> test) {
    Set<View> views = new HashSet<>();
    machines.forEach(machine -> views.add(host(machine).view()));
    return !views.contains(null) && views.stream().allMatch(test);
  }

  /** Whether these machines, and no others, are members, all up and in touch on the latest view. */
  boolean settled(Collection<Machine> machines) {
    return latest() != null
        && latest().members().size() == machines.size()
        && latest().roster().suspects().isEmpty()
        && allSee(machines, view -> view.epoch() == latest().epoch())
        && machines.stream().allMatch(machine -> host(machine).keeper().inTouch());
  }

  long settlesWithinMs(long limitMs) {
    List<Machine> running = machines().stream().filter(Machine::running).toList();
    return withinMs(limitMs, () -> settled(running));
  }

  /** Runs until the condition holds, and returns how long that took. */
  long withinMs(long limitMs, BooleanSupplier condition) {
    long startMs = world.nowMs();
    while (!condition.getAsBoolean()) {
      long elapsedMs = world.nowMs() - startMs;
      if (elapsedMs >= limitMs) {
        throw new AssertionError("not within " + limitMs + " ms:\n" + describe());
      }
      world.runForMs(Math.min(limitMs - elapsedMs, 1 + elapsedMs / 50));
    }
    return world.nowMs() - startMs;
  }

  private String describe() {
    return latest()
        + "\n"
        + machines().stream()
            .filter(Machine::running)
            .sorted(Comparator.comparing(machine -> host(machine).keeper().waitingFor().isEmpty()))
            .limit(20)
            .map(this::describe)
            .collect(Collectors.joining("\n"));
  }

  private String describe(Machine machine) {
    MembershipHost host = host(machine);
    return "%s %s holds %s %s"
        .formatted(machine, host.id(), host.view(), host.keeper().waitingFor());
  }

  static boolean suspects(View view, Collection<PeerId> ids) {
    return ids.stream().map(view::member).allMatch(m -> m == null || m.state() == State.SUSPECT);
  }
}
