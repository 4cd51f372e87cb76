package dev.allot.sim.shares;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import dev.allot.sim.Simulation;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.Report;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small pools on which every peer has more tasks than slots. */
class CrowdedPeersTest {
  private static final Supplier<Report> HEAD_START =
      Suppliers.memoize(CrowdedPeersTest::runWithAHeadStart);

  /** This is seed 1 of the black box's {@code drawn-mix}. */
  @Test
  void tasksThatDeclareAWholePeersMemoryAndUseLittleGetTheirShare() {
    Report report =
        run(
            """
            {"seed": 1, "run_s": 150, "warmup_s": 50,
             "pool": [{"peers": 1, "slots": 8, "memory_mb": 1024, "devices": {"gpu": 2}},
                      {"peers": 2, "slots": 4, "memory_mb": 512, "devices": {"gpu": 2}},
                      {"peers": 1, "slots": 4, "memory_mb": 512}],
             "lanes": {"a": 1, "b": 5, "c": 2, "d": 2},
             "streams": [
               {"lane": "a", "arrival": {"outstanding": 36}, "duration_ms": {"log_uniform": [2000, 15000]}, "memory_mb": 2, "slots": 2},
               {"lane": "b", "arrival": {"outstanding": 36}, "duration_ms": {"log_uniform": [2000, 15000]}, "memory_mb": 2, "memory_limit_mb": 256},
               {"lane": "c", "arrival": {"outstanding": 21}, "duration_ms": {"log_uniform": [300, 1500]}, "memory_mb": 2, "memory_limit_mb": 1024, "from_s": 6},
               {"lane": "d", "arrival": {"outstanding": 56}, "duration_ms": {"log_uniform": [300, 1500]}, "memory_mb": 2, "memory_limit_mb": 128, "devices": {"gpu": 1}}]}
            """);

    assertWithin(0.05, report);
  }

  @Test
  @Tag("sweep")
  void labelsThatNobodyNeedsLeaveNoPeerLessCrowded() {
    String lanes = IntStream.range(0, 30).mapToObj("\"t%d\": 1"::formatted).collect(joining(","));
    String stream =
        """
        {"lane": "t%d", "arrival": {"outstanding": 3}, "duration_ms": {"log_uniform": [3000, 9000]}}\
        """;
    String streams = IntStream.range(0, 30).mapToObj(stream::formatted).collect(joining(","));
    Report report =
        run(
            """
            {"seed": 1, "run_s": 200, "warmup_s": 60, "shards": 1,
             "pool": [{"peers": 3, "slots": 4}, {"peers": 2, "slots": 8, "labels": ["ssd"]}],
             "lanes": {"big": 40, "mid": 10, %s},
             "streams": [
               {"lane": "big", "arrival": {"outstanding": 40}, "duration_ms": {"fixed": 300000}, "from_s": 5},
               {"lane": "mid", "arrival": {"outstanding": 40}, "duration_ms": {"fixed": 300000}},
               %s]}
            """
                .formatted(lanes, streams));

    assertWithin(0.05, report);
  }

  @Test
  @Tag("sweep")
  void aTeamThatHadThePoolToItselfForAMomentFinishesMostOfItsShare() {
    Report report = HEAD_START.get();

    assertWithin(0.05, report);
    assertThat(report.lanes())
        .allSatisfy(lane -> assertThat(lane.errorAtFinish()).as(lane.lane()).isGreaterThan(-0.25));
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail("it starts far more tasks than its share will finish, and they are all slowed")
  void itFinishesAllOfItsShare() {
    assertThat(HEAD_START.get().lanes())
        .allSatisfy(lane -> assertThat(lane.errorAtFinish()).as(lane.lane()).isGreaterThan(-0.05));
  }

  private static Report runWithAHeadStart() {
    String others =
        """
        {"lane": "t%d", "arrival": {"outstanding": 40}, "duration_ms": {"log_uniform": [5000, 60000]}, "from_s": 2}\
        """;
    return run(
        """
            {"seed": 1, "run_s": 605, "warmup_s": 5,
             "pool": [{"peers": 12, "slots": 8}],
             "lanes": {"first": 1, "t0": 9, "t1": 9, "t2": 9},
             "streams": [
               {"lane": "first", "arrival": {"outstanding": 150}, "duration_ms": {"log_uniform": [30000, 120000]}},
               %s]}
            """
            .formatted(IntStream.range(0, 3).mapToObj(others::formatted).collect(joining(","))));
  }

  private static Report run(String workload) {
    return Simulation.run(WorkloadFile.parse(workload));
  }

  private static void assertWithin(double error, Report report) {
    assertThat(report.violations()).isEmpty();
    assertThat(report.lanes())
        .allSatisfy(lane -> assertThat(lane.error()).as(lane.lane()).isBetween(-error, error));
  }
}
