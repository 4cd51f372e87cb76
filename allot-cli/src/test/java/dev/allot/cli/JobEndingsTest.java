package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Json;
import dev.allot.api.TaskRequest;
import dev.allot.cli.job.JobSender;
import dev.allot.cli.job.JobSource;
import dev.allot.cli.local.LocalPool;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the command line calls a job a success, against real peers. */
@Timeout(180)
class JobEndingsTest {
  private static final String ONE_OF_THREE = "{\"command\": [\"true\"], \"job_size\": 3}\n";

  private static final String FILLING = "x".repeat(200_000);

  @TempDir static Path home;
  private static String largeTasks;
  private static Shell shell;

  @BeforeAll
  static void up() throws IOException {
    shell = new Shell(home);
    largeTasks = "submit --lane a --sleep 1ms --stdin " + shell.write("filling.txt", FILLING);
    shell.ok(
        "up --peers 3 --slots 4 --lanes", shell.write("lanes.yaml", "lanes: {a: {weight: 1}}"));
  }

  @AfterAll
  static void down() {
    shell.ok("down");
  }

  @ParameterizedTest
  @ValueSource(strings = {"abcdefghij", "aaaaaaaaaa"})
  void noOtherTaskMakesUpForWhatAKeylessCallLeftUnsent(String texts) {
    TaskRequest step = TaskRequest.builder("a").job(texts).sleepMs(1L).build();
    List<TaskRequest> tasks =
        texts
            .chars()
            .mapToObj(each -> step.toBuilder().stdin(Character.toString(each).repeat(200_000)))
            .map(TaskRequest.Builder::build)
            .toList();
    List<TaskRequest> withABadOne = new ArrayList<>(tasks);
    withABadOne.add(7, TaskRequest.builder("nowhere").sleepMs(1L).build());
    AllotClient client = client();
    assertThatThrownBy(() -> client.submit(withABadOne)).isInstanceOf(ApiException.class);
    client.submit(Collections.nCopies(10, step));
    assertThat(client.jobs("a", texts)).map(Job::missing).containsExactly(5L);

    client.submit(tasks.subList(5, 10));
    assertThat(shell.run("job wait", texts).err()).endsWith("20 succeeded\n");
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

    Shell resuming = shell.typing(ONE_OF_THREE.repeat(3));
    assertThat(resuming.fails("submit --lane a --job half --wait --json-lines -"))
        .contains("was cancelled");
  }

  @Test
  void theLogsOfAnAbandonedJobAreNotWhole() throws Exception {
    shell.ok("submit --lane a --job dropped --wait --sleep 1ms");
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      http.send(
          HttpRequest.newBuilder(URI.create(pool().urls().getFirst() + "/v1/jobs/close"))
              .header("Authorization", "Bearer " + pool().token())
              .header("Content-Type", "application/json")
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      "{\"lane\": \"a\", \"job\": \"dropped\", \"abandon\": true}"))
              .build(),
          HttpResponse.BodyHandlers.discarding());
    }

    assertThat(shell.fails("job logs dropped")).contains("gave up on some of its tasks");
  }

  @Test
  void indexesThatAnotherSubmissionBroughtAreNotMissing() {
    sendUntilInterrupted("shared");

    shell.run(largeTasks + " --job shared --array 5-8");

    assertThat(shell.ok("job list shared")).contains("(2 tasks not sent)");
  }

  @Test
  void tasksThatOnlyAnEarlierTryStoredAreNew() throws IOException {
    HttpServer relay =
        PeerRelay.start(
            pool().urls().getFirst().toString(), path -> path.endsWith("/tasks") ? 2 : 1);
    try {
      Shell twice =
          shell
              .with("ALLOT_URL", "http://127.0.0.1:" + relay.getAddress().getPort())
              .with("ALLOT_TOKEN", pool().token());
      String submit = "submit --lane a --job twice --sleep 1ms";

      assertThat(twice.run(submit + " --array 1-2").err()).isEqualTo("2 tasks accepted.\n");
      assertThat(twice.run(submit + " --array 2-3").err()).contains("1 of them earlier");
      assertThat(twice.run(submit).err()).isEmpty();
      assertThat(twice.run(submit).err()).contains("already");
    } finally {
      relay.stop(0);
    }
  }

  @Test
  void aLaterPartDoesNotHideTasksThatWereNeverSent() {
    sendUntilInterrupted("frames");

    assertThat(shell.run(largeTasks + " --job frames --array 20-40").err())
        .contains("another submission of the job has not finished");
    assertThat(shell.ok("job list frames")).contains("(5 tasks not sent)");
    shell.ok(largeTasks + " --job frames --array 1-2");
    assertThat(shell.ok("job list frames")).contains("(5 tasks not sent)");
    assertThat(shell.run(largeTasks + " --job frames --array 0-12 --wait").err())
        .endsWith("34 succeeded\n");
  }

  @Test
  @Tag("sweep")
  void aHalfSentJobIsWholeOnceItHasAllItsTasksInAnyGrouping() {
    sendUntilInterrupted("rest");
    shell.ok("submit --lane a --job rest -- true");
    shell.ok(largeTasks + " --job rest --array 6-8,10-12");
    assertThat(client().jobs("a", "rest")).noneMatch(job -> job.openParts().isEmpty());
    shell.ok(largeTasks + " --job rest --array 9");
    assertThat(client().jobs("a", "rest")).allMatch(job -> job.openParts().isEmpty());
    assertThat(shell.run("job wait rest").err()).endsWith("13 succeeded\n");

    sendUntilInterrupted("evens", 2);
    shell.ok(largeTasks + " --job evens --array 1-19");
    assertThat(client().jobs("a", "evens")).noneMatch(job -> job.openParts().isEmpty());
    shell.ok(largeTasks + " --job evens --array 19-21");
    assertThat(client().jobs("a", "evens")).allMatch(job -> job.openParts().isEmpty());
  }

  @Test
  void aHalfSentJobEndsOnceItIsClosed() {
    sendUntilInterrupted("enough");
    String id = Long.toString(client().jobs("a", "enough").getFirst().id());

    assertThat(shell.ok("job close", id)).contains("enough", id);
    assertThat(shell.run("job wait", id).err()).endsWith("5 succeeded\n");
  }

  private static void sendUntilInterrupted(String job) {
    sendUntilInterrupted(job, 1);
  }

  /** Five of ten tasks, as five fill a request. */
  private static void sendUntilInterrupted(String job, long step) {
    AtomicInteger readings = new AtomicInteger();
    TaskRequest frame = TaskRequest.builder("a").sleepMs(1L).stdin(FILLING).build();
    JobSource source =
        action -> {
          // The first two readings count and check the tasks.
          boolean sending = readings.incrementAndGet() == 3;
          for (int n = 1; n <= 10; n++) {
            if (sending && n == 7) {
              throw new IOException("interrupted");
            }
            action.accept(new JobSource.Item(n * step, () -> "a line", frame));
          }
        };
    assertThatThrownBy(
            () -> JobSender.send(client(), source, job, new PrintWriter(Writer.nullWriter())))
        .hasMessage("interrupted");
  }

  @Test
  void aHalfSentJobIsResumedThoughASingleTaskHasJoinedIt() {
    shell.typing(ONE_OF_THREE).ok("submit --lane a --job joined --json-lines -");
    shell.ok("submit --lane a --job joined -- echo report");

    shell.typing("{}\n".repeat(3)).ok("submit --lane a --job joined --wait --json-lines - -- true");
  }

  @Test
  void aJsonLineKeepsItsSpareIds() {
    shell
        .typing("{\"spare_ids\": 3}\n")
        .ok("submit --lane a --job spare --wait --json-lines - -- true");

    assertThat(
            shell
                .typing("{\"spare_ids\": 4, \"key\": \"more\"}\n")
                .fails("submit --lane a --job spare --json-lines - -- true"))
        .contains("began with 3");
  }

  @Test
  void noOtherTaskTakesThePlaceOfOneThatAnInterruptedSubmissionLeft() {
    sendUntilInterrupted("cut");
    shell.ok(largeTasks + " --job cut --array 2-20:2");
    TaskRequest same = TaskRequest.builder("a").job("cut").sleepMs(1L).stdin(FILLING).build();
    client().submit(Collections.nCopies(5, same));

    assertThat(client().jobs("a", "cut")).noneMatch(job -> job.openParts().isEmpty());
    assertThat(shell.run(largeTasks + " --job cut --array 1-10 --wait").err())
        .endsWith("20 succeeded\n");
  }

  private static LocalPool pool() {
    return LocalPool.open(home.resolve(".local/state/allot/pool"));
  }

  private static AllotClient client() {
    LocalPool pool = pool();
    return new AllotClient(
        new ClientConfig(pool.urls(), pool.token(), null, ClientConfig.DEFAULT_PATIENCE));
  }

  @Test
  void aJobDoesNotCountTheTasksOfItsLanesFormerChild() throws IOException {
    String lanes = "{lanes: {a: {weight: 1}, eng: {weight: 1%s}}}";
    shell.ok("lanes apply", shell.write("deep.yaml", lanes.formatted(", lanes: {x: {weight: 1}}")));
    shell.ok("submit --lane eng/x --job flat --array 1-2 --wait -- true");
    shell.ok("lanes apply", shell.write("flat.yaml", lanes.formatted("")));
    shell.ok("submit --lane eng --job flat --array 3 --wait -- true");
    shell.ok("submit --lane eng --job flat --array 3-4 -- true");

    assertThat(shell.ok("job list flat")).doesNotContain("not sent");
    shell.ok("job wait flat");
  }

  @Test
  void aLineThatThePoolRefusesStoresNothingOfANamedJob() {
    for (String bad : List.of("{\"lane\": \"typo\"}", "{\"after\": [\"nothing\"]}")) {
      Shell typing = shell.typing("{}\n{}\n" + bad + "\n");

      assertThat(typing.fails("submit --lane a --job slip --json-lines - -- true"))
          .contains("line 3");
      assertThat(shell.fails("job list slip")).contains("there is no job");
    }
  }

  @Test
  void norOfOneThatHasNoNameAndTakesSeveralRequests() {
    Shell typing = shell.typing("{}\n".repeat(5_000) + "{\"after\": [\"nothing\"]}\n");

    assertThat(typing.fails("submit --lane a --needs nothing --json-lines - -- true"))
        .contains("line 5001", "\n0 of 5,001 tasks");
  }

  @Test
  void twoFilesThatAreSentAtOnceNeverMakeAWholeJob() {
    AllotClient client = client();
    TaskRequest ours = TaskRequest.sleep("a", null, 1);
    TaskRequest theirs = TaskRequest.builder("a").sleepMs(2L).job("mix").key("mix:2").build();
    AtomicInteger readings = new AtomicInteger();
    JobSource source =
        action -> {
          // The first two readings count and check the tasks.
          if (readings.incrementAndGet() == 3) {
            client.submit(theirs);
          }
          IntStream.rangeClosed(1, 4)
              .forEach(n -> action.accept(new JobSource.Item(n, () -> "line " + n, ours)));
        };

    assertThatThrownBy(
            () -> JobSender.send(client, source, "mix", new PrintWriter(Writer.nullWriter())))
        .hasMessageContaining("The name is taken by other tasks");
    assertThat(client.jobs("a", "mix")).map(Job::missing).containsExactly(1L);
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
  @Tag("sweep")
  void aWaitGoesOnWithTheRerunOnceTheJobsTasksHaveExpired() throws IOException {
    String lanes = "{retention: %s, lanes: {a: {weight: 1}}}";
    String script = "case $ALLOT_TASK_KEY in *rerun*) sleep 600;; *) exit 1;; esac";
    shell.run("submit --lane a --job brief --array 1 --wait -- sh -c", script);
    shell.ok("job rerun brief");
    var wait = CompletableFuture.supplyAsync(() -> shell.run("job wait brief"));
    shell.ok("lanes apply", shell.write("short.yaml", lanes.formatted("10s")));
    try {
      while (shell.run("task brief:1").exitCode() == 0) {
        LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
      }
    } finally {
      shell.ok("lanes apply", shell.write("long.yaml", lanes.formatted("7d")));
    }
    LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
    shell.ok("job cancel brief.rerun-1");

    assertThat(wait.join().err()).endsWith("1 cancelled\n");
  }

  @Test
  void aRerunsTasksAreFoundByTheirItems() {
    shell.run("submit --lane a --job some --array 1-3 --wait -- sh -c", "echo $ALLOT_ITEM; exit 1");
    shell.run("job rerun some --wait");

    assertThat(shell.ok("logs some.rerun-1:2")).isEqualTo("2");
  }

  @Test
  @Tag("sweep")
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
        .contains("1 of the 2 tasks to run again have expired");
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

  @Test
  void anEmptyNameOrLaneCancelsNothing() {
    shell.ok("submit --lane a --job kept --needs nothing -- true");

    assertThat(shell.fails("job cancel --lane a", "")).contains("empty");
    assertThat(shell.fails("job cancel kept --lane", "")).contains("empty");
    assertThat(shell.ok("job list kept")).contains("unfinished");
    shell.ok("job cancel kept");
  }

  @Test
  void anUnknownTaskDoesNotSpareTheOthersFromACancel() {
    shell.ok("submit --lane a --job many --array 1-150 --needs nothing -- true");
    String[] items =
        IntStream.rangeClosed(0, 150).mapToObj(i -> "many:" + i).toArray(String[]::new);

    assertThat(shell.fails("cancel", items)).contains("many:0", "other 150 tasks");
    assertThat(shell.run("job wait many").err()).isEqualTo("150 cancelled\n");
  }

  @Test
  void aFileWithTwoTasksUnderOneKeySendsNothing() {
    String lines = "{\"key\": \"k\", \"sleep_ms\": 1}\n{\"key\": \"k\", \"sleep_ms\": 2}\n";

    assertThat(shell.typing(lines).fails("submit --lane a --job twice --json-lines -"))
        .contains("line 2", "different task");
    assertThat(shell.fails("job list twice")).contains("there is no job");
  }

  @Test
  void aNamedJobsSingleTasksAreEachAddedOnce() {
    String submit = "submit --lane a --job sole --sleep 1ms --env";
    List<String> ids = Stream.of("N=1", "N=2", "N=3").map(n -> shell.ok(submit, n)).toList();

    assertThat(Stream.of("N=1", "N=2", "N=3").map(n -> shell.ok(submit, n))).isEqualTo(ids);
    assertThat(shell.run("job wait sole").err()).isEqualTo("3 succeeded\n");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  @Tag("sweep")
  void norIsOneAddedAgainWhoseEarlierSiblingHasExpired(int others, @TempDir Path other)
      throws IOException {
    Shell brief = new Shell(other);
    String lanes = brief.write("lanes.yaml", "retention: 10s\nlanes: {a: {weight: 1}}");
    brief.ok("up --peers 3 --slots 4 --lanes", lanes);
    try {
      brief.ok("submit --lane a --job train --needs nothing --sleep 1ms --array", "1-" + others);
      String submit = "submit --lane a --job train --needs nothing --sleep 1ms --env";
      String sibling = brief.ok(submit, "D=1").strip();
      String first = brief.ok(submit, "D=2");
      brief.ok("cancel", sibling);
      while (brief.run("task", sibling).out().contains(sibling)) {
        LockSupport.parkNanos(200_000_000);
      }

      assertThat(brief.ok(submit, "D=2")).isEqualTo(first);
    } finally {
      brief.ok("down");
    }
  }

  @Test
  void aScriptLosesItsCarriageReturnsThoughItsFirstLineHasNone() throws IOException {
    String script = shell.write("mixed.sh", "#!/bin/sh\nprintf '%s.' five\r\n");

    assertThat(shell.ok("submit --lane a --wait --script", script)).isEqualTo("five.");
  }

  @Test
  @Tag("sweep")
  void tasksThatAreLargerThanTheHeapAreListed() throws IOException, InterruptedException {
    String script = shell.write("large.sh", "# a line\n".repeat(22_000));
    shell.ok("submit --lane a --job large --array 1-400 --needs nothing --script", script);
    shell.ok("job cancel large");
    shell.run("job wait large");
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx72m",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "job",
            "tasks",
            "large");
    command.environment().clear();
    command.environment().putAll(shell.variables());

    Process process = command.start();

    assertThat(process.inputReader().lines().filter(line -> line.contains("large:"))).hasSize(400);
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void linesWithKeysOfTheirOwnKeepTheirPlaces() {
    List<String> numbers = IntStream.rangeClosed(1, 20).mapToObj(Integer::toString).toList();
    String lines =
        numbers.stream()
            .map(n -> "{\"key\": \"part-%s\", \"command\": [\"echo\", \"%s\"]}\n".formatted(n, n))
            .collect(Collectors.joining());
    shell.typing(lines).ok("submit --lane a --job parts --wait --json-lines -");

    assertThat(shell.ok("job logs parts").lines()).isEqualTo(numbers);
    assertThat(shell.ok("logs parts:03")).isEqualTo("3");
  }
}
