package dev.allot.exec.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.exec.host.LeaseTimer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RunTimesTest {
  private static final long LIFE_MS = 50;
  private static final long STALL_MS = 400;

  @Test
  void aStallBetweenACommandsEndAndTheStoringOfItsFilesIsNotItsOwnTime() throws Exception {
    var times = new RunTimes(new LeaseTimer(true));
    times.ask();
    times.begin();
    TimeUnit.MILLISECONDS.sleep(LIFE_MS + STALL_MS);
    times.look(0, false, 0);
    long endedAtNanos = times.end(TimeUnit.MILLISECONDS.toNanos(LIFE_MS));
    times.beginStoring();

    long storingMs = times.movingFilesMs();
    long sinceEndMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - endedAtNanos);
    assertThat(times.heldUpMicros() / 1000).as("not charged").isGreaterThanOrEqualTo(STALL_MS);
    assertThat(storingMs).as("left out of its limit once").isLessThan(sinceEndMs - STALL_MS + 2);
  }
}
