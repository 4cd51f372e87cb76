package dev.allot.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Mutation;
import dev.allot.env.PeerId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A pool that runs only replication, under the eye of one {@link ShardHistory} for each shard. */
final class ReplicationRig implements Observer {
  private final World world;
  private final Views views;
  private final SplittableRandom random;
  private final Bug bug;
  private final int zones;
  private final List<ShardHistory> histories;
  private final Map<Machine, RigHost> hosts = new LinkedHashMap<>();
  private final Map<Machine, Long> disks = new HashMap<>();
  private final Map<Integer, Long> openedTerms = new HashMap<>();
  private final List<Record> facts = new ArrayList<>();
  private final List<String> logLines = new ArrayList<>();

  ReplicationRig(long seed, int machines, int shards, Bug bug) {
    this(seed, machines, shards, bug, 0);
  }

  ReplicationRig(long seed, int machines, int shards, Bug bug, int zones) {
    this(seed, machines, shards, bug, zones, 6);
  }

  ReplicationRig(long seed, int machines, int shards, Bug bug, int zones, int level) {
    this.zones = zones;
    this.world = new World(seed);
    this.views = new Views(world, level);
    this.random = world.forkRandom();
    this.bug = bug;
    this.histories = IntStream.range(0, shards).mapToObj(ShardHistory::new).toList();
    world.watch(this);
    for (int count = 0; count < machines; count++) {
      start(world.addMachine());
    }
    views.found(shards);
  }

  /** A pool whose logs are all open. */
  static ReplicationRig founded(int machines, int shards) {
    ReplicationRig rig = new ReplicationRig(1, machines, shards, Bug.NONE);
    rig.awaitHealthy(1000);
    return rig;
  }

  String zoneOf(Machine machine) {
    return zones == 0 ? "" : "zone" + machine.index() % zones;
  }

  World world() {
    return world;
  }

  Views views() {
    return views;
  }

  SplittableRandom random() {
    return random;
  }

  Bug bug() {
    return bug;
  }

  ShardHistory history(int shard) {
    return histories.get(shard);
  }

  ReplicaSet set(int shard) {
    return views.current().shards().set(shard);
  }

  /** The machines of a shard's present set, owner first. */
  List<Machine> machinesOf(int shard) {
    return set(shard).seats().stream()
        .map(seat -> requireNonNull(world.machineAt(seat.address())))
        .toList();
  }

  /** The latest incarnation on the machine, alive or not. */
  RigHost host(Machine machine) {
    return requireNonNull(hosts.get(machine));
  }

  List<String> logLines() {
    return logLines;
  }

  <F extends ShardFact> List<F> facts(Class<F> type) {
    return facts.stream().filter(type::isInstance).map(type::cast).toList();
  }

  void start(Machine machine) {
    long disk = disks.computeIfAbsent(machine, _ -> random.nextLong());
    boolean newDisk = !views.hasListed(disk);
    RigHost host =
        machine.start(environment -> new RigHost(this, machine, disk, newDisk, environment));
    hosts.put(machine, host);
    views.admit(host);
  }

  /** Crashes the machine, and has the view suspect it at once. */
  void kill(Machine machine) {
    machine.crash();
    views.mark(host(machine).id(), Member.State.SUSPECT);
  }

  void wipe(Machine machine) {
    machine.disk().wipe();
    loseDiskId(machine);
  }

  void loseDiskId(Machine machine) {
    disks.remove(machine);
  }

  /** Runs the action on every open log, also on those of owners that have been replaced. */
  void onLogs(int shard, Consumer<Writer> action) {
    for (RigHost host : hosts.values()) {
      if (host.writer(shard) != null && !host.machine().paused()) {
        // A busy host gets to it later, and may have closed the log by then.
        host.run(() -> Optional.ofNullable(host.writer(shard)).ifPresent(action));
      }
    }
  }

  /** Keeps one batch a period going to every writable log, until the condition fails. */
  void load(long periodMicros, int valueBytes, BooleanSupplier condition) {
    if (!condition.getAsBoolean()) {
      return;
    }
    for (ShardHistory history : histories) {
      onLogs(
          history.shard(),
          writer -> {
            if (writer.writable()) {
              writer.writeAtRandom(valueBytes, () -> {});
            }
          });
    }
    world.afterMicros(periodMicros, () -> load(periodMicros, valueBytes, condition));
  }

  void loadForMs(long durationMs) {
    long endMs = world.nowMs() + durationMs;
    load(1000, 20, () -> world.nowMs() < endMs);
    world.runForMs(durationMs);
  }

  void addBacklog(int shard, int rows) {
    byte[] value = new byte[200];
    for (int first = 0; first < rows; first += 1000) {
      int from = first;
      onLogs(shard, writer -> writer.writeBacklog(from, 1000, value));
      world.runForMs(2);
    }
    world.runForMs(20);
  }

  /** Whether the log of the view's present term is open and takes work. */
  boolean open(int shard) {
    Writer writer = host(machinesOf(shard).getFirst()).writer(shard);
    return openedTerm(shard) == set(shard).term() && writer != null && writer.writable();
  }

  long openedTerm(int shard) {
    return openedTerms.getOrDefault(shard, 0L);
  }

  boolean allWhole() {
    return views.current().shards().sets().stream().allMatch(ReplicaSet::whole);
  }

  /** Runs until every shard is open and whole, and the planner has come to rest. */
  boolean becomesHealthy(long withinMs) {
    long endMs = world.nowMs() + withinMs;
    while (world.nowMs() < endMs) {
      long epoch = views.current().epoch();
      world.runForMs(100);
      if (epoch == views.current().epoch()
          && allWhole()
          && histories.stream().allMatch(history -> open(history.shard()))) {
        return true;
      }
    }
    return false;
  }

  void awaitHealthy(long withinMs) {
    assertThat(becomesHealthy(withinMs)).as(() -> "health of " + views.current()).isTrue();
  }

  @Override
  public void crashed(Machine machine) {
    host(machine).died();
  }

  @Override
  public void log(Machine machine, String event) {
    logLines.add(event);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFact.LogOpened opened) {
      openedTerms.merge(opened.shard(), opened.term(), Math::max);
    }
    if (!(fact instanceof ShardFact.Committed)) {
      facts.add(fact);
    }
  }

  @Override
  public void durable(Machine machine, List<Mutation> write) {
    for (Mutation mutation : write) {
      byte[] value = mutation.value();
      boolean head = mutation.key().length == 3 && mutation.key()[2] == Writer.HEAD[0];
      if (head && value != null) {
        ByteBuffer stamp = ByteBuffer.wrap(value);
        history(stamp.getInt(4)).batch(stamp.getInt(0)).durableOn(machine.index());
      }
    }
  }

  static int rowsOn(Machine machine) {
    return machine.disk().scan(new byte[0], new byte[] {-1}).size();
  }
}
