package dev.allot.workload.dues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.format.WorkloadFile;
import org.junit.jupiter.api.Test;

class WeightTreeTest {
  @Test
  void idleShareGoesToSiblingsBeforeItGoesUpTheTree() {
    WeightTree tree =
        new WeightTree(
            WorkloadFile.parse(
                """
                {"run_s": 1, "pool": [{"peers": 3, "slots": 1}],
                 "lanes": {"a": 1, "a/x": 3, "a/y": 1, "b": 1},
                 "streams": [{"lane": "b", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 1}}]}
                """));

    // The nodes are the root, a, a/x, a/y and b.
    assertThat(tree.dues(new double[] {0, 0, 10, 99, 99}, 100))
        .containsExactly(100, 50, 10, 40, 50);
    assertThat(tree.dues(new double[] {0, 0, 10, 5, 99}, 100)).containsExactly(100, 15, 10, 5, 85);
  }
}
