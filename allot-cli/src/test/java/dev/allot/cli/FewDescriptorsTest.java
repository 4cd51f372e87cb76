package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real peer with a low limit on open files, and more idle callers than that on both ports. */
@Timeout(180)
class FewDescriptorsTest {
  private static final int LIMIT = 1_024;

  @TempDir Path home;
  private final List<Socket> callers = new ArrayList<>();

  @AfterEach
  void down() throws IOException {
    for (Socket caller : callers) {
      caller.close();
    }
    new Shell(home).ok("down");
  }

  @Test
  @Tag("sweep")
  void idleCallersLeaveItDescriptorsToWorkWith() throws IOException, InterruptedException {
    Shell shell = new Shell(home);
    shell.ok("up --peers 3 --slots 1");
    LocalPeer peer = LocalPool.open(home.resolve(".local/state/allot/pool")).peer(0);
    String pid = String.valueOf(peer.process().orElseThrow().pid());
    assertThat(new ProcessBuilder("prlimit", "--pid", pid, "--nofile=" + LIMIT).start().waitFor())
        .isZero();

    for (URI port : List.of(peer.url(), URI.create("//" + peer.address()))) {
      for (int i = 1; i <= LIMIT + 100; i++) {
        callers.add(new Socket(port.getHost(), port.getPort()));
        if (i % 50 == 0) {
          // This also keeps the callers from running far ahead of the peer.
          peer.awaitReady();
          assertThat(descriptorsOf(pid)).as("after %d at %s", i, port).isLessThan(LIMIT - 50);
        }
      }
    }

    assertThat(shell.ok("submit --lane batch --wait -- echo alive")).isEqualTo("alive");
  }

  private static long descriptorsOf(String pid) throws IOException {
    try (Stream<Path> open = Files.list(Path.of("/proc", pid, "fd"))) {
      return open.count();
    }
  }
}
