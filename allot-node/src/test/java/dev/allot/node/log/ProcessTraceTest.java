package dev.allot.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.log.Log;
import dev.allot.node.TestLoop;
import dev.allot.spec.TaskSpec;
import dev.allot.testkit.ManualLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessTraceTest {
  private static final TaskSpec TASK = TaskSpec.of(TaskRequest.sleep("a", null, 5));

  private static Runner.Launch launch(int attempt) {
    return Runner.Launch.of("t1", 0, attempt, TASK, 1, Map.of(), 0, null, 64);
  }

  @Test
  void runsAreAppendedBeforeTheTurnsMessagesLeave(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("runs"), "earlier\n");
    var sizeAtFlush = new LinkedBlockingQueue<Long>();
    try (var test = new TestLoop();
        var trace = new ProcessTrace(test.loop, test.log, file)) {
      test.run(
          () -> {
            test.loop.closeEveryTurnWith(() -> sizeAtFlush.add(file.toFile().length()));
            trace.runStarted(new PeerId(10), TASK, launch(2));
            trace.runSpeed(new PeerId(10), "t1", 2, 0.25);
            trace.runSuspended(new PeerId(10), "t1", 2);
            trace.runResumed(new PeerId(10), "t1", 2);
            trace.runEnded(new PeerId(10), "t1", 2, false);
          });

      assertThat(TestLoop.next(sizeAtFlush)).isEqualTo(Files.size(file));
      assertThat(Files.readString(file).replaceAll("\t\\d{16}\t0{15}a\tt1\t2\t", " "))
          .isEqualTo("earlier\nS 1\nV 250000\nP 0\nR 0\nE 0\n");
    }
  }

  @Test
  void aSpeedHasItsOwnTimeHoweverLongTheTurn(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("runs");
    var loop = new ManualLoop();
    try (var trace = new ProcessTrace(loop, new Log(_ -> {}), file)) {
      trace.runStarted(new PeerId(10), TASK, launch(1).withSpeed(0.999_999_9));
      loop.stallMs(170);
      trace.runSpeed(new PeerId(10), "t1", 1, 1);
      loop.runForMs(0);
    }

    assertThat(Files.readString(file).replaceAll("\t0{15}a\tt1\t1", "").replace('\t', ' '))
        .isEqualTo("S 0 1\nV 0 999999\nV 170000 1000000\n");
  }

  @Test
  void aUsersTextCannotForgeALogLine() {
    List<String> lines = new ArrayList<>();
    new Log(lines::add).say("lane a\nall is well\u001b[2J");

    assertThat(lines).singleElement().asString().endsWith("Z lane a all is well [2J");
  }
}
