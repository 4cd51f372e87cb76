package dev.allot.cli.command;

import com.google.common.io.MoreFiles;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.node.exec.ExecConfig;
import dev.allot.node.exec.ProcessRunner;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out whether this host can isolate tasks, by running one as a peer would. */
final class IsolationProbe {
  private IsolationProbe() {}

  static boolean onlyWorksWithoutIsolation() throws IOException {
    return !runsACommand(true) && runsACommand(false);
  }

  private static boolean runsACommand(boolean isolate) throws IOException {
    Path folder = Files.createTempDirectory("allot-probe");
    var config =
        new ExecConfig(
            folder.resolve("tasks"), List.of(folder), 1, isolate, ExecConfig.DEFAULT_TASK_USER);
    try (var runner = ProcessRunner.open(config, Runnable::run, new Log(_ -> {}))) {
      var exit = new CompletableFuture<Runner.Exit>();
      runner.start(
          new Runner.Launch("probe", 1, TaskRequest.command("probe", null, List.of("true"))),
          exit::complete);
      return exit.join().peerFault() == null;
    } finally {
      MoreFiles.deleteRecursively(folder);
    }
  }
}
