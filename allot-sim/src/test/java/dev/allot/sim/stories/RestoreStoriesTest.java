package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every folder is put back from a backup, while clients still hold later ids and cursors. */
class RestoreStoriesTest {
  private static final TaskRequest WAITING = sleep("a", 10, 0, 1, "gpu");

  private final Stage stage = new Stage(4, Map.of("a", lane(1)), peers(5, 8));
  private Map<Machine, Disk.Snapshot> backup = Map.of();

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void theIdsOfLostTasksNameNoOthers(int tasksBefore) {
    if (tasksBefore > 0) {
      stage.submit(tasksBefore, WAITING);
    }
    backUp();
    List<String> lost = stage.submit(40, WAITING);

    restore();
    stage.submit(40, WAITING);

    lost.forEach(id -> assertFails(() -> stage.task(id), ApiError.Code.NOT_FOUND));
  }

  private void backUp() {
    stage.world.machines().forEach(Machine::crash);
    backup = Maps.toMap(stage.world.machines(), machine -> machine.disk().snapshot());
    startAll();
  }

  private void restore() {
    stage.world.machines().forEach(Machine::crash);
    backup.forEach((machine, disk) -> machine.disk().restore(disk));
    startAll();
  }

  private void startAll() {
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);
  }
}
