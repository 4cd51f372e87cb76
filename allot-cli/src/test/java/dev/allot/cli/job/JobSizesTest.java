package dev.allot.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobSizesTest {
  @Test
  void aKeyCountsOnceInEachLane() {
    var sizes = new JobSizes();
    Stream.of("k", null, "other", null, "k")
        .forEach(key -> sizes.add(TaskRequest.sleep("a", key, 1)));
    sizes.add(TaskRequest.sleep("b", "k", 1));

    assertThat(sizes.byLane()).isEqualTo(Map.of("a", 4, "b", 1));
  }
}
