package dev.allot.workload.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Span;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.TaskLog;
import dev.allot.workload.report.Report;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each planted violation stands beside the nearest run that must pass. */
class FairnessTest {
  private static final String OFF = "a lane is over 5% off its due";
  private static final String IDLE = "slots idled while work fitted them";
  private static final String ALL = "000011112222";
  private static final String HALF = "001122";
  private static final String GPU = "'needs': ['gpu']";
  private static final String LARGE = "'memory_mb': 1024, 'memory_limit_mb': 1024";
  private static final int END = Scene.END;

  /** Both lanes have a backlog, the second from that time. */
  private static Scene twoLanes(String settings, String first, String second, double wakesAt) {
    return new Scene(settings, first, second).backlog(0, 0, END).backlog(1, wakesAt, END);
  }

  @Test
  void slowedTasksCountForTheirSpeed() {
    Report report =
        twoLanes("", "", "", 100)
            .run(0, ALL, 0, END, 100, END, 0.5)
            .runs(1, HALF, 100, END, 10)
            .report();

    assertThat(report.violations()).isEmpty();
    assertThat(report.windows().judgedWindows()).isEqualTo(301);
    assertThat(report.lanes().getFirst().servedSlots()).isCloseTo(7, within(1e-3));
    assertThat(report.lanes().getFirst().slowdownP99()).isCloseTo(900 / 500.0, within(1e-3));
    assertThat(report.lanes().getLast().slowdownP99()).isCloseTo(1, within(1e-3));
    assertThat(report.suspension().suspendedTasks()).isZero();
  }

  @Test
  void aWindowAfterTheFirstIsJudged() {
    Scene scene = twoLanes("", "", "", 0).runs(0, HALF, 0, END, 10);
    scene.runs(1, HALF, 0, 850, 10).runs(0, HALF, 850, END, 10);

    assertThat(scene.report().figures().worstShareError()).isLessThan(0.001);
    assertThat(scene.broken()).containsExactly(OFF);
  }

  @ParameterizedTest
  @CsvSource({HALF + ", true", ALL + ", false"})
  void aLaneIsJudgedThoughAnotherHasTasksOnSeveralMachines(String peers, boolean fails) {
    Scene scene = new Scene("", "", "'machines': 2").backlog(0, 0, END);
    scene.runs(0, peers, 0, END, 10);

    assertThat(scene.broken().contains(OFF)).isEqualTo(fails);
  }

  /** The gang waits for all three peers. The other two lanes must lose alike, as they can. */
  @ParameterizedTest
  @CsvSource({"00, 11, false", "0, 011, true"})
  void aGangThatGathersExcusesOnlyEachLanesPart(String first, String second, boolean fails) {
    Scene scene = new Scene("", "", "", "'machines': 3, 'slots': 4");
    IntStream.range(0, 3).forEach(stream -> scene.backlog(stream, 0, END));
    scene.runs(0, first, 0, END, 10).runs(1, second, 0, END, 10);

    assertThat(scene.broken().contains(OFF)).isEqualTo(fails);
  }

  @Test
  void itDoesNotExcuseTheWaitOfALaneWithinItsShare() {
    Scene scene = new Scene("", "", "'machines': 3, 'slots': 4").backlog(1, 0, END);
    scene.runAfterWaiting(0, "0", 300, 400, 401);

    assertThat(scene.broken()).contains(OFF);
  }

  @Test
  void aPoolThatIdlesInTheRightRatioFails() {
    Scene scene = twoLanes("", "", "", 0).runs(0, "012", 0, END, 10).runs(1, "012", 0, END, 10);

    assertThat(scene.broken()).containsExactly(OFF, IDLE);
    assertThat(scene.report().idleSlotSeconds().unexplained()).isCloseTo(3600, within(60.0));
  }

  @ParameterizedTest
  @CsvSource({"0.09, false", "0.2, true"})
  void aHandOverMayTakeATenthOfASecond(double gap, boolean fails) {
    Scene scene = new Scene("", "").backlog(0, 0, END);
    IntStream.range(0, END / 3).forEach(i -> scene.run(0, ALL, 3 * i + gap, 3 * i + 3));

    assertThat(scene.broken().contains(IDLE)).isEqualTo(fails);
  }

  /** The first lane holds all from 0 to 400 s, and the second wakes at 10 s. */
  private static Scene handedOnLate(String settings, String first, String second) {
    return twoLanes(settings, first, second, 10)
        .run(0, ALL, 0, 400)
        .runs(0, HALF, 400, END, 10)
        .runs(1, HALF, 400, END, 10);
  }

  @Test
  void earlierTasksExcuseAShortfallOnlyIfTheyCannotBeSqueezed() {
    assertThat(handedOnLate("", GPU, GPU).broken()).isEmpty();
    assertThat(handedOnLate("", LARGE, LARGE).broken()).isEmpty();
    assertThat(handedOnLate("'never_suspended': ['l0']", "", "").broken()).isEmpty();
    assertThat(handedOnLate("", "", "").broken()).containsExactly(OFF);
    assertThat(handedOnLate("", "'memory_limit_mb': 1024", "").broken()).containsExactly(OFF);
  }

  @Test
  void aDeviceThatComesFreeMustGoToTheLaneThatWaits() {
    Scene scene = twoLanes("", GPU, GPU, 10).runs(0, ALL, 0, 400, 100);
    scene.runs(0, HALF, 400, END, 10).runs(1, HALF, 400, END, 10);

    assertThat(scene.broken()).containsExactly(OFF);
  }

  @Test
  void aDeviceMayBeLentInTheMomentThatNothingWaits() {
    Scene scene = new Scene("", GPU, GPU).backlog(0, 0, END).run(0, "00001111222", 0, END);
    for (int at = 0; at < END; at += 30) {
      scene.run(0, "2", at, at + 30).backlog(1, at + 0.001, at + 29.999);
    }

    assertThat(scene.broken()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void aDebtorMayLeaveAPauseIdleAndMustNotFillIt(boolean fills, int violations) {
    Scene scene =
        new Scene("", LARGE, LARGE).backlog(0, 0, END).backlog(1, 10, 500).backlog(1, 550, END);
    scene.run(0, ALL, 0, 400).runs(0, HALF, 400, END, 10).runs(1, HALF, 400, 500, 10);
    if (fills) {
      scene.run(0, HALF, 500, END);
    } else {
      scene.runs(1, HALF, 550, END, 10);
      assertThat(scene.report().idleSlotSeconds().debtor()).isCloseTo(300, within(10.0));
    }

    assertThat(scene.broken()).hasSize(violations).allMatch(OFF::equals);
  }

  @Test
  void aLaneThatProgressesAndFinishesNothingIsCaught() {
    String busy = "'arrival': {'outstanding': 20}";
    Scene scene = new Scene("", busy, busy).backlog(0, 0, END).backlog(1, 0, END);
    scene.runs(0, HALF, 0, END, 10).run(1, HALF, 0, END);

    assertThat(scene.broken())
        .singleElement()
        .asString()
        .endsWith("crediting tasks as they finish");
  }

  @Test
  void slotsMayGatherForAWideTask() {
    Scene scene = new Scene("'never_suspended': ['l0']", "", "'slots': 4").backlog(0, 0, END);
    scene
        .backlog(1, 10, END)
        .run(0, "01", 0, END)
        .run(0, "0001112222", 0, 100)
        .runs(1, "2", 100, END, 10);

    assertThat(scene.broken()).isEmpty();
    assertThat(scene.report().idleSlotSeconds().gathering()).isCloseTo(3000, within(10.0));
  }

  /** The first lane owes for 400 s of the whole pool. Then each of three lanes is due one peer. */
  @ParameterizedTest
  @CsvSource({
    "0, 1111, 2222, false, false",
    "0, 1111, 2, true, false",
    "0, 1, 2, true, true",
    "01, '', 2, true, true"
  })
  void aDebtorIsCaughtIfItGathersForEverOrOnTwoPeersOrWhileItIsATaskAhead(
      String wide, String second, String third, boolean off, boolean idle) {
    Scene scene = new Scene("'never_suspended': ['l0']", "'slots': 4", "", "").backlog(0, 0, END);
    scene.backlog(1, 10, END).backlog(2, 10, END).run(0, "012", 0, 400);
    scene.runs(0, wide, 400, END, 10).runs(1, second, 400, END, 10).run(2, third, 400, END);

    assertThat(scene.broken().contains(IDLE)).isEqualTo(idle);
    assertThat(scene.broken().contains(OFF)).isEqualTo(off);
  }

  @Test
  void aPeerThatHasGatheredEnoughForADebtorExcusesNoMore() {
    Scene scene = new Scene("'never_suspended': ['l0']", "'slots': 4", "", "").backlog(0, 0, END);
    scene.backlog(1, 10, END).backlog(2, 10, END).run(0, "012", 0, 400);
    scene.runs(0, "0", 400, END, 10).runs(1, "11", 400, END, 10).runs(2, "11", 400, END, 10);

    assertThat(scene.broken()).containsExactly(OFF, IDLE);
  }

  /** One slot of the lane's six has all its progress, and finishes only after the window. */
  @Test
  void aLaneThatFinishesASixthTooLittleIsCaught() {
    String busy = "'arrival': {'outstanding': 20}";
    Scene scene = new Scene("", busy, busy).backlog(0, 0, END).backlog(1, 0, END);
    scene.runs(0, HALF, 0, END, 10).runs(1, "00112", 0, END, 10).run(1, "2", 0, END);

    assertThat(scene.broken())
        .singleElement()
        .asString()
        .endsWith("crediting tasks as they finish");
  }

  @Test
  void permitsMayGatherForAWideTask() {
    Scene scene = new Scene("'caps': {'l0': 4}", "", "").backlog(0, 0, END).run(0, "0", 0, END);
    Scene wide = new Scene("'caps': {'l0': 4}", "", "'lane': 'l0', 'slots': 4").backlog(0, 0, END);

    assertThat(scene.broken()).containsExactly(OFF, IDLE);
    assertThat(wide.backlog(1, 0, END).run(0, "0", 0, END).broken()).isEmpty();
  }

  @Test
  void noSuspendLeavesSlotsIdleOnlyBeyondTheSureShare() {
    Scene atShare =
        new Scene("", "'suspend': false").backlog(0, 0, END).runs(0, "0000", 0, END, 10);
    Scene under = new Scene("", "'suspend': false").backlog(0, 0, END).runs(0, "000", 0, END, 10);

    assertThat(atShare.broken()).isEmpty();
    assertThat(atShare.report().idleSlotSeconds().noSuspend()).isCloseTo(4800, within(10.0));
    assertThat(under.broken()).containsExactly(OFF, IDLE);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "1024, true"})
  void onlyATaskThatGrowsIsPausedForMemory(int fromMb, boolean fails) {
    Scene scene = new Scene("", LARGE + ", 'grows_from_mb': " + fromMb).backlog(0, 0, END);
    scene.run(0, "11112222", 0, END).run(0, "0000", 0, END, 100, 150, 0).run(0, "0", 100, 150);

    assertThat(scene.broken().contains(IDLE)).isEqualTo(fails);
  }

  @ParameterizedTest
  @CsvSource({"012, true, true", "0, true, false", "012, false, false"})
  void aFullCpuExcusesOnlyLanesThatGetTheirStarts(String second, boolean full, boolean passes) {
    Scene scene = twoLanes("", "", "", 0).runs(0, "012", 0, END, 0.5).runs(1, second, 0, END, 0.5);
    IntStream.rangeClosed(1, END)
        .forEach(s -> scene.runs.cpuRead(Workload.micros(s), full ? 1 : 0.5));

    assertThat(scene.broken().isEmpty()).isEqualTo(passes);
  }

  @Test
  void aBusyMomentWithoutAStartDoesNotMakeALaneFarOff() {
    Scene scene =
        twoLanes("", "", "", 0).runs(0, "000011", 0, END, 0.5).runs(1, "11222", 0, END, 5);
    scene.runs(1, "2", 0, 302, 5).runs(1, "2", 304, END, 5);
    IntStream.rangeClosed(1, END)
        .forEach(s -> scene.runs.cpuRead(Workload.micros(s), s == 303 ? 1 : 0.5));

    assertThat(scene.report().lanes()).allMatch(lane -> Math.abs(lane.error()) < 0.01);
  }

  @Test
  void aFullCpuDoesNotExcuseHoldingBackLongTasks() {
    Scene scene = twoLanes("", "", "", 0).runs(0, "012", 0, END, 0.5).runs(1, "012", 0, END, 300);
    IntStream.rangeClosed(1, END).forEach(s -> scene.runs.cpuRead(Workload.micros(s), 1));

    assertThat(scene.broken()).containsExactly(OFF, IDLE);
  }

  @Test
  void aSlowLinkExcusesOnlyItsOwnPeer() {
    Scene scene =
        twoLanes("", "", "", 0).runs(0, "00001111222", 0, END, 10).runs(1, "2", 0, END, 10);
    Span always = new Span(0, TaskLog.NEVER);
    scene.history.strikes().add(new History.Strike(Fault.Kind.SLOW_NETWORK, "2", always));

    assertThat(scene.broken()).containsExactly(OFF);
  }

  @ParameterizedTest
  @CsvSource({"0000, true", "00001, false"})
  void aLaneWithinItsSureShareIsNeverSlowed(String peers, boolean fails) {
    assertThat(new Scene("", "").run(0, peers, 0, END, 100, 101, 0.9).broken())
        .isEqualTo(
            fails
                ? List.of("a task was slowed while its lane stayed within its sure share")
                : List.of());
  }

  @Test
  void whatIsNeverSlowedIsNot() {
    for (Scene scene :
        List.of(
            new Scene("'never_suspended': ['l0']", ""),
            new Scene("", GPU),
            new Scene("", "'suspend': false"))) {
      assertThat(scene.run(0, ALL, 0, END, 100, 101, 0.9).broken())
          .contains("a task was slowed or suspended against its wish");
    }
  }

  @Test
  void slowingFreesNeitherADeviceNorAPermit() {
    Scene devices = new Scene("", GPU).run(0, "0000", 0, END, 100, 101, 0.5).run(0, "0", 100, 101);
    Scene permits =
        new Scene("'caps': {'l0': 4}", "")
            .run(0, "0000", 0, END, 100, 101, 0.5)
            .run(0, "0", 100, 101);

    assertThat(devices.broken()).contains("two tasks shared a device");
    assertThat(permits.broken()).contains("a lane held more slots than its cap");
  }

  @Test
  void speedsMustAddUpToThePeersSlots() {
    assertThat(new Scene("", "").run(0, ALL, 0, END, 100, 101, 0.76).run(0, "0", 100, 101).broken())
        .containsExactly("a peer ran more than its slots at once");
  }
}
