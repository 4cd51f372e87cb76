package dev.allot.exec.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.spec.TaskSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("N6: no machine can close another's descriptor")
  void oneThatRunsAlreadyAppendsNoMore() {
    String script =
        "if [ $ALLOT_ATTEMPT = 1 ]; then touch began; until [ -s out ]; do sleep 0.01; done; fi; echo $ALLOT_ATTEMPT";
    task.append(true).command(List.of("timeout", "20", "sh", "-c", script));
    CompletableFuture<Void> first = CompletableFuture.runAsync(() -> run(1));
    while (!first.isDone() && !Files.exists(out.resolveSibling("began"))) {
      LockSupport.parkNanos(1_000_000);
    }
    run(2);
    first.join();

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
    TaskSpec spec = TaskSpec.of(task.build());
    peer.start(Runner.Launch.of("7-1", 0, attempt, spec, 1, Map.of(), 1, null, 256)).exit().join();
  }
}
