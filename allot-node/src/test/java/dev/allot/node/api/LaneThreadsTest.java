package dev.allot.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaneThreadsTest {
  @Test
  void backlogsOfSomeLanesLeaveThreadsForAnother() {
    List<Runnable> started = new ArrayList<>();
    List<String> ran = new ArrayList<>();
    var threads = new LaneThreads(started::add, 32);
    for (String lane : List.of("a", "b", "c")) {
      for (int i = 0; i < 100; i++) {
        threads.of(lane).execute(() -> ran.add(lane));
      }
    }
    threads.of("d").execute(() -> ran.add("d"));

    assertThat(started).hasSizeLessThanOrEqualTo(32);
    while (!started.isEmpty()) {
      started.removeLast().run();
    }
    assertThat(ran).startsWith("d").hasSize(301);
  }
}
