package dev.allot.peer;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClaimTrafficTest {
  private static final int BUSY = 1;
  private static final int QUIET = 2;

  private final ManualLoop loop = new ManualLoop();
  private final ClaimTraffic traffic = new ClaimTraffic(loop);
  private final List<String> read = new ArrayList<>();

  private void receive(String name, int shard, List<Integer> lanes) {
    traffic.receive(PeerId.ANY, shard, lanes, traffic::churns, () -> read.add(name));
  }

  @BeforeEach
  void churn() {
    receive("first", 0, nCopies(ClaimTraffic.CHURN, BUSY));
    read.clear();
  }

  @Test
  void aQuietLanePassesAChurningOneButNotOnItsOwnShard() {
    receive("other shard", 0, List.of(BUSY));
    receive("same shard", 1, List.of(BUSY));
    receive("renewals", 1, List.of());
    assertThat(read).isEmpty();

    receive("mixed", 1, List.of(BUSY, QUIET));
    receive("later", 1, List.of(BUSY));
    assertThat(read).containsExactly("same shard", "renewals", "mixed");

    loop.runForMs(1);
    assertThat(read).containsExactly("same shard", "renewals", "mixed", "other shard", "later");
  }

  @Test
  void aLaneThatHasCalmedDownWaitsNoMore() {
    loop.runForMs(2_000);

    receive("calm", 0, List.of(BUSY));

    assertThat(read).containsExactly("calm");
  }

  @Test
  void beyondItsBoundNothingMoreIsHeld() {
    receive("held", 0, nCopies(ClaimTraffic.MOST_HELD, BUSY));
    receive("excess", 1, List.of(BUSY));

    assertThat(read).containsExactly("excess");
  }
}
