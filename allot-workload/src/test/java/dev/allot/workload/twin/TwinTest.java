package dev.allot.workload.twin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.history.Evidence;
import dev.allot.workload.history.History;
import dev.allot.workload.judge.Judge;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.Violation;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The twin passes the judge, and fails it once a bug is planted. */
class TwinTest {
  private static final String OFF = "a lane is over 5% off its due";

  /** A lane that is due two whole peers wakes on a pool that is full of long tasks. */
  private static final Workload WIDE_WAKES =
      WorkloadFile.parse(
          """
          {"seed": 1, "run_s": 1200, "warmup_s": 600, "pool": [{"peers": 20, "slots": 8}],
           "lanes": {"narrow": 9, "wide": 1},
           "streams": [
             {"lane": "narrow", "arrival": {"outstanding": 320}, "duration_ms": {"log_uniform": [20000, 600000]}},
             {"lane": "wide", "arrival": {"outstanding": 8}, "duration_ms": {"fixed": 20000}, "from_s": 600,
              "slots": 8, "memory_mb": 16000, "memory_limit_mb": 32768}]}
          """);

  private static final Workload PLAIN =
      WorkloadFile.parse(
          """
          {"seed": 1, "run_s": 620, "warmup_s": 20, "pool": [{"peers": 4, "slots": 8}],
           "lanes": {"a": 1, "b": 1, "web": 1},
           "streams": [
             {"lane": "a", "arrival": {"outstanding": 64}, "duration_ms": {"log_uniform": [2000, 60000]}},
             {"lane": "b", "arrival": {"outstanding": 64}, "duration_ms": {"log_uniform": [2000, 9000]}},
             {"lane": "web", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 200}, "watch_wait": true}]}
          """);

  private static Report mended(Workload workload, TwinRule... without) {
    return Judge.judge(Twin.play(workload, Set.of(without)), JudgeRules.MENDED);
  }

  @Test
  void aSeedRepeatsAndPassesWithNoWait() {
    Report report = mended(PLAIN);

    assertThat(report.violations()).isEmpty();
    assertThat(report.figures().startWaitMaxMs()).isZero();
    assertThat(mended(PLAIN)).isEqualTo(report);
  }

  @ParameterizedTest
  @EnumSource
  void bothJudgesSeeAWeightThatIsAFifthOff(JudgeRules rules) {
    Evidence evidence = Twin.play(PLAIN, Set.of());
    evidence.history().weights().add(new History.Weights(0, Map.of("a", 1.2)));

    assertThat(Judge.judge(evidence, rules).violations()).extracting(Violation::what).contains(OFF);
  }

  @ParameterizedTest
  @EnumSource
  void bothJudgesSeeATrickleWaitThatSlowingWouldHaveSpared(JudgeRules rules) {
    Report report = Judge.judge(Twin.play(PLAIN, Set.of(TwinRule.SLOW)), rules);

    assertThat(report.violations())
        .flatExtracting(Violation::records)
        .anyMatch(record -> record.contains("web was due"));
  }

  @Test
  void aWideLaneThatWakesNeedsReservationsButNoForesight() {
    assertThat(mended(WIDE_WAKES).violations()).isEmpty();
    assertThat(mended(WIDE_WAKES, TwinRule.RESERVE).violations())
        .extracting(Violation::what)
        .contains(OFF);
    assertThat(Judge.judge(Twin.play(WIDE_WAKES, Set.of()), JudgeRules.OLD).violations())
        .extracting(Violation::what)
        .contains(OFF);
  }

  /** Among so many peers, a few always look as if they drained. */
  @Test
  void aPeerThatDrainsByChanceAndIsRefilledExcusesNothing() {
    Workload steady =
        WorkloadFile.parse(
            """
          {"seed": 1, "run_s": 620, "warmup_s": 20, "pool": [{"peers": 100, "slots": 8}],
           "lanes": {"narrow": 9, "wide": 1},
           "streams": [
             {"lane": "narrow", "arrival": {"outstanding": 1600}, "duration_ms": {"log_uniform": [60000, 600000]}},
             {"lane": "wide", "arrival": {"outstanding": 20}, "duration_ms": {"fixed": 20000}, "from_s": 10,
              "slots": 8, "memory_mb": 16000, "memory_limit_mb": 32768}]}
          """);

    assertThat(mended(steady).violations()).isEmpty();
    assertThat(mended(steady, TwinRule.RESERVE).violations())
        .extracting(Violation::what)
        .contains(OFF);
  }

  @Test
  void evictionGivesItItsShareSoonerAndOnlyByOptIn() {
    Report waiting = mended(WIDE_WAKES);
    Report evicting = mended(WIDE_WAKES.allPreemptible());

    assertThat(waiting.repeatRuns().total()).isZero();
    assertThat(evicting.violations()).isEmpty();
    assertThat(evicting.repeatRuns().evicted()).isPositive();
    assertThat(evicting.lanes().getLast().servedSlots())
        .isGreaterThan(1.5 * waiting.lanes().getLast().servedSlots());
  }

  @Test
  void itRefusesFaults() {
    Workload killed =
        WorkloadFile.parse(
            """
            {"run_s": 1, "pool": [{"peers": 3, "slots": 1}], "lanes": {"a": 1},
             "streams": [{"lane": "a", "arrival": {"per_s": 1}, "duration_ms": {"fixed": 1}}],
             "faults": [{"at_s": 0, "do": "kill", "count": 1}]}
            """);

    assertThatThrownBy(() -> mended(killed)).hasMessageContaining("no fault but a reweight");
  }
}
