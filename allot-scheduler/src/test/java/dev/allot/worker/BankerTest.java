package dev.allot.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BankerTest {
  /** A real clock moves within a turn of the loop, which the simulator's never does. */
  @Test
  void dividesTheMemoryWhileTasksSettle() {
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      Banker banker = new Banker(() -> 10_000);
      AtomicInteger clock = new AtomicInteger();
      List<FakeTenant> tasks = new ArrayList<>();
      for (int lane = 0; lane < 800; lane++) {
        var task = new FakeTenant(lane, 1, 100, new Standing(0.1f, false, false), Urgency.BORROWS);
        int settlesAt = random.nextInt(20_000);
        task.settled = () -> clock.incrementAndGet() >= settlesAt;
        tasks.add(task);
        banker.add(task);
      }

      banker.setCeilings();

      assertThat(tasks.stream().mapToLong(Tenant::ceilingMb).sum()).isEqualTo(10_000);
    }
  }
}
