package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Job;
import dev.allot.api.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When the command line calls a job a success, against real peers. */
@Timeout(180)
class JobEndingsTest {
  private static final String ONE_OF_THREE = "{\"command\": [\"true\"], \"job_size\": 3}\n";

  @TempDir static Path home;
  private static Shell shell;

  @BeforeAll
  static void up() throws IOException {
    shell = new Shell(home);
    shell.ok(
        "up --peers 3 --slots 4 --lanes", shell.write("lanes.yaml", "lanes: {a: {weight: 1}}"));
  }

  @AfterAll
  static void down() {
    shell.ok("down");
  }

  @Test
  void aHalfSentJobIsWaitedForUntilItIsCancelled() {
    shell.typing(ONE_OF_THREE).ok("submit --lane a --job half --json-lines -");
    shell.ok("task half:1 --wait");
    var wait = CompletableFuture.supplyAsync(() -> shell.run("job wait half"));

    assertThat(shell.fails("job logs half")).contains("2 tasks not sent");
    assertThat(shell.ok("job list half")).contains("incomplete (2 tasks not sent)");
    assertThat(wait).isNotDone();
    shell.ok("job cancel half");
    assertThat(wait.join().exitCode()).isEqualTo(1);
    assertThat(wait.join().err()).endsWith("1 succeeded, 2 tasks not sent\n");

    shell.typing(ONE_OF_THREE.repeat(3)).ok("submit --lane a --job half --wait --json-lines -");
  }

  @Test
  void aJobThatOnlyHasTheNameOfARerunMendsNothing() {
    shell.ok("submit --lane a --job weekly.rerun-1 --array 1 --wait -- true");

    assertThat(shell.run("submit --lane a --job weekly --array 1 --wait -- false").exitCode())
        .isEqualTo(1);
    assertThat(shell.run("job watch weekly").exitCode()).isEqualTo(1);
    assertThat(shell.fails("job rerun weekly")).contains("has other tasks", "--as");
  }

  @Test
  void whatFollowsARerunWaitsForAllOfTheFirstJob() {
    String script = "case $ALLOT_TASK_KEY in cc:1) exit 1;; cc:2) sleep 600;; esac";
    shell.ok("submit --lane a --job cc --array 1-2 -- sh -c", script);
    shell.run("submit --lane a --job ld --after cc --wait -- true");
    assertThat(shell.fails("job rerun cc")).contains("has not ended");

    shell.ok("job cancel cc");
    shell.ok("job rerun cc --wait");
    assertThat(shell.run("job wait cc").exitCode()).isEqualTo(1);
    assertThat(shell.run("job rerun ld --state cancelled --after cc.rerun-1 --wait").err())
        .endsWith("1 cancelled\n");

    shell.ok("job rerun cc --state failed,cancelled --wait");
    shell.ok("job rerun ld.rerun-1 --state cancelled --wait");
    assertThat(shell.ok("job list ld")).contains("succeeded (in its rerun)");
  }

  @Test
  void aRerunDoesNotLeaveOutExpiredFailures() throws IOException {
    String lanes = "{retention: %s, lanes: {a: {weight: 1}}}";
    shell.ok("lanes apply", shell.write("short.yaml", lanes.formatted("10s")));
    try {
      shell.ok(
          "submit --lane a --job long --array 1-2 -- sh -c",
          "[ $ALLOT_ITEM = 1 ] || sleep 600; false");
      while (shell.run("task long:1").exitCode() == 0) {
        LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
      }
    } finally {
      shell.ok("lanes apply", shell.write("long.yaml", lanes.formatted("7d")));
    }
    shell.ok("job cancel long");

    assertThat(shell.fails("job rerun long --state failed,cancelled"))
        .contains("1 of the 2 tasks to run again had expired");
  }

  @Test
  void theEarlierTasksOfAnExtendedJobCountTowardItsSize() throws IOException {
    String lanes = "lanes: {a: {weight: 1}, narrow: {weight: 1, max_waiting: 3}}";
    shell.ok("lanes apply", shell.write("narrow.yaml", lanes));
    String submit =
        "submit --lane narrow --job more --needs nothing --patience 2s --sleep 1ms --array";
    shell.ok(submit, "1");
    shell.fails(submit, "2-9");

    Job job = Json.builder().build().readValue(shell.ok("job list --json more"), Job[].class)[0];
    assertThat(job.total() + job.missing()).isEqualTo(9);
    shell.ok("job cancel more");
    shell.ok("lanes apply", shell.write("lanes.yaml", "lanes: {a: {weight: 1}}"));
  }
}
