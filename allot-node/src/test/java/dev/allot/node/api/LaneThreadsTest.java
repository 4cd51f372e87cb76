package dev.allot.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaneThreadsTest {
  @Test
  void backlogsOfSomeLanesLeaveThreadsForAnother() {
    List<Runnable> started = new ArrayList<>();
    List<Long> ran = new ArrayList<>();
    var threads = new LaneThreads(started::add, 32);
    for (long lane : List.of(1L, 2L, 3L)) {
      for (int i = 0; i < 100; i++) {
        threads.of(lane).execute(() -> ran.add(lane));
      }
    }
    threads.of(4).execute(() -> ran.add(4L));

    assertThat(started).hasSizeLessThanOrEqualTo(32);
    while (!started.isEmpty()) {
      started.removeLast().run();
    }
    assertThat(ran).startsWith(4L).hasSize(301);
  }
}
