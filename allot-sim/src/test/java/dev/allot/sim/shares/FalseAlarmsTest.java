package dev.allot.sim.shares;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.workload.dues.JudgeRules;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.judge.Judge;
import dev.allot.workload.report.Report;
import dev.allot.workload.twin.Twin;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs that the judge must let pass. */
class FalseAlarmsTest {
  @Test
  @Tag("sweep")
  void aLuckyDrawForTheIdealSetsNoBarAndTheFigureIsStillGiven() {
    Report report = ShareTrial.report(910072);

    assertThat(report.ideal().worstShareErrorAtFinish()).isLessThan(0.03);
    assertThat(report.figures().worstShareErrorAtFinish()).isNotNull();
    assertThat(report.violations()).isEmpty();
  }

  @Test
  @Tag("sweep")
  void aPeerMayDrainForTheWideTaskOfALaneThatOnceHeldOthersUp() {
    assertThat(ShareTrial.report(910154).violations()).isEmpty();
  }

  @Test
  void peersWithNoSlotsAreJudged() {
    String workload =
        """
        {"run_s": 620, "warmup_s": 20,
         "pool": [{"peers": 3, "slots": 0}, {"peers": 2, "slots": 4}],
         "lanes": {"a": 1, "b": 3},
         "streams": [
           {"lane": "a", "arrival": {"outstanding": 20}, "duration_ms": {"fixed": 2000}, "memory_limit_mb": 100},
           {"lane": "b", "arrival": {"outstanding": 20}, "duration_ms": {"fixed": 2000}}]}
        """;

    assertThat(
            Judge.judge(Twin.play(WorkloadFile.parse(workload), Set.of()), JudgeRules.MENDED)
                .violations())
        .isEmpty();
  }
}
