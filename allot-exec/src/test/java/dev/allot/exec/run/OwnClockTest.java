package dev.allot.exec.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.allot.exec.host.LeaseTimer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OwnClockTest {
  private long inTouchMs;

  /** As for a run that was slowed under its peer's last process. */
  private long keptFromCpuMs = 40_000;

  private final OwnClock clock =
      new OwnClock(
          new Ticker() {
            @Override
            public long read() {
              return Duration.ofMillis(inTouchMs).toNanos();
            }
          },
          () -> keptFromCpuMs);

  @Test
  void itStandsWhileTheRunIsFrozenUnlessThatHasEnded() {
    inTouchMs += 3;
    clock.setFrozen(true);
    inTouchMs += 100;
    assertThat(clock.read()).isEqualTo(3_000_000);

    clock.end();
    clock.setFrozen(true);
    inTouchMs += 4;
    assertThat(clock.read()).isEqualTo(7_000_000);
  }

  @Test
  void slowedTimeIsLeftOutWithoutGoingBack() {
    inTouchMs = 10;
    assertThat(clock.unslowed().read()).isEqualTo(10_000_000);
    keptFromCpuMs += 6;
    assertThat(clock.unslowed().read()).isEqualTo(10_000_000);
    inTouchMs = 20;
    assertThat(clock.unslowed().read()).isEqualTo(14_000_000);
  }

  @Test
  void theTimeInTouchStandsFromTheLeasesEndUntilItsRenewal() throws InterruptedException {
    try (var lease = new LeaseTimer(true)) {
      lease.renew(0);
      long before = lease.inTouch().read();
      Thread.sleep(5);
      lease.renew(0);
      assertThat(lease.inTouch().read()).isEqualTo(before);

      lease.renew(1_000);
      Thread.sleep(5);
      assertThat(lease.inTouch().read()).isEqualTo(before + 1_000);
    }
  }
}
