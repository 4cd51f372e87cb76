package dev.allot.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.allot.api.Json;
import dev.allot.workload.FakePool.Bug;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.report.LaneShare;
import dev.allot.workload.report.Report;
import dev.allot.workload.report.ReportText;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The load, the fault schedule and the figures, on a pool whose behaviour is known. */
class RunTest {
  private static final String BACKLOG =
      """
      {"lane": "a", "arrival": {"outstanding": 200}, "duration_ms": {"log_uniform": [500, 1500]}}
      """;

  private static FakeDriver driver(long seed, String streams, String faults) {
    String json =
        """
        {"seed": %d, "run_s": 60, "warmup_s": 10, "pool": [{"peers": 5, "slots": 8}],
         "lanes": {"a": 3, "b": 1}, "streams": [%s], "faults": [%s]}
        """
            .formatted(seed, streams, faults);
    return new FakeDriver(WorkloadFile.parse(json), Bug.NONE);
  }

  @Test
  void aSeedRepeatsExactly() {
    String faults = "{\"at_s\": 9, \"do\": \"kill\", \"fraction\": 0.4, \"for_s\": 20}";
    Report first = driver(1, BACKLOG, faults).runAndJudge();

    assertThat(driver(1, BACKLOG, faults).runAndJudge()).isEqualTo(first);
    assertThat(driver(2, BACKLOG, faults).runAndJudge().accepted()).isNotEqualTo(first.accepted());
  }

  @Test
  void carriesOutEveryFaultAtItsTime() {
    FakeDriver driver =
        driver(
            1,
            BACKLOG,
            """
            {"at_s": 1, "do": "gossip_lag", "ms": 500, "for_s": 1},
            {"at_s": 3, "do": "clock", "count": 1, "ms": -70, "for_s": 1},
            {"at_s": 8, "do": "rollback", "count": 1, "age_s": 3, "for_s": 1},
            {"at_s": 10, "do": "wipe", "count": 1, "for_s": 1, "every_s": 2, "times": 2},
            {"at_s": 20, "do": "split", "count": 2, "over_s": 2, "for_s": 3},
            {"at_s": 25, "do": "slow_disk", "count": 1, "ms": 80, "for_s": 1},
            {"at_s": 27, "do": "slow_network", "count": 1, "ms": 20, "loss": 0.25, "for_s": 1},
            {"at_s": 30, "do": "leave", "count": 1, "for_s": 1},
            {"at_s": 40, "do": "join", "count": 1, "for_s": 30}
            """);
    Report report = driver.runAndJudge();

    assertThat(driver.acts)
        .map(act -> act.replaceAll(" [0-4]$", ""))
        .containsExactly(
            "1 lag 500",
            "2 lag",
            "3 clock -70",
            "4 clock",
            "5 copy",
            "8 kill",
            "8 restore",
            "9 start",
            "10 kill",
            "10 wipe",
            "11 start",
            "12 kill",
            "12 wipe",
            "13 start",
            "20 splits [1]",
            "21 splits [2]",
            "23 splits [1]",
            "24 splits []",
            "25 disk 80",
            "26 disk",
            "27 network 20 0.25",
            "28 network 0 0.0",
            "30 leave",
            "35 start",
            "40 start 5",
            "70 leave 5");
    assertThat(report.violations()).isEmpty();
    assertThat(report.repeatRuns().left()).isEqualTo(8);
  }

  @Test
  void theLoadWaitsUntilTheFeedIsPastEarlierResults() {
    FakeDriver driver = driver(1, BACKLOG, "");
    long passedAtMicros = driver.nowMicros() + 20_000_000;
    driver.pool.passingOver = true;
    driver.afterMicros(20_000_000, () -> driver.pool.passingOver = false);

    assertThat(driver.runAndJudge().violations()).isEmpty();
    assertThat(driver.run.history().originMicros()).isGreaterThan(passedAtMicros);
  }

  @Test
  void saysSoWhenAFaultFindsTooFewPeers() {
    String faults =
        """
        {"at_s": 1, "do": "kill", "count": 3, "for_s": 9}, {"at_s": 2, "do": "kill", "count": 3, "for_s": 1}
        """;
    assertThat(driver(1, BACKLOG, faults).runAndJudge().notes())
        .contains("the kill at 2.000 s found 2 running peers, and wanted 3");
  }

  @Test
  void aRefusedTaskKeepsItsFirstTime() {
    String watched =
        """
        {"lane": "b", "arrival": {"per_s": 20}, "duration_ms": {"fixed": 50}, "watch_wait": true}
        """;
    FakeDriver driver = driver(1, watched, "");
    driver.atSecond(20, () -> driver.pool.refusing = true);
    driver.atSecond(25, () -> driver.pool.refusing = false);
    Report report = driver.runAndJudge();

    assertThat(report.figures().watchedTasks()).isBetween(900, 1100);
    assertThat(report.figures().startWaitP50Ms()).isEqualTo(1.0);
    assertThat(report.figures().startWaitP99Ms()).isBetween(4000.0, 5500.0);
    assertThat(report.longestStallS()).isBetween(4.7, 5.2);
    assertThat(report.unaccepted()).isZero();
  }

  @Test
  void aClosedLoopGoesOnHoweverManyKeysItHasGivenUp() {
    String deep =
        """
        {"lane": "a", "arrival": {"outstanding": 2000}, "duration_ms": {"fixed": 10}}
        """;
    FakeDriver driver = driver(1, deep, "{\"at_s\": 1, \"do\": \"split\", \"count\": 3}");
    driver.atSecond(1, () -> driver.pool.refusing = true);
    driver.atSecond(50, () -> driver.pool.refusing = false);
    Report report = driver.runAndJudge();

    assertThat(report.unaccepted()).isGreaterThan(20_000);
    assertThat(report.figures().utilisation()).isCloseTo(10 / 50.0, within(0.02));
  }

  @Test
  void dueFollowsDemandAndReweights() {
    String onOff =
        """
        {"lane": "b", "arrival": {"outstanding": 40}, "duration_ms": {"fixed": 100},
         "from_s": 10, "on_s": 10, "off_s": 15}
        """;
    String reweight = "{\"at_s\": 30, \"do\": \"reweight\", \"lanes\": {\"b\": 3}}";
    Report report = driver(1, BACKLOG + "," + onOff, reweight).runAndJudge();

    // Of 40 slots, b is due 10 for 10 s and 20 for 10 s, and its backlog takes 0.6 s more in all.
    LaneShare b = report.lanes().getLast();
    assertThat(b.dueSlots()).isCloseTo((10 * 10 + 20 * 10 + 8) / 50.0, within(0.15));
    assertThat(b.backlogged()).isFalse();
    assertThat(report.figures().backloggedLanes()).isEqualTo(1);
    assertThat(report.figures().worstShareError()).isLessThan(0.01);
    assertThat(report.figures().utilisation()).isCloseTo(1.0, within(1e-9));
    assertThat(report.figures().timeToShareS()).isBetween(0.2, 1.2);
  }

  @Test
  void tasksThatAreNeverSuspendedAreDueOnlyTheSureShare() {
    Report report =
        driver(1, BACKLOG.replace("\"a\",", "\"b\", \"suspend\": false,"), "").runAndJudge();

    assertThat(report.lanes().getFirst().dueSlots()).isCloseTo(10, within(1e-6));
    assertThat(report.figures().worstShareError()).isCloseTo(3, within(1e-6));
  }

  @Test
  void sendsEveryTaskOfABurst() {
    String bursts =
        """
        {"lane": "a", "arrival": {"burst": 25000, "every_s": 40}, "duration_ms": {"fixed": 10}}
        """;
    assertThat(driver(1, bursts, "").runAndJudge().results()).isEqualTo(50_000);
  }

  @Test
  void reportsUnderTheNamesOfTheFormat() throws IOException {
    Report report = driver(1, BACKLOG, "").runAndJudge();
    JsonNode json = Json.builder().build().readTree(report.toJson());

    assertThat(json.fieldNames())
        .toIterable()
        .contains(
            "start_wait_p50_ms",
            "start_wait_p99_ms",
            "worst_share_error",
            "worst_share_error_20",
            "worst_share_error_at_finish",
            "utilisation",
            "time_to_share_s",
            "suspended_tasks",
            "longest_pause_s",
            "tasks_per_s",
            "accept_p99_ms",
            "cpu_ms_per_task",
            "peer_rss_mb",
            "accepted",
            "results",
            "lost",
            "duplicate_results",
            "double_charges",
            "repeat_runs",
            "longest_stall_s",
            "holdings_back_s",
            "violations",
            "ideal");
    assertThat(ReportText.render(report)).contains("utilisation", "100.00%", "No violations.");
  }
}
