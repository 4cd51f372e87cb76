package dev.allot.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.Roster;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerCallsTest {
  @Test
  void onlyAFurtherCordonEndsThoseOfTheWorkersThatAreLongestGone() {
    List<Member> all =
        IntStream.rangeClosed(1, PeerCalls.MOST_GONE_CORDONED + 3)
            .mapToObj(PeerCallsTest::worker)
            .toList();
    var lanes = new Lanes(Map.of("a", Lanes.Node.of(1)));
    PoolConfig before =
        PoolConfig.founding(lanes, "", 1, 1, 7, new SplittableRandom(1))
            .revise(1, Revision.ofCordons(all.subList(0, all.size() - 1)));
    List<Member> last = List.of(all.getLast());

    assertThat(PeerCalls.revision(before, Roster.EMPTY, last, false).cordons())
        .isEqualTo(before.cordons());
    assertThat(PeerCalls.revision(before, Roster.EMPTY, last, true).cordons())
        .isEqualTo(all.subList(3, all.size()));
  }

  private static Member worker(int number) {
    return new Member(
        new PeerId(number),
        new Address("w" + number, 1),
        number,
        1,
        List.of(),
        "",
        Member.State.UP,
        0,
        "w" + number,
        "",
        false,
        0,
        Map.of(),
        List.of(),
        false,
        false,
        0,
        new NodeId(number),
        true);
  }
}
