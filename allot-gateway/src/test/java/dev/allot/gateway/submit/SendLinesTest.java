package dev.allot.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.lane.LaneTree;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendLinesTest {
  private final ManualLoop loop = new ManualLoop();
  private final SendLines lines = new SendLines(loop, LaneTree::empty);
  private final List<String> events = new ArrayList<>();

  private void request(String lane, String name, int tasks, long ms) {
    lines.sent(lane, tasks);
    lines.begin(lane, () -> work(lane, name, ms), () -> events.add(name + " refused"));
  }

  private void work(String lane, String name, long ms) {
    if (ms == 0) {
      events.add(name);
    } else {
      loop.stallMs(1);
      lines.goOn(lane, () -> work(lane, name, ms - 1));
    }
  }

  @Test
  void aLanesRequestsEndOneByOneAndOtherLanesDoNotWaitForThem() {
    request("flood", "long", 1_000, 100);
    request("flood", "behind", 1, 0);
    request("other", "medium", 1_000, 10);
    request("quiet", "small", 1, 0);
    assertThat(events).containsExactly("small");

    loop.runForMs(1_000);

    assertThat(events).containsExactly("small", "medium", "long", "behind");
  }

  @Test
  void aRequestThatCannotBeginInTimeIsRefused() {
    request("flood", "first", 1_000, 400);
    request("flood", "second", 1_000, 400);
    request("flood", "third", 1_000, 400);

    loop.runForMs(2_000);

    assertThat(events).containsExactly("first", "second", "third refused");
  }
}
