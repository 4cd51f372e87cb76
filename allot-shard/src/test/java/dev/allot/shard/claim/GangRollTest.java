package dev.allot.shard.claim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.shard.model.Claim;
import dev.allot.task.Outcome;
import dev.allot.task.TaskRef;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GangRollTest {
  private final TaskRef task = new TaskRef(0, 0);

  @ParameterizedTest
  @CsvSource({"1, PEER_FAULT, PEER_FAULT", "0, PEER_FAULT, RAN", "1, RAN, RAN"})
  void aFurtherMembersFailedHealthCheckCountsOnlyIfTheCommandFailed(
      int code, Outcome.Kind ofMember, Outcome.Kind ofAll) {
    Claim claim =
        Claim.first(task)
            .granted(1, new PeerId(1), "a", 2, 1_000, 0)
            .among(List.of(berth(1, "a"), berth(2, "b")));
    var roll = new GangRoll(0);
    roll.ended.put(0, ended(Outcome.Kind.RAN, code, null));
    roll.ended.put(1, ended(ofMember, 137, Outcome.Cause.DISBANDED.reason));

    assertThat(roll.outcome(claim, List.of(), () -> false).kind()).isEqualTo(ofAll);
  }

  private static Claim.Berth berth(int peer, String host) {
    return new Claim.Berth(new PeerId(peer), host, 1, peer, null);
  }

  private Outcome ended(Outcome.Kind kind, int code, @Nullable String reason) {
    return Outcome.peerFault(task, 1, "").ofGang(kind, code, reason, 0, 0, 0);
  }
}
