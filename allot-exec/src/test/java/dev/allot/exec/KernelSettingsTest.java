package dev.allot.exec;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.env.Runner;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.limit.Cgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The kernel's own settings and bounds. */
class KernelSettingsTest extends RunnerCase {
  private static final Path NO_EXEC = Path.of("/proc/sys/vm/memfd_noexec");

  /** The setting belongs to a PID namespace, so the host keeps its own. */
  @Test
  void commandsRunWhereFilesInMemoryAreNotExecutableByDefault() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT && Files.exists(NO_EXEC));
    List<String> command = new ArrayList<>(List.of("unshare", "--pid", "--fork", "--mount-proc"));
    command.addAll(List.of("sh", "-c", "echo 1 >" + NO_EXEC + " && exec \"$@\"", "sh"));
    command.addAll(TestRunner.java(KernelSettingsTest.class, folder.resolve("pool/inner")));
    Process process =
        new ProcessBuilder(command).redirectError(folder.resolve("log").toFile()).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo("1\n");
  }

  public static void main(String[] arguments) throws IOException {
    try (var peer = new TestRunner(Path.of(arguments[0]), Isolation.NAMESPACES)) {
      Runner.Exit exit = peer.sh("cat $1", NO_EXEC);
      System.out.print(exit.peerFault() == null ? exit.output() : exit.peerFault());
    }
  }

  @Test
  void weightsFollowSlotsBeyondWhatTheKernelsLargestWeightWouldHold() throws Exception {
    assumeCgroup("cpu");
    Path narrow = weightOf(start(2));
    long alone = read(narrow);
    TestRunner.Started wide = start(64);
    Path widest = weightOf(wide);

    await(() -> read(narrow) < alone);
    assertThat((double) read(widest) / read(narrow)).isBetween(30.0, 34.0);
    wide.run().kill();
    await(() -> read(narrow) == alone);
  }

  private TestRunner.Started start(int slots) {
    String script = "cat /proc/self/cgroup; exec sleep 300";
    return peer.start(shell("a", script).toBuilder().slots(slots).build());
  }

  private Path weightOf(TestRunner.Started task) throws InterruptedException {
    await(() -> peer.printed(task).contains("0::"));
    Cgroup own = Cgroup.of("cpu", peer.printed(task).lines().toList(), Path.of("/sys/fs/cgroup"));
    Path outer = own.folder().endsWith("task") ? own.folder().getParent() : own.folder();
    return outer.resolve(own.unified() ? "cpu.weight" : "cpu.shares");
  }

  private static long read(Path file) {
    try {
      return Long.parseLong(Files.readString(file).strip());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
