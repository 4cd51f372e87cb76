package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.allot.api.Job;
import dev.allot.api.TaskRequest;
import dev.allot.cli.local.LocalPool;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Pipelines through the command line and the Java client, against real peers. */
@Timeout(180)
class PipelinesTest {

  @TempDir static Path home;
  private static Shell shell;

  @BeforeAll
  static void up() throws IOException {
    shell = new Shell(home);
    shell.ok(
        "up --peers 3 --slots 4 --lanes",
        shell.write("lanes.yaml", "lanes: {a: {weight: 1}, b: {weight: 1}}"));
  }

  @AfterAll
  static void down() {
    shell.ok("down");
  }

  @Test
  void aHeldJobStartsItsCleanUpAndSkipsItsHandler() {
    shell.ok("submit --lane a --job main --array 1-3 --hold --sleep 1ms");
    long id = client().jobs("a", "main").getFirst().id();
    shell.ok("submit --lane a --job alert --after-failure main -- true");
    shell.ok("submit --lane a --job tidy --after-any " + id + " -- echo tidied");

    assertThat(shell.ok("why main:1")).contains("Job main is held");
    assertThat(shell.ok("job set main --priority 4")).contains("(3 held)");
    assertThat(client().holdJob("a", "main")).map(Job::priority).containsExactly(4);
    shell.ok("job release " + id);

    assertThat(shell.run("job wait alert")).isEqualTo(new Shell.Outcome(0, "", "1 skipped\n"));
    assertThat(shell.ok("job logs tidy --follow")).isEqualTo("tidied");
    assertThat(shell.ok("job logs alert")).isEmpty();
    assertThat(shell.ok("submit --lane a --after-failure main --wait -- echo never")).isEmpty();
    assertThat(shell.fails("submit --lane a --hold -- true")).contains("--hold needs --job");
  }

  @Test
  void aFollowerThatCannotBeRerunFailsTheCommand() {
    shell.ok("submit --lane a --job first --hold --sleep 1ms");
    String id = shell.ok("submit --lane a --after first --sleep 1ms");
    shell.ok("job cancel first");
    client().await(id);

    Shell.Outcome rerun = shell.run("job rerun first --state cancelled --followers --wait");

    assertThat(rerun.exitCode()).isEqualTo(1);
    assertThat(rerun.err()).contains("have no job");
  }

  @Test
  void aLineMaySayWhichItemItIs() {
    shell.ok("submit --lane a --job fetch --array 7-8 --wait --sleep 1ms");

    shell
        .typing("{\"key\": \"parse:7\"}\n{\"key\": \"other\", \"position\": 8}\n")
        .ok("submit --lane a --job parse --after-each fetch --json-lines - --wait --sleep 1ms");
  }

  @Test
  void aLineIsFoundByItsPosition() {
    String submit = "submit --lane a --job placed --hold --json-lines - --sleep 1ms";
    Shell.Outcome twins =
        shell
            .typing("{\"position\": 2}\n{\"position\": 2}\n")
            .run(submit.replace("placed", "twice"));
    shell.typing("{\"position\": 2}\n{\"position\": 1}\n").ok(submit);

    shell.ok("cancel placed:1");

    assertThat(shell.ok("job tasks placed --state cancelled --json"))
        .containsPattern("\"position\" ?: ?1");
    assertThat(twins.err()).contains("is item 2 too");
  }

  @Test
  void linesThatCouldRepeatOrExtendAJobNeedKeys() {
    String submit = "submit --lane a --job older --hold --json-lines - --sleep 1ms";
    var _ =
        client()
            .submit(List.of(TaskRequest.sleep("a", "older:1", 1).toBuilder().job("older").build()));

    assertThat(shell.typing("{\"position\": 2021}\n{\"position\": 2022}\n").run(submit).err())
        .contains("give each line a key");
    shell.typing("{\"key\": \"older:1\"}\n{\"key\": \"older:2\"}\n").ok(submit);

    assertThat(client().jobs("a", "older").getFirst().total()).isEqualTo(2);
  }

  @Test
  void linesWithPositionsExtendAJobOfPlainOnes() {
    String submit = "submit --lane a --job grown --hold --json-lines - --sleep 1ms";
    shell.typing("{}\n{}\n").ok(submit);

    shell.typing("{\"position\": 3}\n{\"position\": 4}\n").ok(submit);

    assertThat(client().jobs("a", "grown").getFirst().total()).isEqualTo(4);
  }

  @Test
  void soDoTheyExtendAnArray() {
    shell.ok("submit --lane a --job ranged --hold --array 1-2 --sleep 1ms");

    shell
        .typing("{\"position\": 3}\n{\"position\": 4}\n")
        .ok("submit --lane a --job ranged --hold --json-lines - --sleep 1ms");

    assertThat(client().jobs("a", "ranged").getFirst().total()).isEqualTo(4);
  }

  /** Release 0.7.0 dropped them before it made the name. */
  @Test
  void positionsAreNoPartOfTheNameOfAJobOfKeyedLines() {
    String submit = "submit --lane a --hold --json-lines - --sleep 1ms";
    shell.typing("{\"key\": \"named-1\"}\n{\"key\": \"named-2\"}\n").ok(submit);

    shell.typing("{\"key\": \"named-1\", \"position\": 10}\n{\"key\": \"named-2\"}\n").ok(submit);
  }

  @Test
  void aTextThatIsOneJobsNameAndAnothersIdIsRefused() {
    shell.ok("submit --lane a --job align --hold --array 1-2 --sleep 1ms");
    long id = client().jobs("a", "align").getFirst().id();
    shell.ok("submit --lane a --job " + id + " --wait --sleep 1ms");

    for (String command : List.of("job wait ", "job cancel ", "results --job ", "queue --job ")) {
      assertThat(shell.run(command + id).err()).as(command).contains("id:" + id, "--lane");
    }
    shell.ok("job wait --lane a " + id);
    assertThat(shell.ok("queue --job id:" + id)).contains("align:1");
    shell.ok("job cancel id:" + id);
    assertThat(shell.ok("results --job id:" + id)).contains("align:1");
  }

  @Test
  void aJobsIdListsItsOwnTasks() {
    shell.ok("submit --lane a --job twin --array 1-2 --wait --sleep 1ms");
    shell.ok("submit --lane a --job twin --array 3 --hold --sleep 1ms");
    shell.ok("submit --lane b --job twin --array 4 --wait --sleep 1ms");
    long id = client().jobs("a", "twin").getFirst().id();

    assertThat(shell.ok("results --job " + id))
        .contains("twin:1", "twin:2")
        .doesNotContain("twin:4");
    assertThat(shell.ok("queue --job " + id)).contains("twin:3");
  }

  @Test
  void twoLanesMayUseTheSameKeys() {
    List<TaskRequest> tasks = new ArrayList<>();
    for (int n = 0; n < 200; n++) {
      tasks.add(
          TaskRequest.builder(n / 10 % 2 == 0 ? "a" : "b")
              .job("same")
              .key("k" + (n / 20 * 10 + n % 10))
              .sleepMs(0L)
              .build());
    }
    Lists.partition(tasks, 10).forEach(client()::submit);
    shell.ok("job wait same");

    assertThat(shell.ok("job logs same --all-lanes").lines()).hasSize(200);
  }

  @Test
  void aRerunWithMoreTimeMendsAChainOfArrays() {
    shell.ok("submit --lane a --job nap --array 0-1 --time-limit 500ms -- sleep {}");
    shell.ok("submit --lane a --job each --array 0-1 --after-each nap -- echo {}");
    shell.ok("submit --lane a --job sum --after each -- true");
    assertThat(shell.run("job wait nap").exitCode()).isEqualTo(1);
    assertThat(shell.run("job wait each").exitCode()).isEqualTo(1);
    assertThat(shell.ok("why each:1"))
        .contains("item 1 of job nap in lane a, which did not succeed");

    assertThat(shell.ok("job rerun nap --time-limit 1 --memory 200M --followers --wait").lines())
        .containsExactlyInAnyOrder("nap.rerun-1", "each.rerun-1", "sum.rerun-1");
    shell.ok("job wait sum");
    assertThat(shell.ok("job logs each")).isEqualTo("0\n1");
  }

  @Test
  @Tag("sweep")
  void aJobThatBeginsLaterCanBeSentAgain() {
    shell.ok("submit --lane a --job night --array 1-2 --begin now+1h --sleep 1ms");

    assertThat(
            shell.run("submit --lane a --job night --array 1-2 --begin now+1h --sleep 1ms").err())
        .contains("has all of these tasks already");
    assertThat(shell.ok("why night:1")).contains("may not begin before");
    shell.ok("submit --lane a --begin 1s --wait --sleep 1ms");
  }

  private static AllotClient client() {
    LocalPool pool = LocalPool.open(home.resolve(".local/state/allot/pool"));
    return new AllotClient(
        new ClientConfig(pool.urls(), pool.token(), null, ClientConfig.DEFAULT_PATIENCE));
  }
}
