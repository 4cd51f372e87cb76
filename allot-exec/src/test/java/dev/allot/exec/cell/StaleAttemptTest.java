package dev.allot.exec.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.limit.Cgroup;
import dev.allot.spec.TaskSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An attempt that begins after a later one must not reach that one's file. */
class StaleAttemptTest extends RunnerCase {
  private Path out;
  private TaskRequest.Builder task;

  @BeforeEach
  void makeTask() throws IOException {
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    out = shared.resolve("out");
    task = TestRunner.shell("a", "echo $ALLOT_ATTEMPT").toBuilder().cwd(shared.toString());
    task.stdout("out");
  }

  @Test
  void itAppendsNothing() {
    task.append(true);
    run(2);
    run(1);

    assertThat(out).hasContent("2");
  }

  @Test
  void anEarlierAttemptThatRunsAlreadyAppendsNoMore() throws Exception {
    assumeCgroup(Cgroup.UNIFIED);
    String script =
        "if [ $ALLOT_ATTEMPT = 1 ]; then touch began; until [ -s out ]; do sleep 0.01; done; fi; echo $ALLOT_ATTEMPT";
    task.append(true).command(List.of("timeout", "20", "sh", "-c", script));
    try (var silent = new TestRunner(folder.resolve("pool/silent"), means())) {
      TestRunner.Started first = silent.start(launch(1));
      TestRunner.await(() -> Files.exists(out.resolveSibling("began")));
      silent.lapse();
      run(2);
      Thread.sleep(300);
      first.run().kill();
      first.exit().join();
    }

    assertThat(out).hasContent("2");
  }

  @Test
  void itLeavesTheFileOfAMuchLaterAttempt() {
    run(20);
    run(1);

    assertThat(out).hasContent("20");
  }

  @Test
  void anAttemptBeginsThoughThousandsBeforeItNeverDid() {
    run(2_000);

    assertThat(out).hasContent("2000");
  }

  private void run(int attempt) {
    peer.start(launch(attempt)).exit().join();
  }

  private Runner.Launch launch(int attempt) {
    TaskSpec spec = TaskSpec.of(task.build());
    return Runner.Launch.of("7-1", 0, attempt, spec, 1, Map.of(), 1, null, 256);
  }
}
