package dev.allot.membership.detector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.testkit.ManualLoop;
import org.junit.jupiter.api.Test;

class SluggishnessTest {
  private final ManualLoop loop = new ManualLoop();
  private final Sluggishness own = new Sluggishness(loop);
  private long[] neighboursMs = {2, 3, 3, 40};
  private long cpuMsPerTick;

  @Test
  void aPeerIsSlowWithinFourSecondsAndUntilItsRoundTripsAreShortAgain() {
    beat(10_000, 3, 3);
    beat(4_000, 33, 233);
    assertThat(own.slow()).isTrue();

    beat(2_000, 3, 3);
    assertThat(own.slow()).isFalse();
  }

  @Test
  void aStarvedPeerStaysSlowWhileItIsIdle() {
    loop.cpuShare = 0.05;
    beat(4_000, 200, 900);
    beat(60_000, 3, 3);
    assertThat(own.slow()).isTrue();

    loop.cpuShare = 0.9;
    beat(6_000, 3, 3);
    assertThat(own.slow()).isFalse();
  }

  @Test
  void aPeerWithSomeQuickRoundTripsIsSlowOnlyIfItCannotGetACpu() {
    for (int second = 0; second < 20; second++) {
      loop.cpuShare = second < 15 ? 0.5 : 0.05;
      assertThat(own.slow() && second < 15).isFalse();
      beat(750, 60, 90);
      beat(250, 3, 90);
    }
    assertThat(own.slow()).isTrue();
  }

  @Test
  void aThrottledPeerIsSlowThoughItsRoundTripsFitIntoItsBursts() {
    own.ticked(50);
    loop.cpuShare = 0.5;
    beat(10_000, 1, 1);
    assertThat(own.slow()).isFalse();

    loop.cpuShare = 0.05;
    beat(3_000, 1, 1);
    assertThat(own.slow()).isTrue();
  }

  @Test
  void aNewMemberIsNotSlowWhileItWarmsUp() {
    own.admitted();
    beat(9_000, 340, 340);
    assertThat(own.slow()).isFalse();

    beat(4_000, 340, 340);
    assertThat(own.slow()).isTrue();
  }

  @Test
  void slowNeighboursDoNotMakeItSlow() {
    beat(10_000, 3, 500);
    assertThat(own.slow()).isFalse();
  }

  @Test
  void aPoolThatIsSlowAllOverHasNoSlowPeer() {
    neighboursMs = new long[] {25, 30, 30, 35};
    beat(10_000, 60, 60);
    assertThat(own.slow()).isFalse();
  }

  @Test
  void aPeerThatIsLateFromItsOwnWorkIsNotSlow() {
    cpuMsPerTick = Heartbeats.TICK_MS / 2;
    beat(10_000, 60, 60);
    assertThat(own.slow()).isFalse();
  }

  @Test
  void theBeatsThatWaitedOutAPauseDoNotMakeItSlow() {
    beat(10_000, 3, 3);
    for (int held = 0; held < 40; held++) {
      own.add(5_000);
    }
    for (int tick = 0; tick < 20; tick++) {
      own.judge(neighboursMs);
      assertThat(own.slow()).isFalse();
      beat(Heartbeats.TICK_MS, 3, 3);
    }
  }

  private void beat(long forMs, long oneMs, long otherMs) {
    for (long ms = 0; ms < forMs; ms += Heartbeats.TICK_MS) {
      loop.runForMs(Heartbeats.TICK_MS);
      loop.spendCpuMs(cpuMsPerTick);
      own.add(oneMs);
      own.add(otherMs);
      own.judge(neighboursMs);
    }
  }
}
