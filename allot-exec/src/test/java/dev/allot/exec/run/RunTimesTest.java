package dev.allot.exec.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.exec.host.LeaseTimer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunTimesTest {
  private static final long LIFE_MS = 50;
  private static final long STALL_MS = 400;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStallOfThePeerOrTheStoreWhileFilesMoveIsNotItsOwnTime(boolean ofStore) throws Exception {
    var times = new RunTimes(new LeaseTimer(true));
    times.ask();
    stallFiles(times, ofStore);
    times.fetched();
    times.begin();
    assertThat(times.heldUpMicros() / 1000).isGreaterThanOrEqualTo(STALL_MS);

    var _ = times.end(0);
    times.beginStoring();
    stallFiles(times, ofStore);
    times.endStoring();

    long heldUpMs = times.heldUpMicros() / 1000;
    assertThat(heldUpMs).as("not charged").isGreaterThanOrEqualTo(2 * STALL_MS);
    assertThat(heldUpMs + times.movingFilesMs())
        .as("left out of its limit once")
        .isLessThanOrEqualTo(times.spanMicros() / 1000 + 2);
  }

  @Test
  void aCommandBetweenTwoLooksAtFilesIsNoStall() throws Exception {
    var times = new RunTimes(new LeaseTimer(true));
    times.ask();
    times.lookAtFiles(false);
    times.begin();
    long beforeMicros = times.heldUpMicros();
    TimeUnit.MILLISECONDS.sleep(STALL_MS);
    var _ = times.end(TimeUnit.MILLISECONDS.toNanos(STALL_MS));
    times.beginStoring();
    times.endStoring();

    assertThat(times.heldUpMicros()).isLessThanOrEqualTo(beforeMicros);
  }

  private static void stallFiles(RunTimes times, boolean ofStore) throws InterruptedException {
    int looks = ofStore ? 20 : 1;
    times.lookAtFiles(false);
    for (int look = 0; look < looks; look++) {
      TimeUnit.MILLISECONDS.sleep(STALL_MS / looks);
      times.lookAtFiles(ofStore);
    }
  }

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
