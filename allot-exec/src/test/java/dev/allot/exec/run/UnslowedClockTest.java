package dev.allot.exec.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UnslowedClockTest {
  @Test
  void itRunsAtOnceForARunThatWasSlowedUnderAnEarlierPeer() {
    var now = new AtomicLong();
    var inTouch =
        new Ticker() {
          @Override
          public long read() {
            return now.get();
          }
        };
    Ticker unslowed = new OwnClock(inTouch, () -> 40_000).unslowed();

    long before = unslowed.read();
    now.addAndGet(5);

    assertThat(unslowed.read() - before).isEqualTo(5);
  }
}
