package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackupCommandsTest {
  @TempDir Path folder;

  @Test
  void aBackupThatIsStoppedLeavesNoFile() throws IOException, InterruptedException {
    try (var silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      silent.setSoTimeout(50_000);
      ProcessBuilder command = allot("backup", folder.resolve("pool.backup").toString());
      command.environment().put("ALLOT_URL", "http://localhost:" + silent.getLocalPort());
      command.environment().put("ALLOT_TOKEN", "token");
      Process process = command.start();

      try (Socket _ = silent.accept()) {
        assertThat(folder).isNotEmptyDirectory();
        process.destroy();
        assertThat(process.waitFor()).isNotZero();
      }
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aBackupInAPipeIsNotCalledDamaged() throws IOException, InterruptedException {
    Process process = allot("restore", "--check", "/dev/stdin").start();

    assertThat(process.errorReader().readLine()).contains("is not a plain file");
    assertThat(process.waitFor()).isOne();
  }

  private static ProcessBuilder allot(String... arguments) {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    command.command().addAll(List.of(arguments));
    command.environment().clear();
    return command;
  }
}
