package dev.allot.exec.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CpuShareTest {
  private static final double SPAN = 0.1;
  private final double plain = new CpuShare(1, 1).weight(0.5) * 2;

  /** Ten seconds of the same use. */
  private static CpuShare after(CpuShare share, double cores, int runnable, double speed) {
    for (int span = 0; span < 100; span++) {
      share.observe(SPAN, SPAN * cores, runnable, speed);
    }
    return share;
  }

  @Test
  void aTaskWithinItsSlotsStaysFarAheadOfAnySlowedOne() {
    double starved = after(new CpuShare(1, 1), 0, 1, 0.99).weight(0.99);

    assertThat(after(new CpuShare(1, 1), 1, 1, 1).weight(1)).isGreaterThan(10 * starved);
    assertThat(after(new CpuShare(4, 1), 4, 4, 1).weight(1)).isGreaterThan(40 * starved);
  }

  @Test
  void aTaskIsPreferredOnlyWhileItAsksForNoMoreThanItsSlots() {
    CpuShare share = new CpuShare(1, 1);
    share.observe(0.01, 0, 16, 1);
    assertThat(share.weight(1)).isLessThan(2 * plain);
    assertThat(after(share, 1, 16, 1).weight(1)).isLessThan(2 * plain);
    assertThat(after(share, 1, 1, 1).weight(1)).isGreaterThan(10 * plain);
    assertThat(after(share, 2, 1, 1).weight(1)).as("busy between glances").isLessThan(plain);
  }

  @Test
  void onlyThreadsThatWentWithoutACpuSideBySideMayHaveLostMore() {
    assertThat(after(new CpuShare(4, 1), 2, 4, 0.5).unsureMs()).as("all the rest").isEqualTo(5000);
    assertThat(after(new CpuShare(4, 1), 3.8, 4, 0.5).unsureMs()).isEqualTo(1500);
    assertThat(after(new CpuShare(4, 1), 4, 4, 0.5).unsureMs()).as("on idle cores").isZero();
    assertThat(after(new CpuShare(4, 1), 0.5, 1, 0.5).unsureMs()).as("one thread").isZero();
    assertThat(after(new CpuShare(4, 1), 2, 4, 1).unsureMs()).as("not slowed").isZero();
  }

  @Test
  void aSlowLookCostsNoTaskItsPreference() {
    CpuShare share = new CpuShare(1, 1);
    share.observe(0.5, 0.1, 1, 1);
    share.allowFor(0.4);
    share.observe(SPAN, 0.5, 1, 1);

    assertThat(share.weight(1)).isGreaterThan(10 * plain);
  }

  @Test
  void whereSlotsOutnumberCoresASlotIsAPartOfOne() {
    assertThat(after(new CpuShare(1, 0.25), 0.25, 1, 1).weight(1)).isGreaterThan(10 * plain);
    assertThat(after(new CpuShare(1, 0.25), 1, 1, 1).weight(1)).isLessThan(plain);
  }

  @Test
  void aSlowedTaskWeighsMoreWhenBehindAndLessWhenAhead() {
    assertThat(after(new CpuShare(2, 1), 0.5, 2, 0.25).weight(0.25)).isEqualTo(plain / 2);
    assertThat(after(new CpuShare(2, 1), 0.4, 2, 0.25).weight(0.25)).isGreaterThan(plain);
    assertThat(after(new CpuShare(2, 1), 0.6, 2, 0.25).weight(0.25)).isLessThan(plain / 4);
  }

  /** The cores that a slowed task gets beside a lender, where the kernel never moves it. */
  private double onALendersCore(CpuShare share, double speed) {
    double lender = new CpuShare(1, 1).weight(1);
    double sum = 0;
    for (int span = 0; span < 1000; span++) {
      double cores = share.weight(speed) / (share.weight(speed) + lender);
      share.observe(SPAN, SPAN * cores, 1, speed);
      sum += cores;
    }
    return sum / 1000;
  }

  @Test
  void aSlowedTaskThatIsToldToEndGetsItsDueEvenOnALendersCore() {
    CpuShare ending = new CpuShare(1, 1);
    ending.toldToEnd();

    assertThat(onALendersCore(ending, 0.7)).as("half a core at most").isBetween(0.49, 0.5);
    assertThat(onALendersCore(ending, 0.1)).isBetween(0.09, 0.11);
    assertThat(onALendersCore(new CpuShare(1, 1), 0.7)).as("not told to end").isLessThan(0.1);
  }

  @Test
  void onlyWhatItsSlotsWouldHaveGivenItCountsAsKept() {
    assertThat(after(new CpuShare(1, 1), 0.3, 1, 0.3).keptFromCpuMs()).isEqualTo(7000);
    assertThat(after(new CpuShare(1, 1), 0.3, 16, 0.3).keptFromCpuMs()).isEqualTo(7000);
    assertThat(after(new CpuShare(4, 1), 1, 2, 0.3).keptFromCpuMs()).isEqualTo(5000);
    assertThat(after(new CpuShare(1, 1), 0, 0, 0.3).keptFromCpuMs()).as("asleep").isZero();
    assertThat(after(new CpuShare(1, 1), 1, 1, 0.3).keptFromCpuMs()).as("idle cores").isZero();
    assertThat(after(new CpuShare(1, 1), 0.3, 1, 1).keptFromCpuMs()).as("not slowed").isZero();
  }

  @Test
  void aSpellOfSlowingBetweenTwoLooksCountsAsKept() {
    CpuShare share = new CpuShare(1, 1);
    share.hasSpeed(0.25);
    share.observe(1, 0.4, 1, 1);
    share.observe(1, 0.4, 1, 1);

    assertThat(share.keptFromCpuMs()).isEqualTo(600);
  }

  @Test
  void aLongSleepIsNotAllTakenForWaitingWhenItsEndIsSeen() {
    CpuShare share = after(new CpuShare(1, 1), 0, 0, 0.3);
    share.observe(0.8, 0, 1, 0.3);

    assertThat(share.keptFromCpuMs()).isEqualTo(450);
  }

  @Test
  void aTaskThatWorksInBurstsAndNeverWaitsGainsLittleTime() {
    assertThat(keptMsInTenMinutesOfBursts()).isLessThan(30_000);
  }

  private static long keptMsInTenMinutesOfBursts() {
    SplittableRandom random = new SplittableRandom(1);
    CpuShare share = new CpuShare(1, 1);
    for (int span = 0; span < 6000; span++) {
      share.observe(SPAN, SPAN / 2, random.nextInt(2), 0.5);
    }
    return share.keptFromCpuMs();
  }
}
