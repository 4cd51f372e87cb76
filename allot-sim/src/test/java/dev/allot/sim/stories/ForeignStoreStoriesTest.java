package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Task;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine of another pool has lost its membership, but still has that pool's shards. */
class ForeignStoreStoriesTest {
  /** Stores of data formats before 4 do not name their pool. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsRowsReplaceNothingAndAreKept(boolean namesItsPool) {
    DiskImage foreign = storeOfAnOlderPool(namesItsPool);
    Stage stage = new Stage(2, paused("mine", 1), peers(3, 2));
    List<String> ids = stage.submit(40, sleep("mine", 10));

    SimulatedHost newcomer = stage.pool.add(peers(1, 2));
    foreign.writeTo(newcomer.machine(), stage.world);
    stage.pool.start(newcomer);
    stage.world.runForMs(30_000);
    for (SimulatedHost host : stage.pool.hosts().reversed()) {
      host.machine().crash();
      stage.pool.start(host);
      stage.world.runForMs(30_000);
    }

    assertThat(ids)
        .map(stage::task)
        .allMatch(task -> task.lane().equals("mine") && task.state() == Task.State.WAITING)
        .allMatch(task -> task.key().startsWith("k"));
    assertThat(stage.call(newcomer, PoolApi::status).waitingFor())
        .anyMatch(sentence -> sentence.contains("another pool"));
    foreign
        .rows()
        .forEach(
            (key, value) ->
                assertThat(newcomer.machine().disk().getSynced(HexFormat.of().parseHex(key)))
                    .isEqualTo(value));
  }

  @ParameterizedTest
  @ValueSource(strings = {"membership", "view"})
  void aStoreThatNamesNoPoolIsNotForeignForOneDamagedFile(String damaged) throws Exception {
    FormatSample sample = FormatSample.of(3);
    sample.disks().getLast().files().put(damaged, new byte[] {-1});

    Stage stage = new Stage(FormatSample.PEERS, sample.disks());
    stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
    forgetTheFormerDisk(stage);

    assertThat(stage.waitingFor(stage.pool.hosts().getLast())).isEmpty();
    assertThat(sample.finished()).allMatch(task -> task.equals(stage.task(task.id())));
  }

  /** Only a voter has both files, and nothing else can say whose such a store is. */
  @Test
  void withoutEitherItCountsAsOneLostDiskAndSaysWhatToDo() throws Exception {
    FormatSample sample = FormatSample.of(3);
    sample.disks().getLast().files().remove("view");
    sample.disks().getLast().files().put("membership", new byte[] {-1});
    Stage stage = new Stage(FormatSample.PEERS, sample.disks());
    stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
    forgetTheFormerDisk(stage);
    SimulatedHost host = stage.pool.hosts().getLast();
    assertThat(stage.waitingFor(host)).contains("move `store` out of its data folder");

    host.machine().crash();
    host.machine().disk().wipe();
    stage.pool.start(host);
    stage.world.runForMs(30_000);

    assertThat(stage.waitingFor(host)).isEmpty();
    assertThat(sample.finished()).allMatch(task -> task.equals(stage.task(task.id())));
  }

  /** Its seats have no node id, so the folder's new id does not stand for it unasked. */
  private static void forgetTheFormerDisk(Stage stage) {
    stage.world.runForMs(20_000);
    String disk = stage.call(PoolApi::peers).gone().getFirst().disk();
    stage.<Boolean>call((api, reply) -> api.forget(disk, reply));
    stage.world.runForMs(10_000);
    Disasters.resume(stage);
    stage.world.runForMs(2_000);
  }

  private static DiskImage storeOfAnOlderPool(boolean withItsName) {
    // Another seed gives the pool another id.
    Stage old = new Stage(new World(2), 2, paused("old", 1), _ -> {}, peers(3, 1));
    for (int weight = 2; weight < 40; weight++) {
      old.forceLanes(paused("old", weight));
    }
    for (SimulatedHost host : old.pool.hosts()) {
      host.machine().crash();
      old.pool.start(host);
      old.world.runForMs(20_000);
    }
    old.submit(List.of(sleep("old", 10).withKey("foreign")));
    old.world.runForMs(1_000);
    Machine machine = old.pool.host(1).machine();
    byte[] end = withItsName ? new byte[] {-1, -1, -1} : new byte[] {-1};
    DiskImage image = new DiskImage(new TreeMap<>(), new TreeMap<>());
    machine
        .disk()
        .scan(new byte[] {0}, end)
        .forEach(row -> image.rows().put(HexFormat.of().formatHex(row.key()), row.value()));
    return image;
  }

  private static Map<String, Lanes.Node> paused(String lane, int weight) {
    return Map.of(lane, new Lanes.Node(weight, null, true, null, null));
  }
}
