package dev.allot.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.node.TestLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessTraceTest {
  @Test
  void runsAreAppendedBeforeTheTurnsMessagesLeave(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("runs"), "earlier\n");
    var sizeAtFlush = new LinkedBlockingQueue<Long>();
    try (var test = new TestLoop();
        var trace = new ProcessTrace(test.loop, test.log, file)) {
      test.run(
          () -> {
            test.loop.closeEveryTurnWith(() -> sizeAtFlush.add(file.toFile().length()));
            trace.runStarted(new PeerId(10), "t1", 2, TaskRequest.sleep("a", null, 5));
            trace.runEnded(new PeerId(10), "t1", 2, false);
          });

      assertThat(TestLoop.next(sizeAtFlush)).isEqualTo(Files.size(file));
      assertThat(Files.readString(file))
          .matches("earlier\nS\t\\d{16}\t0{15}a\tt1\t2\t1\nE\t\\d{16}\t0{15}a\tt1\t2\t0\n");
    }
  }

  @Test
  void aUsersTextCannotForgeALogLine() {
    List<String> lines = new ArrayList<>();
    new Log(lines::add).say("lane a\nall is well\u001b[2J");

    assertThat(lines).singleElement().asString().endsWith("Z lane a all is well [2J");
  }
}
