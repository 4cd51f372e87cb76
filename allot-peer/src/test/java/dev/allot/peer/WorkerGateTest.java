package dev.allot.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Context;
import dev.allot.env.Credential;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.routing.RoutingMessage;
import dev.allot.task.OwnerMessage;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The gate of a stable peer that was removed, and has no view until it has joined again. */
class WorkerGateTest {
  private final Credential credential = new Credential("fleet", 1, "", 42);
  private final PeerId worker = PeerId.draw(new Random(1), credential);

  @SuppressWarnings("NullAway") // It logs nothing, and sends nothing.
  private final WorkerGate gate =
      new WorkerGate(new Context(null, null, null, null, null, null, null), () -> null, null);

  @Test
  void withNoViewItKeepsAWorkersLinkAndBelievesNothing() {
    assertThat(gate.admits(credential, worker)).isTrue();
    assertThat(List.of(new RoutingMessage.Ping(), new OwnerMessage.Noticed(0, 1)))
        .allMatch(
            message ->
                gate.check(credential, new Envelope(worker, PeerId.ANY, message), true) == null);
  }

  @Test
  void withNoViewAWorkerStillCannotTakeAnothersId() {
    PeerId other = PeerId.draw(new Random(1), new Credential("fleet", 1, "", 43));

    assertThat(gate.admits(credential, other)).isFalse();
    assertThat(gate.admits(credential, new PeerId(7))).isFalse();
    assertThat(gate.admits(Credential.OF_POOL_KEY, worker)).isFalse();
  }
}
