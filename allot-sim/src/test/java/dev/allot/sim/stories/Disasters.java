package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Pause;
import dev.allot.api.Resume;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import dev.allot.view.ShardRestore;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ways in which a shard goes back in time, with the operator's steps. */
final class Disasters {
  enum Kind {
    REFILL,
    OLD_COPY,
    EMPTY
  }

  private Disasters() {}

  /** Gives what takes the shard back to this moment, or to nothing. */
  static Runnable prepare(Stage stage, Kind kind, int shard) {
    stage.attemptsRepeat = true;
    // The last replica may lag.
    stage.world.runForMs(500);
    return switch (kind) {
      case REFILL -> {
        SimulatedBackup backup = SimulatedBackup.take(stage, _ -> {});
        yield () -> {
          List<Integer> lost = destroy(stage, shard);
          String id = backup.refill(stage, lost);
          lost.forEach(each -> backup.send(stage, id, each, () -> {}));
          SimulatedBackup.finish(stage, id);
        };
      }
      case OLD_COPY -> {
        SimulatedHost kept = stage.replicas(shard).getLast();
        Disk.Snapshot copy = kept.machine().disk().snapshot();
        yield () ->
            wipe(stage, stage.replicas(shard), () -> kept.machine().disk().restore(copy))
                .forEach(each -> force(stage, each));
      }
      case EMPTY -> () -> destroy(stage, shard).forEach(each -> force(stage, each));
    };
  }

  /** Every shard then waits to be forced, though none has lost anything. */
  static void tearAllLogs(Stage stage) {
    stage.world.machines().forEach(Machine::crash);
    stage.world.machines().forEach(machine -> machine.disk().tearLog(machine.disk().snapshot()));
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(40_000);
  }

  /** It resumes at once, so that tasks race with the shard's repairs. */
  static void force(Stage stage, int shard) {
    long term = stage.view().shards().set(shard).term();
    stage.<String>call((api, reply) -> api.forceRecovery(shard, true, reply));
    assertThat(stage.view().shards().set(shard).term()).isGreaterThan(term);
    if (stage.view().poolConfig().restores().stream().noneMatch(ShardRestore::pending)) {
      resume(stage);
    }
  }

  static void resume(Stage stage) {
    resume(stage, null, null);
  }

  static void resume(Stage stage, @Nullable Long firstJobId, @Nullable Integer minFence) {
    Resume wanted =
        new Resume(SimulatedBackup.insist(stage, PoolApi::pause).id(), firstJobId, minFence);
    stage.pauses.resumed();
    SimulatedBackup.<Pause>insist(stage, (api, reply) -> api.resume(wanted, reply));
  }

  static List<Integer> destroy(Stage stage, int shard) {
    List<SimulatedHost> hosts = stage.replicas(shard);
    List<Integer> destroyed =
        IntStream.range(0, stage.view().shards().count())
            .filter(each -> hosts.containsAll(stage.replicas(each)))
            .boxed()
            .toList();
    List<Integer> waiting = wipe(stage, hosts);
    assertThat(waiting).containsAll(destroyed);
    waiting.stream().filter(each -> !destroyed.contains(each)).forEach(each -> force(stage, each));
    return destroyed;
  }

  /** Gives the shards that then wait for an operator. */
  static List<Integer> wipe(Stage stage, List<SimulatedHost> hosts) {
    return wipe(stage, hosts, () -> {});
  }

  static List<Integer> wipe(Stage stage, List<SimulatedHost> hosts, Runnable whileDown) {
    hosts.forEach(host -> host.machine().crash());
    hosts.forEach(host -> host.machine().disk().wipe());
    whileDown.run();
    List<SimulatedHost> others =
        stage.pool.hosts().stream().filter(host -> !hosts.contains(host)).toList();
    hosts.forEach(host -> stage.pool.start(host, others));
    stage.world.runForMs(40_000);
    return IntStream.range(0, stage.view().shards().count())
        .filter(shard -> stage.view().shards().set(shard).waiting() != null)
        .boxed()
        .toList();
  }
}
