package dev.allot.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalPeerTest {
  private static final String ADDRESS = "127.0.0.1:1";

  @TempDir Path root;

  /** A peer whose folder is taken from under it opens a new store at the old path. */
  @Test
  void aMovedFolderFindsItsProcessThoughThatHasMadeTheOldPathAgainAndACopyDoesNot()
      throws IOException {
    Path first = root.resolve("first");
    Path second = Files.createDirectory(root.resolve("second"));
    String data = Files.createDirectories(first.resolve("data")).toString();
    Process process =
        new ProcessBuilder("sh", "-c", "echo; read x", "-", "--data", data, "--listen", ADDRESS)
            .start();
    try {
      assertThat(process.getInputStream().read()).isEqualTo('\n');
      Files.writeString(second.resolve("pid"), Long.toString(process.pid()));
      var plan = new LocalPeer.Plan(0, ADDRESS, ADDRESS, PeerSpec.withSlots(1), List.of());
      var peer = new LocalPeer(plan, second, PoolOptions.DEFAULT);
      assertThat(peer.isAlive()).as("moved").isTrue();

      Files.copy(second.resolve("pid"), first.resolve("pid"));

      assertThat(peer.isAlive()).as("copied").isFalse();
    } finally {
      process.destroyForcibly();
    }
  }
}
