package dev.allot.membership.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.view.Member;
import dev.allot.view.ShardTable;
import dev.allot.view.plan.ShardPlanner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolRisksTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "=9 | 0 |",
        "a=2 b=2 c=2 | 0 |",
        "a=10 b=10 c=2 | 0 |",
        "a=5 | 1 | it has 5 of the 5 voters. Add stable peers in two more zones",
        "a/1=2 a/2=2 b/1=2 b/2=2 | 2 | it has 4 of the 8 voters. Add stable peers in a third zone",
        "a=6 b=2 c=2 | 1 | 3 in all would do",
        "a=1 b=1 c=1 | 3 | fewer than 3 stable peers would be left"
      })
  void theStatusNamesEachZoneThatThePoolNeeds(String zones, int risks, String words) {
    List<Member> members = membersIn(zones);
    assertThat(PoolRisks.of(members, members, ShardPlanner.founding(64, members, 1)))
        .hasSize(risks)
        .allSatisfy(risk -> assertThat(risk).contains(words));
  }

  @Test
  void aSuspectIsNotAmongThoseThatWouldBeLeft() {
    List<Member> members = membersIn("a=2 b=2 c=2");
    ShardTable shards = ShardPlanner.founding(64, members, 1);
    members.add(members.removeLast().in(Member.State.SUSPECT, 1));
    assertThat(PoolRisks.of(members, members, shards))
        .hasSize(2)
        .allMatch(risk -> risk.contains("only 3 of the 6 voters would run. Bring back"));
  }

  /** Zones and their sizes, where "=9" is nine peers with no zone. */
  private static List<Member> membersIn(String zones) {
    List<Member> members = new ArrayList<>();
    for (String group : zones.split(" ", -1)) {
      String[] parts = group.split("=", -1);
      for (String zone : Collections.nCopies(Integer.parseInt(parts[1]), parts[0])) {
        int n = members.size();
        members.add(
            new Member(
                new PeerId(n), new Address("m" + n, 1), n, 8, List.of(), zone, Member.State.UP));
      }
    }
    return members;
  }
}
