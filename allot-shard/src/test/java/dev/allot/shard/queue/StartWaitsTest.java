package dev.allot.shard.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class StartWaitsTest {
  @Property(tries = 200)
  void aPercentileIsTheExactOneRoundedUpToAPowerOfTwo(
      @ForAll @Size(min = 1, max = 300) List<@LongRange(min = 1, max = 1 << 30) Long> waitsMs) {
    StartWaits waits = new StartWaits();
    waitsMs.forEach(waits::record);
    List<Long> sorted = waitsMs.stream().sorted().toList();

    for (int percent : List.of(50, 99)) {
      long exactMs = sorted.get((int) Math.ceil(sorted.size() * percent / 100.0) - 1);
      assertThat(waits.total().percentileMs(percent)).isBetween(exactMs, 2 * exactMs - 1);
    }
  }

  @Test
  void aWaitIsRecentForItsOwnPeriodAndTheNext() {
    StartWaits waits = new StartWaits();
    waits.record(1_000);
    waits.beginPeriod();
    waits.record(3);
    assertThat(waits.recent().count()).isEqualTo(2);

    waits.beginPeriod();

    assertThat(waits.recent().percentileMs(99)).isEqualTo(4);
    assertThat(waits.total().sumMs()).isEqualTo(1_003);
  }

  @Test
  void aJumpOfTheClockStillCountsAsOneWait() {
    StartWaits waits = new StartWaits();
    waits.record(-5_000);
    waits.record(1L << 50);

    assertThat(waits.total().buckets()).startsWith(1L).endsWith(1L);
  }
}
