package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30})
  void aCursorFromAfterTheBackupIsRefusedAndAnEarlierOneGoesOn(int roundsSince) {
    finish(3);
    String early = page(null).next();
    backUp();
    finish(5);
    String late = page(early).next();

    restore();
    List<String> since = finish(roundsSince);

    assertFails(() -> page(late), ApiError.Code.CURSOR_EXPIRED);
    assertThat(page(early).tasks()).map(Task::id).containsExactlyInAnyOrderElementsOf(since);
  }

  private List<String> finish(int rounds) {
    List<String> ids = new ArrayList<>();
    for (int round = 0; round < rounds; round++) {
      ids.addAll(stage.submit(8, sleep("a", 10)));
      stage.world.runForMs(500);
    }
    return ids;
  }

  private ResultPage page(@Nullable String after) {
    return stage.call((api, reply) -> api.results(null, null, after, 0, reply));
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
