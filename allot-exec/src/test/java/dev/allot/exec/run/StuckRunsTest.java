package dev.allot.exec.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.limit.Cgroup;
import dev.allot.log.Log;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StuckRunsTest extends RunnerCase {
  /** To the next process, one that still runs is like one that has outlasted SIGKILL. */
  @Test
  void thePeersNextProcessKeepsAGpuTakenWhileItsProcessIsThere() throws Exception {
    assumeCgroup(Cgroup.UNIFIED);
    String seconds = TestRunner.uniqueSeconds();
    TaskRequest request =
        TestRunner.shell("a", "sleep " + seconds).toBuilder()
            .env(Map.of("ALLOT_DEVICES_GPU", "3"))
            .build();
    TestRunner.Started task = peer.start(request);
    TestRunner.await(() -> !TestRunner.sleepers(seconds).isEmpty());
    Path notes = folder.resolve("pool/peer/data/tasks/stuck");
    var next = new StuckRuns(notes, new Log(_ -> {}));

    next.inherit(Set.of());
    assertThat(next.all()).map(Runner.Stuck::devices).containsExactly(Map.of("gpu", List.of("3")));

    task.run().kill();
    task.exit().join();
    assertThat(notes).isEmptyDirectory();
    TestRunner.await(() -> TestRunner.sleepers(seconds).isEmpty());
    next.review();
    assertThat(next.all()).isEmpty();
  }
}
