package dev.allot.workload.dues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.format.Workload.Group;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TaskKindTest {
  /** The judge asks this of each peer on which the lane has a slowed task of any kind. */
  @Test
  void aTaskKeepsItsWidthOnAPeerThatIsTooSmallForIt() {
    TaskKind.Needs wide = new TaskKind.Needs(9, List.of(), Map.of(), 0, true);

    assertThat(wide.widthOn(new Group(1, 2, List.of(), ""))).isEqualTo(9);
  }
}
