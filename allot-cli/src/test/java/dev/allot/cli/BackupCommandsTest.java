package dev.allot.cli;

import static dev.allot.cli.StandInPeer.ABSENT;
import static dev.allot.cli.StandInPeer.SOUND;
import static dev.allot.cli.StandInPeer.outputs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.BackupObject;
import dev.allot.api.BackupPage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackupCommandsTest {
  @TempDir Path folder;
  @AutoClose private final StandInPeer peer = new StandInPeer();

  @Test
  void outputThatCannotBeHadIsAGapUnlessItsResultHasExpired() {
    peer.answer("/v1/backup/p/shards/0", _ -> new BackupPage(SOUND, null, outputs(0, 2)));
    peer.answer("/v1/backup/objects", _ -> ABSENT);
    peer.answer("/v1/tasks/0-1-1", _ -> Map.of("id", "0-1-1"));
    var shell = new Shell(folder).with("ALLOT_URL", peer.url()).with("ALLOT_TOKEN", "token");

    assertThat(shell.fails("backup", folder.resolve("pool.backup").toString()))
        .contains("lacks 1 of its objects", "/output/0-1-1.");
  }

  @Test
  void aBackupWithoutFilesHidesNoneThatAnEarlierOneHas() {
    List<BackupObject> output = outputs(0, 1);
    var stored = new AtomicReference<>(Map.of(output.getFirst().key(), SOUND));
    peer.answer("/v1/backup/p/shards/0", _ -> new BackupPage(SOUND, null, output));
    peer.answer("/v1/backup/objects", _ -> ABSENT);
    peer.answer("/v1/backup/objects/small", _ -> Map.of("objects", stored.get()));
    peer.answer("/v1/tasks/0-1-0", _ -> Map.of("id", "0-1-0"));
    var shell = new Shell(folder).with("ALLOT_URL", peer.url()).with("ALLOT_TOKEN", "token");
    String file = folder.resolve("pool.backup").toString();
    String nightly = folder + "/nightly/";
    List.of(file, nightly).forEach(path -> shell.ok("backup", path));
    stored.set(Map.of());

    assertThat(shell.fails("backup", file, "--without-files")).contains("the last copy");
    var _ = shell.ok("backup", nightly, "--without-files");

    assertThat(List.of(file, nightly))
        .allSatisfy(path -> assertThat(shell.ok("backup", path)).contains("with 1 object"));
  }

  @Test
  void viewsThatChangeWhileShard0IsReadDoNotMakeItBeginAgain() {
    var pages = new AtomicInteger();
    peer.answer(
        "/v1/backup/p/shards/0",
        _ -> new BackupPage(SOUND, pages.getAndIncrement() % 2 == 0 ? "more" : null));
    peer.auditMark = () -> "epoch " + pages.get() / 2;
    var shell = new Shell(folder).with("ALLOT_URL", peer.url()).with("ALLOT_TOKEN", "token");

    var _ = shell.ok("backup", folder.resolve("pool.backup").toString());

    assertThat(pages).hasValue(2);
  }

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

  static ProcessBuilder allot(String... arguments) {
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
