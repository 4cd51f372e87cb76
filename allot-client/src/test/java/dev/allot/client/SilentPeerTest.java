package dev.allot.client;

import static dev.allot.api.Submission.Status.ACCEPTED;
import static dev.allot.client.ScriptedPeer.all;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** A socket that nobody accepts on is what a paused peer looks like. */
class SilentPeerTest {
  private static final TaskRequest TASK = TaskRequest.sleep("batch", null, 1);

  /** Shorter than the wait for a reply, so that waiting that out fails the call. */
  private static final Duration PATIENCE = Duration.ofSeconds(14);

  @Test
  void aSubmissionLeavesASilentPeerWithItsKey() throws IOException {
    try (var paused = pausedPeer();
        var healthy = new ScriptedPeer(all(ACCEPTED))) {
      SocketChannel held = null;
      Submission outcome = null;
      // A client starts at a random peer.
      while (held == null) {
        outcome = client(urlOf(paused), healthy.url()).submit(TASK);
        assertThat(outcome.status()).isEqualTo(ACCEPTED);
        held = paused.accept();
      }
      assertThat(textOf(held)).contains(outcome.key());
      assertThat(healthy.keys().getLast()).containsExactly(outcome.key());
    }
  }

  @Test
  void aChangeIsNotLeftWithASilentPeerToApplyLater() throws IOException {
    try (var paused = pausedPeer();
        var healthy = new ScriptedPeer(all(ACCEPTED))) {
      SocketChannel held = null;
      while (held == null) {
        PoolAdmin admin = client(urlOf(paused), healthy.url()).admin();
        assertThatThrownBy(() -> admin.revokeToken("team")).hasMessageContaining("HTTP 404");
        held = paused.accept();
      }
      for (; held != null; held = paused.accept()) {
        assertThat(textOf(held)).startsWith("GET /").doesNotContain("DELETE");
      }
    }
  }

  @Test
  void aPeerThatSaysThatItIsSlowGetsNoSecondCall() throws IOException {
    try (var slow = new ScriptedPeer(all(ACCEPTED));
        var healthy = new ScriptedPeer(all(ACCEPTED))) {
      slow.saysSlow = true;
      while (slow.requests.isEmpty()) {
        AllotClient client = client(slow.url(), healthy.url());
        for (int call = 0; call < 3; call++) {
          assertThat(client.submit(TASK).status()).isEqualTo(ACCEPTED);
        }
      }
      assertThat(slow.requests).hasSize(1);
    }
  }

  @Test
  void aCallThatASlowPeerHoldsGoesToAnother() throws IOException {
    var released = new Semaphore(0);
    ScriptedPeer.Step held =
        tasks -> {
          released.acquireUninterruptibly();
          return all(ACCEPTED).apply(tasks);
        };
    try (var slow = new ScriptedPeer(held);
        var healthy = new ScriptedPeer(all(ACCEPTED))) {
      slow.saysSlow = true;
      long startNs = System.nanoTime();
      while (slow.requests.isEmpty()) {
        assertThat(client(slow.url(), healthy.url()).submit(TASK).status()).isEqualTo(ACCEPTED);
      }
      released.release();
      assertThat(System.nanoTime() - startNs).isLessThan(Http.REPLY_LIMIT.toNanos());
    }
  }

  @Test
  void aSlowPeerThatAnswersProbesIsWaitedFor() throws IOException {
    var peers = new ArrayList<ScriptedPeer>();
    ScriptedPeer.Step afterTwoProbes =
        tasks -> {
          peers.getFirst().probes.acquireUninterruptibly(2);
          return all(ACCEPTED).apply(tasks);
        };
    try (var slow = new ScriptedPeer(afterTwoProbes)) {
      peers.add(slow);

      assertThat(client(slow.url(), slow.url()).submit(TASK).status()).isEqualTo(ACCEPTED);
      assertThat(slow.requests).hasSize(1);
    }
  }

  @Test
  void itLeavesASilentPeerForOneThatHasJustAnswered() throws IOException {
    try (var one = new ScriptedPeer(all(ACCEPTED));
        var two = new ScriptedPeer(all(ACCEPTED));
        var three = new ScriptedPeer(all(ACCEPTED))) {
      List<ScriptedPeer> peers = List.of(one, two, three);
      AllotClient client = client(one.url(), two.url(), three.url());
      client.submit(TASK);
      int used =
          peers.indexOf(
              peers.stream().filter(peer -> !peer.requests.isEmpty()).findFirst().orElseThrow());
      peers.get(used).silent = true;
      peers.get((used + 1) % 3).silent = true;

      assertThat(client.submit(TASK).status()).isEqualTo(ACCEPTED);

      assertThat(peers.get((used + 2) % 3).probes.availablePermits()).isPositive();
    }
  }

  private static ServerSocketChannel pausedPeer() throws IOException {
    var socket =
        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    socket.configureBlocking(false);
    return socket;
  }

  private static URI urlOf(ServerSocketChannel peer) {
    return URI.create("http://localhost:" + peer.socket().getLocalPort());
  }

  private static String textOf(SocketChannel connection) throws IOException {
    try (var in = Channels.newInputStream(connection)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static AllotClient client(URI... peers) {
    return new AllotClient(new ClientConfig(List.of(peers), "token", null, PATIENCE));
  }
}
