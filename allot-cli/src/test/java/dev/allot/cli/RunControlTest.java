package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Attempt;
import dev.allot.api.Task;
import dev.allot.cli.local.LocalPool;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Signals, requeues, whole peers and tags, on real peers. */
@Timeout(120)
class RunControlTest {
  @TempDir static Path home;
  private static Shell shell;
  private static AllotClient client;
  @TempDir Path work;

  @BeforeAll
  static void up() throws IOException {
    shell = new Shell(home);
    shell.ok("up --peers 3 --slots 3 --lanes", shell.write("l.yaml", "lanes: {a: {weight: 1}}"));
    LocalPool pool = LocalPool.open(home.resolve(".local/state/allot/pool"));
    client = new AllotClient(new ClientConfig(pool.urls(), pool.token()));
  }

  @AfterAll
  static void down() {
    shell.ok("down");
  }

  @ParameterizedTest
  @CsvSource({"main, main", "all, main marked plain", "env:MARK, marked"})
  void aSignalReachesOnlyTheProcessesThatItNames(String to, String hit) throws Exception {
    String id =
        submit(
            "",
            """
            body='trap "echo $0" USR1; trap over=1 USR2; : >$0
              until ((over)); do read -t 0.05 <>idle || :; done'
            mkfifo idle
            MARK=1 bash -c "$body" marked &
            bash -c "$body" plain &
            exec bash -c "$body" main
            """);
    awaitFiles("main", "marked", "plain");
    shell.ok("signal sigusr1", id, "--to", to);
    shell.ok("signal USR2 --to all", id);
    assertThat(client.await(id).result().output().lines().sorted())
        .containsExactly(hit.split(" ", -1));
    assertThat(shell.fails("signal USR1", id)).contains("is not running");
    assertThat(shell.fails("signal USR9", id)).contains("signal's name");
  }

  @Test
  @Tag("sweep")
  void aWarningComesOnceBeforeTheTimeLimit() {
    String id =
        submit(
            "--time-limit 4s --warn-signal USR1 --warn-before 2s ",
            "trap 'echo warned' USR1; while :; do sleep 0.05; done");
    Task task = client.await(id);
    assertThat(task.result().output()).isEqualTo("warned\n");
    assertThat(task.result().exitCode()).isEqualTo(124);
  }

  @Test
  void aRequeuedTaskStartsAgainEvenIfItThenSucceeds() throws Exception {
    String id =
        submit("--requeueable ", "[ -e ran ] && exit; trap 'exit 0' TERM; : >ran; sleep 100");
    awaitFiles("ran");
    shell.ok("requeue", id);
    Task task = client.await(id);
    assertThat(task.state()).isEqualTo(Task.State.SUCCEEDED);
    assertThat(task.earlierAttempts()).map(Attempt::reason).containsExactly("requeued");
  }

  @Test
  void aCancelOutranksARequeueThatIsUnderWay() throws Exception {
    String id = submit("--requeueable --grace 3s ", "trap '' TERM; : >ran; sleep 100");
    awaitFiles("ran");
    client.requeue(id);
    assertThat(client.cancel(id).state()).isEqualTo(Task.State.CANCELLED);
  }

  @Test
  void onlyATaskThatAskedForItIsRequeued() throws Exception {
    String id = submit("", ": >ran; sleep 100");
    awaitFiles("ran");
    assertThat(shell.fails("requeue", id)).contains("not sent as requeueable");
    assertThat(client.cancel(id).attempts()).isEqualTo(1);
  }

  @Test
  void anExclusiveTaskHasEverySlotAndKeepsItsTagsAndJobId() {
    String id = submit("--exclusive --job j --tag a=b=c ", "echo $ALLOT_SLOTS $ALLOT_JOB_ID");
    Task task = client.await(id);
    long jobId = client.jobs("a", "j").getFirst().id();
    assertThat(task.result().output()).isEqualTo("3 " + jobId + "\n");
    assertThat(task.jobId()).isEqualTo(jobId);
    assertThat(task.tags()).isEqualTo(Map.of("a", "b=c"));
  }

  private String submit(String options, String code) {
    return shell
        .ok("submit --lane a " + options + "--cwd", work.toString(), "--", "bash", "-c", code)
        .strip();
  }

  private void awaitFiles(String... names) throws InterruptedException {
    for (String name : names) {
      while (!Files.exists(work.resolve(name))) {
        Thread.sleep(20);
      }
    }
  }
}
