package dev.allot.workload.judge;

import static dev.allot.workload.dues.JudgeRules.MENDED;
import static dev.allot.workload.dues.JudgeRules.OLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where the mended rules differ. Each run that they let pass stands beside one that must fail. */
class MendedRulesTest {
  private static final String OFF = "a lane is over 5% off its due";
  private static final String STARVED = "a backlogged lane got under half its due";
  private static final String GPU = "'needs': ['gpu']";
  private static final String ALL = "000011112222";
  private static final int END = Scene.END;

  @Test
  void aCapIsRoundedDownToWholeTasksAndNoFurther() {
    Scene two =
        new Scene("'caps': {'l0': 7}", "'slots': 3").backlog(0, 0, END).runs(0, "01", 0, END, 10);
    Scene one =
        new Scene("'caps': {'l0': 7}", "'slots': 3").backlog(0, 0, END).runs(0, "0", 0, END, 10);

    assertThat(two.report(OLD).lanes().getFirst().dueSlots()).isCloseTo(7, within(1e-3));
    assertThat(two.report(MENDED).lanes().getFirst().dueSlots()).isCloseTo(6, within(1e-3));
    assertThat(two.broken(MENDED)).isEmpty();
    assertThat(one.broken(MENDED)).contains(OFF);
  }

  @Test
  void tasksThatCannotShareAPeerAreNotDueToShareOne() {
    Scene scene = new Scene("'never_suspended': ['l0', 'l1']", "'slots': 3", "'slots': 4");
    scene.backlog(0, 0, END).backlog(1, 0, END);

    // Three peers hold x / 3 + x / 4 tasks.
    assertThat(scene.report(MENDED).lanes())
        .allSatisfy(lane -> assertThat(lane.dueSlots()).isCloseTo(36 / 7.0, within(1e-3)));
    assertThat(scene.report(OLD).lanes().getFirst().dueSlots()).isCloseTo(6, within(1e-3));
  }

  /** A lane that is due a whole peer wakes at 10 s. Peer 0 clears at 300 s, the others at 20. */
  @ParameterizedTest
  @CsvSource({"0, false", "20, true", "5, false"})
  void aWideLaneMayWaitForTheWrongPeerIfOnlyBriefTasksRefillIt(int refillS, boolean fails) {
    Scene scene = new Scene("'never_suspended': ['l0'], 'caps': {'l1': 4}", "", "'slots': 4");
    scene.backlog(0, 0, END).backlog(1, 10, END).run(0, "0", 0, 300).run(0, "000", 0, 20);
    if (refillS > 0) {
      scene.runs(0, "000", 20, 300, refillS);
    }
    scene.runs(0, "11112222", 0, END, 20).runs(1, "0", 300, END, 10);

    assertThat(scene.broken(MENDED)).isEqualTo(fails ? List.of(OFF) : List.of());
    assertThat(scene.broken(OLD)).isEqualTo(refillS > 0 ? List.of(OFF) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"0.09, false", "0.3, true"})
  void aTrickleThatNothingHoldsUpMayWaitOneHandOver(double wait, boolean fails) {
    Scene scene = new Scene("", "'arrival': {'per_s': 1}");
    for (int at = 1; at < END - 1; at++) {
      scene.runAfterWaiting(0, "0", wait, at, at + 0.2);
    }

    assertThat(scene.broken(MENDED).contains(OFF)).isEqualTo(fails);
  }

  /** Each task waits 9 s for earlier ones, and is then passed over for so many rounds of 10 s. */
  @ParameterizedTest
  @CsvSource({"1, false", "7, true"})
  void aTrickleThatIsHeldUpMayWaitThreeTimesAsLongAsUnderTheIdeal(int rounds, boolean fails) {
    Scene scene =
        new Scene(
            "", GPU + ", 'arrival': {'outstanding': 40}", GPU + ", 'arrival': {'per_s': 0.02}");
    scene.backlog(0, 0, END).runs(0, "00001111222", 0, END, 10);
    for (int at = 0; at < END; at += 100) {
      int startsAt = at + 10 + 10 * rounds;
      scene.runs(0, "2", at, startsAt, 10).runs(0, "2", startsAt + 10, at + 100, 10);
      scene.runAfterWaiting(1, "2", startsAt - at - 1, startsAt, startsAt + 10);
    }

    assertThat(scene.broken(OLD)).contains(OFF);
    assertThat(scene.broken(MENDED))
        .matches(broken -> fails ? broken.contains(OFF) : broken.isEmpty());
  }

  /** As the shorter wait above, but the slot idles for the second half of it. */
  @Test
  void theIdealsWaitExcusesNoTimeInWhichThereWasRoom() {
    Scene scene =
        new Scene(
            "", GPU + ", 'arrival': {'outstanding': 40}", GPU + ", 'arrival': {'per_s': 0.02}");
    scene.backlog(0, 0, END).runs(0, "00001111222", 0, END, 10);
    for (int at = 0; at < END; at += 100) {
      scene.run(0, "2", at, at + 10).runs(0, "2", at + 30, at + 100, 10);
      scene.runAfterWaiting(1, "2", 19, at + 20, at + 30);
    }

    assertThat(scene.broken()).containsExactly(OFF);
  }

  /** Peer 0 is never refilled, and the others are every 20 s. The wide lane gets nothing. */
  @Test
  void aPeerThatOnlyHostsServicesDoesNotDrainForEver() {
    Scene scene = new Scene("'never_suspended': ['l0'], 'caps': {'l1': 4}", "", "'slots': 4");
    scene.backlog(0, 0, END).backlog(1, 10, END);
    scene.run(0, "0000", 0, END).runs(0, "11112222", 0, END, 20);

    assertThat(scene.broken()).contains(OFF);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "11, true"})
  void noTaskIsEvictedForEver(int times, boolean fails) {
    Scene scene = new Scene("", "'preemptible': true").evicted(0, times, 10, 0.05);

    assertThat(scene.broken(MENDED))
        .isEqualTo(fails ? List.of("a task was evicted over 10 times") : List.of());
    assertThat(scene.broken(OLD)).isEmpty();
  }

  @Test
  void anEvictedTaskMayNotWaitOnAnIdlePool() {
    Scene scene = new Scene("", "'preemptible': true").evicted(0, 1, 10, 400);

    assertThat(scene.broken(MENDED)).contains(OFF);
    assertThat(scene.broken(OLD)).isEmpty();
  }

  /** The first lane holds every device until 700 s, with tasks that began at 0. */
  @ParameterizedTest
  @CsvSource({"0, true", "10, false"})
  void onlyTasksFromBeforeItWokeExcuseALaneUnderHalfItsDue(double wakesAt, boolean fails) {
    Scene scene = new Scene("", GPU, GPU).backlog(0, 0, END).backlog(1, wakesAt, END);
    scene.run(0, ALL, 0, 700).runs(0, "001122", 700, END, 10).runs(1, "001122", 700, END, 10);

    assertThat(scene.broken(OLD)).isEmpty();
    assertThat(scene.broken(MENDED)).hasSize(fails ? 1 : 0).allMatch(STARVED::equals);
  }

  @ParameterizedTest
  @CsvSource({
    "001122, ''",
    "012, 'slots idled while work fitted them'",
    "0001122, two tasks shared a device"
  })
  void countedDevicesMustBeUsedAndNotShared(String peers, String violation) {
    Scene scene =
        new Scene("", "'devices': {'fpga': 1}").backlog(0, 0, END).runs(0, peers, 0, END, 10);

    assertThat(scene.broken())
        .matches(broken -> violation.isEmpty() ? broken.isEmpty() : broken.contains(violation));
  }
}
