package dev.allot.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.account.TaskUser;
import dev.allot.exec.isolation.Isolation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes to the host under a running peer. Each story runs in a JVM with mounts of its own. */
class HostChangesTest extends RunnerCase {
  private enum Story {
    LATE_MOUNT
  }

  @Test
  void tasksSeeAFileSystemThatAHostWithPrivateMountsGainsLater() throws IOException {
    assertThat(tell(Story.LATE_MOUNT)).isEqualTo("result");
  }

  private static String lateMount(TestRunner peer, Path folder) throws IOException {
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    String write = "echo result >$1/out";
    do {
      // Until the cell is old enough to be used again.
      peer.sh(write, shared);
    } while (!cellOf(peer).equals(cellOf(peer)));
    TestRunner.onHost("mount -t tmpfs -o mode=1777 tmpfs $1", shared);
    peer.sh(write, shared);
    return TestRunner.onHost("cat $1/out", shared);
  }

  private static String cellOf(TestRunner peer) {
    return peer.said("cut -d' ' -f22 /proc/1/stat; readlink /proc/self/ns/mnt");
  }

  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[1]);
    try (var peer = new TestRunner(folder.resolve("pool/inner"), Isolation.NAMESPACES)) {
      System.out.print(
          switch (Story.valueOf(arguments[0])) {
            case LATE_MOUNT -> lateMount(peer, folder);
          });
    }
  }

  private String tell(Story story) throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    List<String> command = new ArrayList<>(List.of("unshare", "--mount", "--propagation=private"));
    command.addAll(TestRunner.java(HostChangesTest.class, story, folder));
    Process process =
        new ProcessBuilder(command).redirectError(folder.resolve("log").toFile()).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
