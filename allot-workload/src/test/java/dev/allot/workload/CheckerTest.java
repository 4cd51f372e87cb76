package dev.allot.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.workload.FakePool.Bug;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checker passes a pool that keeps its promises, and names each bug that is planted in it. */
class CheckerTest {
  private static final String FAULTS =
      """
      {"at_s": 10, "do": "kill", "count": 1, "for_s": 20},
      {"at_s": 35, "do": "split", "count": 1, "for_s": 5},
      {"at_s": 45, "do": "pause", "count": 1, "for_s": 25}
      """;

  private static Report run(int runS, String faults, Bug bug) {
    String json =
        """
      {"seed": 1, "run_s": %d, "warmup_s": 5, "pool": [{"peers": 5, "slots": 8}],
       "lanes": {"a": 3, "b": 1},
       "streams": [
        {"lane": "a", "arrival": {"outstanding": 80}, "resubmit": 0.1,
         "duration_ms": {"log_uniform": [1000, 9000]}},
        {"lane": "b", "arrival": {"outstanding": 40}, "duration_ms": {"fixed": 3000}}],
       "faults": [%s]}
      """
            .formatted(runS, faults);
    FakeDriver driver = new FakeDriver(WorkloadFile.parse(json), bug);
    driver.atSecond(runS - 2, () -> driver.pool.refusing = true);
    driver.atSecond(runS + 5, () -> driver.pool.refusing = false);
    return driver.runAndJudge();
  }

  @Test
  void passesASoundPoolThroughFaultsAndTimesItsRecovery() {
    Report report = run(80, FAULTS, Bug.NONE);

    assertThat(report.violations()).isEmpty();
    assertThat(report.results()).isEqualTo(report.accepted()).isGreaterThan(500);
    assertThat(report.cancelled()).isPositive();
    assertThat(report.repeatRuns()).isEqualTo(new Report.RepeatRuns(16, 8, 8, 0, 0, 0));
    assertThat(report.recovery().removedPeers()).isEqualTo(2);
    assertThat(report.recovery().removedWithoutFault()).isZero();
    assertThat(report.recovery().holdingsBackS()).isBetween(15.0, 15.6);
    assertThat(report.recovery().holdingsBackFromRemovalS()).isBetween(0.0, 0.8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LOSES_A_TASK              | an accepted task has no result
          REPEATS_A_RESULT          | a task had more than one result
          FAILS_A_TASK              | a sleeping task was dropped or failed
          FORGETS_KEYS              | one key got two ids
          STORES_WHAT_IT_REFUSES    | a refused task was stored
          STARTS_A_TASK_AGAIN       | a task was started again without cause
          STARTS_AN_ATTEMPT_TWICE   | one attempt was started twice
          INVENTS_A_RUN             | a result names a run that no peer recorded
          CHARGES_THE_LEDGER_TWICE  | a lane spent more than its results were charged
          CHARGES_A_TASK_TWICE      | a task was charged for more than it ran
          OVERFILLS_A_PEER          | a peer ran more than its slots at once
          CHARGES_NOTHING           | a task ran without being paid for
          SKIPS_THE_LEDGER          | a result's charge is missing from the ledger
          OVERSPENDS                | spent and held exceed minted
          LEAKS_ALLOWANCE           | minted allowance is neither spent nor held at the end
          """)
  void namesABugInACalmPool(Bug bug, String what) {
    assertThat(run(40, "", bug).violations()).extracting(Violation::what).contains(what);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          OVERSPENDS_ACROSS_A_SPLIT | the sides of a split together exceed minted
          DOES_NOT_FENCE            | a removed peer had a result recorded
          DOES_NOT_RECLAIM          | a removed peer's holdings were not back in 60 s
          """)
  void namesABugThatOnlyAFaultShows(Bug bug, String what) {
    assertThat(run(80, FAULTS, bug).violations()).extracting(Violation::what).containsExactly(what);
  }

  @Test
  void alsoGivesTheFiguresWithRunsThatALaterFaultThrewAway() {
    String kill = "{\"at_s\": %d, \"do\": \"kill\", \"count\": 2}";
    assertThat(run(620, kill.formatted(300), Bug.NONE).withRunsLostLater()).isNull();

    Report report = run(620, kill.formatted(605), Bug.NONE);
    double healthy = run(620, "", Bug.NONE).figures().utilisation();
    assertThat(report.figures().utilisation()).isLessThan(healthy - 0.0005);
    assertThat(requireNonNull(report.withRunsLostLater()).utilisation())
        .isCloseTo(healthy, within(0.00001));
  }

  private static Report runWithPauses(Bug bug) {
    return runWithPauses(bug, true);
  }

  private static Report runWithPauses(Bug bug, boolean allowed) {
    return runWithPauses(bug, allowed, 1, "");
  }

  private static Report runWithPauses(Bug bug, boolean allowed, long pauseS, String faults) {
    String json =
        """
        {"seed": 1, "run_s": 110, "warmup_s": 10, "pool": [{"peers": 5, "slots": 8}],
         "lanes": {"a": 1, "b": 1},
         "streams": [
          {"lane": "a", "arrival": {"outstanding": 100}, "duration_ms": {"fixed": 4000}},
          {"lane": "b", "arrival": {"outstanding": 100}, "duration_ms": {"fixed": 3000},
           "suspend": %s}],
         "faults": [%s]}
        """
            .formatted(allowed, faults);
    FakeDriver driver = new FakeDriver(WorkloadFile.parse(json), bug);
    driver.pool.pauseMicros = pauseS * 1_000_000;
    return driver.runAndJudge();
  }

  @Test
  void timeSuspendedIsNoService() {
    Report report = runWithPauses(Bug.NONE);

    assertThat(report.violations()).isEmpty();
    assertThat(report.lanes().getLast().servedSlots()).isCloseTo(15, within(0.01));
    assertThat(report.figures().utilisation()).isCloseTo(35 / 40.0, within(0.001));
    assertThat(report.suspension().suspendedTasks()).isCloseTo(0.5, within(0.001));
    assertThat(report.suspension().longestPauseS()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "CHARGES_FOR_A_PAUSE, a task was charged for more than it was given",
    "ONLY_PRETENDS_TO_SUSPEND, a task went faster than its speed"
  })
  void namesABugInSuspension(Bug bug, String what) {
    assertThat(runWithPauses(bug).violations()).extracting(Violation::what).containsExactly(what);
  }

  @ParameterizedTest
  @CsvSource({"60, clock, 0", "61, clock, 1", "61, slow_network, 0"})
  void namesAPauseOverAMinuteThatNoFaultExplains(long pauseS, String fault, int violations) {
    String faults = "{\"at_s\": 0, \"do\": \"%s\", \"count\": 1, \"ms\": 9}".formatted(fault);

    assertThat(runWithPauses(Bug.NONE, true, pauseS, faults).violations())
        .hasSize(violations)
        .allMatch(violation -> violation.what().equals("a task was suspended for over 60 s"));
  }

  @Test
  void namesASuspensionThatTheTaskForbade() {
    assertThat(runWithPauses(Bug.NONE, false).violations())
        .extracting(Violation::what)
        .containsExactly("a task was slowed or suspended against its wish");
  }

  @Test
  void countsWhatMustBeZero() {
    assertThat(run(40, "", Bug.LOSES_A_TASK).lost()).isEqualTo(1);
    assertThat(run(40, "", Bug.REPEATS_A_RESULT).duplicateResults()).isEqualTo(1);
    assertThat(run(40, "", Bug.CHARGES_THE_LEDGER_TWICE).doubleCharges()).isEqualTo(1);
  }

  @Test
  void judgesFairnessOverAFullWindowOnAHealthyNetwork() {
    assertThat(run(610, "", Bug.NONE).violations()).isEmpty();

    Report unfair = run(610, "", Bug.IGNORES_WEIGHTS);
    assertThat(unfair.figures().worstShareError()).isCloseTo(1.0, within(0.02));
    assertThat(unfair.figures().worstShareError20()).isCloseTo(1 / 3.0, within(0.01));
    assertThat(unfair.violations())
        .extracting(Violation::promise)
        .containsExactly(Violation.Promise.FAIRNESS, Violation.Promise.FAIRNESS);

    String lag = "{\"at_s\": 0, \"do\": \"gossip_lag\", \"ms\": %d}";
    assertThat(run(610, lag.formatted(2_000), Bug.IGNORES_WEIGHTS).violations()).isNotEmpty();
    assertThat(run(610, lag.formatted(2_001), Bug.IGNORES_WEIGHTS).violations()).isEmpty();
  }
}
