package dev.allot.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobSizesTest {
  @Test
  void aKeyCountsOnceInEachLane() {
    var sizes = new JobSizes();
    Stream.of("k", "other", "k").forEach(key -> sizes.add("a", key));
    sizes.add("b", "k");

    assertThat(sizes.byLane()).isEqualTo(Map.of("a", 2, "b", 1));
  }
}
