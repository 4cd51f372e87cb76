package dev.allot.shard.claim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.shard.model.Claim;
import dev.allot.spec.RunPolicy;
import dev.allot.spec.TaskSpec;
import dev.allot.task.Outcome;
import dev.allot.task.TaskRef;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetriesTest {
  @ParameterizedTest
  @CsvSource({"3, 3", "1, 21"})
  void aTaskFailsAfterTheFaultsOfThreePeersOrVeryManyOfOne(int peers, int attempts) {
    var task = new TaskRef(0, 0);
    RunPolicy policy = TaskSpec.of(TaskRequest.command("a", null, List.of("true"))).policy();
    int made = 0;

    for (Claim waiting = Claim.first(task); waiting != null; made++) {
      Claim granted = waiting.granted(made, new PeerId(1 + made % peers), "host", 1, 1, 0);
      waiting = Retries.after(granted, Outcome.peerFault(task, made, "sick"), policy);
    }

    assertThat(made).isEqualTo(attempts);
  }
}
