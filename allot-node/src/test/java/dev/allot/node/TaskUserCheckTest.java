package dev.allot.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.lane.LaneTree;
import dev.allot.log.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TaskUserCheckTest {
  @Test
  void aMisspeltLaneIsReportedOnce() {
    List<String> said = new ArrayList<>();
    var check = new TaskUserCheck(Set.of("web", "web/ads", "cc"), new Log(said::add));
    Lanes.Node web = Lanes.Node.group(1, Map.of("ads", Lanes.Node.of(1)));
    LaneTree lanes = LaneTree.of(new Lanes(Map.of("web", web, "c", Lanes.Node.of(1))), 4);

    check.lanesAre(lanes);
    check.lanesAre(lanes.edit(new Lanes(Map.of("web", web, "c", Lanes.Node.of(2))), 4));

    assertThat(said).singleElement().asString().endsWith("the pool does not have: cc");
  }
}
