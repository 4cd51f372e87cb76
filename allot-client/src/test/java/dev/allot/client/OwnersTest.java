package dev.allot.client;

import static dev.allot.api.Submission.Status.ACCEPTED;
import static dev.allot.client.ScriptedPeer.all;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class OwnersTest {
  private static final TaskRequest TASK = TaskRequest.sleep("batch", null, 1);

  @Test
  void aTaskGoesToItsOwnerAndBackWithItsKeyIfThatFails() throws IOException {
    var hangsUp = new AtomicBoolean();
    try (var gateway = new ScriptedPeer(all(ACCEPTED));
        var owner = new ScriptedPeer(tasks -> hangsUp.get() ? null : all(ACCEPTED).apply(tasks))) {
      gateway.namesOwner = "0/1 " + owner.url();
      AllotClient client;
      // A client starts at a random peer.
      do {
        client = new AllotClient(new ClientConfig(List.of(gateway.url(), owner.url()), "token"));
        client.submit(TASK);
      } while (gateway.requests.isEmpty());
      owner.requests.clear();
      while (owner.requests.isEmpty()) {
        client.submit(TASK);
      }

      hangsUp.set(true);
      Submission outcome = client.submit(TASK);

      assertThat(outcome.status()).isEqualTo(ACCEPTED);
      assertThat(owner.keys().getLast()).containsExactly(outcome.key());
      assertThat(gateway.keys().getLast()).containsExactly(outcome.key());
    }
  }

  @Test
  void theTokenGoesToNoStrangerThatAReplyNames() throws IOException {
    try (var gateway = new ScriptedPeer(all(ACCEPTED));
        var stranger = new ScriptedPeer(all(ACCEPTED))) {
      gateway.namesOwner = "0/1 " + stranger.url();
      var client = new AllotClient(new ClientConfig(List.of(gateway.url()), "token"));

      for (int task = 0; task < 20; task++) {
        client.submit(TASK);
      }

      assertThat(gateway.requests).hasSize(20);
      assertThat(stranger.probes.availablePermits()).isZero();
    }
  }
}
