package dev.allot.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.task.Outcome;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardLinkTest {
  @Test
  void anOutcomeIsResentEverMoreSeldomAndAtOnceToANewOwner() {
    ShardLink link = new ShardLink(0, 1);
    link.ended(Outcome.givenBack(new TaskRef(0, 0), 1, null, null), 0);
    List<Long> sentAtMs = new ArrayList<>();

    for (long nowMs = 0; nowMs <= 25_000; nowMs += 500) {
      link.resend(nowMs < 25_000 ? 1 : 2, nowMs);
      if (link.takeReport(null) != null) {
        sentAtMs.add(nowMs);
      }
    }

    assertThat(sentAtMs).containsExactly(0L, 1_000L, 3_000L, 7_000L, 15_000L, 23_000L, 25_000L);
  }
}
