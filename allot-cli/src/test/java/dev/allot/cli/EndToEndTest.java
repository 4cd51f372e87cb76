package dev.allot.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.Json;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.node.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The command line against three real peer processes. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EndToEndTest {
  private static final int AFTER_THE_REST = Order.DEFAULT + 1;
  private static final String LANES =
      "lanes: {batch: {weight: 1}, web: {weight: %d}, jobs: {weight: 1}}";
  private static final ObjectMapper JSON = Json.builder().build();

  @TempDir static Path home;
  private static Shell shell;
  private static LocalPool pool;

  @BeforeAll
  static void up() throws IOException {
    shell = new Shell(home);
    shell.ok("up --peers 3 --slots 4 --lanes", shell.write("lanes.yaml", LANES.formatted(2)));
    pool = LocalPool.open(home.resolve(".local/state/allot/pool"));
  }

  @AfterAll
  static void down() {
    shell.ok("down");
    assertThat(pool.peers()).noneMatch(LocalPeer::isAlive);
    assertThat(pool.dir()).doesNotExist();
  }

  @Test
  void waitGivesTheOutputAndExitCodeOfTheCommand() {
    Shell.Outcome outcome =
        shell
            .with("WHO", "wörld")
            .typing("hello ")
            .run(
                "submit --lane batch --wait --env WHO --stdin - -- sh -c",
                "cat; echo $WHO $1; exit 7",
                "sh",
                "@file");

    assertThat(outcome.out()).isEqualTo("hello wörld @file\n");
    assertThat(outcome.exitCode()).isEqualTo(7);
  }

  @Test
  void makeAndGitWorkInOnesOwnFolder() throws IOException {
    Path project = Files.createDirectory(home.resolve("project"));
    shell.write(".gitconfig", "[user]\nname = Ann\nemail = ann@example.org\n");
    shell.write(
        "project/Makefile",
        "log:\n\tgit init -q && git add . && git commit -qm first && git log --format=%an >log\n");

    shell.ok("submit --lane batch --wait --cwd", project.toString(), "--", "make");

    assertThat(project.resolve("log")).hasContent("Ann");
    assertThat(Files.getOwner(project.resolve("log"))).isEqualTo(Files.getOwner(home));
  }

  @Test
  void aKeyNamesOneTask() {
    String id = shell.ok("submit --lane batch --key once --sleep 1ms");

    assertThat(shell.ok("submit --lane batch --key once --sleep 1ms")).isEqualTo(id);
    assertThat(shell.fails("submit --lane batch --key once --sleep 2ms")).contains("conflict");
    assertThat(shell.ok("task --wait", id)).contains("succeeded");
  }

  @Test
  void aCancelledTaskHasThatResult() throws IOException {
    String id = shell.ok("submit --lane batch --sleep 10m");
    shell.ok("cancel", id);

    assertThat(JSON.readValue(shell.ok("task --json", id), Task.class).state())
        .isEqualTo(Task.State.CANCELLED);
  }

  @Test
  @Tag("sweep")
  void aCancelWaitsForATaskToSaveItsWorkAndSaysSo() throws IOException {
    String script = "trap 'sleep 3; echo saved; exit' TERM; echo begun; sleep 600 & wait";
    String id = shell.ok("submit --lane batch --grace 1m -- sh -c", script);
    while (!shell.run("logs", id).out().contains("begun")) {
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
    Shell.Outcome cancel = shell.run("cancel --json", id);

    Task task = JSON.readValue(cancel.out(), Task[].class)[0];
    assertThat(cancel.err()).contains("grace period");
    assertThat(task.state()).isEqualTo(Task.State.CANCELLED);
    assertThat(task.result().output()).isEqualTo("begun\nsaved\n");
    assertThat(task.result().chargedMs()).isGreaterThanOrEqualTo(3_000);
  }

  @Test
  void aLimitedJobRunsThatManyAtOnceAndALinkFollowsIt() throws IOException {
    shell.ok("submit --lane batch --job compile --array 1,3,5-15:2%2 --time 10:00 --sleep 400ms");
    String link = shell.ok("submit --lane web --after compile -- true");
    assertThat(shell.ok("why", link)).contains("job compile (id ", ") in another lane");

    Result linked = JSON.readValue(shell.ok("task --wait --json", link), Task.class).result();
    List<Result> compiled =
        JSON
            .readerFor(Task.class)
            .<Task>readValues(shell.ok("results --job compile --json"))
            .readAll()
            .stream()
            .map(Task::result)
            .toList();
    assertThat(compiled).hasSize(8).allMatch(each -> each.finishedAtMs() <= linked.startedAtMs());
    assertThat(compiled.stream().mapToLong(each -> runningAt(each.startedAtMs(), compiled)).max())
        .hasValue(2);
  }

  private static long runningAt(long ms, List<Result> results) {
    return results.stream()
        .filter(each -> each.startedAtMs() <= ms && ms < each.finishedAtMs())
        .count();
  }

  @Test
  void whatFollowsAFailedJobIsCancelledAndCanFollowItsRerun() {
    assertThat(shell.fails("submit --lane batch --after nothing -- true"))
        .contains("there is no job 'nothing'");
    shell.ok("submit --lane batch --job fetch -- false");
    Shell.Outcome parse = shell.run("submit --lane batch --job parse --after fetch --wait -- true");
    assertThat(parse.exitCode()).isEqualTo(125);
    assertThat(parse.err()).contains("cancelled", "after job fetch");

    shell.ok("submit --lane batch --job fetch2 -- true");
    shell.ok("job rerun parse --state cancelled --after fetch2 --wait");
  }

  @Test
  void aJobThatIsSentAgainRunsOnlyWhatWasMissing() throws IOException {
    shell.ok("submit --lane jobs --job squares --array 0-4 -- expr {} * {} + 1");
    shell.ok("submit --lane jobs --job squares --array 0-9 --wait -- expr {} * {} + 1");

    List<Task> tasks =
        JSON.readerFor(Task.class)
            .<Task>readValues(shell.ok("results --lane jobs --json"))
            .readAll();
    assertThat(tasks)
        .extracting(task -> task.result().output().strip())
        .containsExactlyInAnyOrder("1", "2", "5", "10", "17", "26", "37", "50", "65", "82");
  }

  @Test
  void aJobsItemsAreListedNamedAndPrintedInOrder() {
    String script = "echo out $ALLOT_ITEM; [ $ALLOT_ITEM != 3 ] || seq 5000; [ $ALLOT_ITEM != 7 ]";
    shell.run("submit --lane batch --job items --array 0-11 --wait -- sh -c", script);

    assertThat(shell.ok("job tasks items").lines().skip(1).map(line -> line.split(" +", -1)[1]))
        .isEqualTo(IntStream.range(0, 12).mapToObj(item -> "items:" + item).toList());
    assertThat(shell.ok("job tasks items --state failed"))
        .hasLineCount(2)
        .contains("items:7", "exit code 1");
    assertThat(shell.ok("task items:7")).contains("sh -c 'echo out", "(admin)");
    assertThat(shell.ok("logs items:11")).isEqualTo("out 11");
    assertThat(shell.fails("why items:12")).contains("no task 'items:12'");
    Shell.Outcome logs = shell.run("job logs items");
    assertThat(logs.out().lines().filter(line -> line.startsWith("out")))
        .isEqualTo(IntStream.range(0, 12).mapToObj(item -> "out " + item).toList());
    assertThat(logs.out()).contains("out 3\n1\n2\n", "5000\nout 4\n");
    assertThat(logs.err()).contains("1 task did not succeed");
    assertThat(logs.exitCode()).isEqualTo(1);
    assertThat(shell.ok("usage --by job --csv"))
        .containsPattern("batch,\"items\",[-\\d]+,[-\\d]+,12,");
  }

  @Test
  void theQueueSaysWhyATaskWaits() {
    shell.ok("submit --lane batch --job unfit --array 1-2 --needs nothing -- true");
    shell.ok("cancel unfit:1");

    assertThat(shell.ok("queue --job unfit"))
        .hasLineCount(2)
        .contains("unfit:2", "waiting: no eligible peer");
    assertThat(shell.fails("queue --job unfti")).contains("no job 'unfti'");
    shell.ok("job cancel unfit");
  }

  @Test
  void aJobsNameInPlaceOfATasksLeadsToTheCommandForJobs() {
    shell.ok("submit --lane batch --job whole --wait -- echo only");
    assertThat(shell.ok("logs whole")).isEqualTo("only");
    assertThat(shell.ok("why whole")).contains("succeeded");

    shell.ok("submit --lane batch --job whole --wait -- true");

    assertThat(shell.fails("logs whole")).contains("'whole' is a job", "`allot job logs`");
    assertThat(shell.fails("cancel whole")).contains("`allot job cancel`");
    assertThat(shell.fails("why whole")).contains("`allot job tasks`");
    assertThat(shell.fails("task whole")).contains("`allot job tasks`");
    assertThat(shell.fails("task hole")).contains("no task 'hole'");
  }

  @Test
  void aHostsTasksAreListedByAnyOfItsNamesAndAMisspeltOneIsRefused() throws IOException {
    String id = shell.ok("submit --lane batch --job placed -- true");
    shell.ok("task --wait", id);

    for (String name :
        List.of(Node.machineName().toUpperCase(Locale.ROOT), pool.peer(0).address())) {
      assertThat(shell.ok("job tasks placed --host", name)).contains(id);
    }
    assertThat(shell.fails("queue --host nowhere")).contains("no peer is called 'nowhere'");
  }

  @Test
  void outputThatIsNotThereSaysWhy() {
    String silent = shell.ok("submit --lane batch -- true");
    String filed = shell.ok("submit --lane batch --stdout /dev/null -- echo hello");

    assertThat(shell.ok("task --wait", silent)).contains("nothing printed");
    assertThat(shell.ok("task --wait", filed))
        .contains("/dev/null")
        .doesNotContain("nothing printed");
    assertThat(shell.run("logs", filed).err()).contains("stdout: it is sent to the file /dev/null");
  }

  @Test
  void aJobWithNoNameRunsEachTime() {
    String first = shell.ok("submit --lane batch --array 1-2 --wait -- true");
    Shell.Outcome second = shell.run("submit --lane batch --array 1-2 --wait -- true");

    assertThat(second.out().strip()).isNotEqualTo(first);
    assertThat(second.err()).isEqualTo("2 tasks accepted.\n2 succeeded\n");
  }

  @Test
  void aJobWhoseLinesHaveMovedSendsNothing() {
    String submit = "submit --lane batch --job moved --each-line - -- echo";
    shell.typing("a\nc\n").ok(submit);

    assertThat(shell.typing("a\nb\nc\n").fails(submit)).contains("line 2", "Nothing was sent");
    assertThat(shell.run("job wait moved").err()).isEqualTo("2 succeeded\n");
  }

  @Test
  void aJobHasSucceededOnceItsRerunHas() {
    shell.run(
        "submit --lane batch --job flaky --array 1-2 -- sh -c",
        "echo $ALLOT_TASK_KEY | grep -v ^flaky:2");
    assertThat(shell.run("job wait flaky").exitCode()).isEqualTo(1);

    shell.run("submit --lane batch --job early --after flaky --wait -- true");
    assertThat(shell.ok("why early")).contains("cancelled", "job flaky", "rerun");

    shell.ok("job rerun flaky");
    shell.ok("job wait flaky");
    assertThat(shell.ok("job logs flaky")).matches("flaky:1\nflaky.rerun-1:\\S+");
    shell.ok("submit --lane batch --job later --after flaky --wait -- true");
  }

  @Test
  void unfinishedJobsAreListedFirstAndThenTheLatest() {
    shell.ok("submit --lane web --job z-waits --needs nothing -- true");
    shell.ok("submit --lane web --job a-older --wait -- true");
    shell.ok("submit --lane web --job b-newer --wait -- true");

    assertThat(shell.ok("job list --lane web"))
        .containsSubsequence("z-waits", "b-newer", "a-older");
    shell.ok("job cancel z-waits");
  }

  @Test
  void aFailedTasksPasswordIsNotShownAndStillReachesItsRerun() {
    String script = "[ $ALLOT_TASK_KEY != first ] && echo $DB_PASSWORD | wc -c";
    String id =
        shell.ok(
            "submit --lane batch --job db --key first --env DB_PASSWORD=hunter2 -- sh -c", script);

    assertThat(shell.run("task --wait --json", id).out())
        .contains("DB_PASSWORD")
        .doesNotContain("hunter2");
    assertThat(shell.ok("results --job db --json"))
        .contains("DB_PASSWORD")
        .doesNotContain("hunter2");
    shell.ok("job rerun db --wait");
    assertThat(shell.ok("results --job db.rerun-1 --json")).contains("\"output\":\"8\\n\"");
  }

  @Test
  @Tag("sweep")
  void aCommandListMeansWhatItMeansInBash() {
    shell
        .typing("echo kept &> log; [[ $(<log) == kept ]]\n")
        .ok("submit --lane batch --wait --each-line -");
    Shell.Outcome late =
        shell
            .typing("sh -c 'sleep 0.2; exit 3' &\n")
            .run("submit --lane batch --wait --each-line -");

    assertThat(late.err()).endsWith("1 failed\n");
  }

  @Test
  void aScriptFromWindowsRunsToItsEndWithBinaryInputAndTwoStreams() throws IOException {
    String script =
        shell.write("run.sh", "\ufeff#!/bin/sh\r\nod -An -tx1\r\necho $1 >&2\r\nexit 4\r\n");
    Path input = Files.write(home.resolve("binary"), new byte[] {0, -1, 10});

    assertThat(
            shell.run(
                "submit --lane batch --wait --script", script, "--stdin", input.toString(), "oops"))
        .isEqualTo(new Shell.Outcome(4, " 00 ff 0a\n", "oops\n"));
  }

  @Test
  void logsKeepTheStreamsApart() {
    String id = shell.ok("submit --lane batch -- sh -c", "echo out; echo err >&2");

    assertThat(shell.run("logs -f", id)).isEqualTo(new Shell.Outcome(0, "out\n", "err\n"));
    assertThat(shell.ok("task", id)).contains("Standard error:\nerr");
  }

  @Test
  void inputThatCannotBeSentIsNotDroppedInSilence() {
    assertThat(shell.typing("a\n").run("submit --lane batch --wait -- wc -l").err())
        .contains("piped input is not sent");
    assertThat(shell.fails("submit --lane batch -- cat caf\ufffd")).contains("not UTF-8");
  }

  @Test
  void aJobWithAFailedTaskFails() {
    Shell.Outcome outcome =
        shell.typing("true\nexit 3\n").run("submit --lane batch --wait --each-line -");

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.err()).contains("1 succeeded", "1 failed");
  }

  @Test
  void everyWayOfWaitingFailsUnlessTheWorkSucceeded() {
    String good = shell.ok("submit --lane batch --job good -- true");
    String bad = shell.ok("submit --lane batch --job bad -- false");

    shell.ok("task --wait", good);
    shell.ok("job watch good");
    for (String words :
        List.of("task --wait " + bad, "task --wait --json " + bad, "job watch bad")) {
      Shell.Outcome outcome = shell.run(words);
      assertThat(outcome.exitCode()).as(words).isEqualTo(1);
      assertThat(outcome.out()).contains("failed");
    }
    assertThat(shell.ok("task", bad)).contains("failed");
  }

  @Test
  void rerunSendsOnlyTheFailuresAndOnlyOnce() {
    shell.run("submit --lane batch --job odd --array 0-3 --wait -- expr {} % 2");

    assertThat(shell.ok("job rerun odd")).isEqualTo("odd.rerun-1");
    assertThat(shell.run("job rerun odd").err()).contains("already");
    assertThat(shell.run("job wait odd.rerun-1").err()).isEqualTo("2 failed\n");
    assertThat(shell.ok("results --job odd --state failed").lines()).hasSize(2);
    assertThat(shell.run("results --job od --state failed").err()).contains("no job 'od'");
  }

  @Test
  void aJobThatNoPeerFitsSaysSoAndIsCancelled() {
    String id = shell.ok("submit --lane batch --job stuck --needs gpu --sleep 1ms");
    shell.ok("submit --lane web --job stuck --needs gpu --sleep 1ms");

    assertThat(shell.ok("why", id)).contains("gpu");
    assertThat(shell.fails("job cancel stuck")).contains("--lane");
    shell.ok("job cancel stuck --lane batch");
    assertThat(shell.ok("job list stuck"))
        .containsPattern("batch +0 +0 +0 +0 +1")
        .containsPattern("web +1 +0 +0 +0 +0");
    assertThat(shell.ok("job cancel stuck --all-lanes")).containsPattern("web +0 +0 +0 +0 +1");
  }

  @Test
  void logsFollowATaskThroughItsAttempts() {
    String id =
        shell.ok("submit --lane batch --retries 1 -- sh -c", "echo try $ALLOT_ATTEMPT; exit 1");

    assertThat(shell.ok("logs -f", id)).endsWith("try 2");
    assertThat(shell.ok("logs --attempt 1", id)).isEqualTo("try 1");
  }

  @Test
  @Tag("sweep")
  void waitGivesMoreOutputThanAPeerKeeps() {
    String expected =
        IntStream.rangeClosed(1, 3_000_000).mapToObj(Integer::toString).collect(joining("\n"));
    String submit = "submit --lane batch --key long --wait -- seq 3000000";
    assertThat(shell.ok(submit).equals(expected)).isTrue();

    Shell.Outcome again = shell.run(submit);
    assertThat(again.exitCode()).isEqualTo(125);
    assertThat(again.err()).contains("stdout is missing from byte 1048576");
    assertThat(expected.startsWith(again.out())).isTrue();
  }

  @Test
  void waitGivesTheOutputOfTheAttemptThatCounts() {
    String script = "echo try $ALLOT_ATTEMPT; sleep 0.3; [ $ALLOT_ATTEMPT = 2 ]";

    assertThat(shell.ok("submit --lane batch --retries 1 --wait -- sh -c", script))
        .isEqualTo("try 2");
  }

  @Test
  void aTeamsTokenIsGoodForItsLaneUntilRevoked() {
    Shell onePeer = shell.with("ALLOT_URL", pool.peer(1).url().toString());
    Shell team = onePeer.with("ALLOT_TOKEN", onePeer.ok("token create team --lane web"));

    team.ok("submit --lane web --sleep 1ms");
    assertThat(team.fails("submit --lane batch --sleep 1ms")).contains("for lane web");
    assertThat(team.ok("usage --csv").lines()).hasSize(2).last().asString().startsWith("web,");
    onePeer.ok("token revoke team");
    assertThat(team.fails("status")).contains("revoked");
  }

  @Test
  void thePoolsRefusalOfAJobNamesTheLine() {
    Shell typist =
        shell.typing("{\"lane\": \"batch\"}\n\n{\"lane\": \"batch\", \"after\": [\"nowhere\"]}\n");

    assertThat(typist.fails("submit --sleep 1ms --json-lines -"))
        .contains("line 3", "nowhere", "0 of 2 tasks");
  }

  @Test
  void aLaneFileIsPreviewedAndThenApplied() throws IOException {
    String file = shell.write("next.yaml", LANES.formatted(6));

    assertThat(shell.ok("lanes apply --dry-run", file)).containsPattern("web +50.0% +75.0%");
    assertThat(shell.ok("lanes")).containsPattern("web +2 +50.0%");
    shell.ok("lanes apply", file);
    assertThat(shell.ok("lanes")).containsPattern("web +6 +75.0%");
  }

  @Test
  void aBusyLaneIsRemovedOnlyByForce() throws IOException {
    String tree = shell.ok("lanes --json");
    String without = shell.write("without.json", tree);
    String with =
        shell.write(
            "with.json",
            tree.replaceFirst(
                "\"batch\"", "\"etl\": {\"weight\": 1, \"paused\": true}, \"batch\""));
    shell.ok("lanes apply", with);
    Shell team = shell.with("ALLOT_TOKEN", shell.ok("token create etl-ci --lane etl").strip());
    team.ok("submit --lane etl --sleep 1ms");
    assertThat(team.ok("lanes")).containsPattern("etl +1 +- ").doesNotContain("batch");

    for (String command : List.of("lanes apply --dry-run", "lanes apply")) {
      assertThat(shell.fails(command, without))
          .contains("'etl' has 1 waiting", "'etl-ci'", "--force");
    }
    shell.ok("lanes apply --force", without);
    assertThat(team.fails("lanes")).contains("its lane was removed");
  }

  @Test
  void theAdminTokenIsReplacedAndAReadOnlyOneOnlyReads() {
    Shell watcher =
        shell.with(
            "ALLOT_TOKEN", shell.ok("token create watcher --read-only --expires 1d").strip());
    Shell first = shell.with("ALLOT_TOKEN", shell.ok("token replace-admin").strip());
    assertThat(first.ok("token list")).containsPattern("watcher +\\(all\\) +read +20");

    Shell stranger = shell.with("ALLOT_TOKEN", "lost");
    String second = stranger.ok("token replace-admin --key", pool.keyFile().toString()).strip();
    assertThat(watcher.ok("lanes")).contains("batch");
    assertThat(watcher.fails("submit --lane batch --sleep 1ms")).contains("read-only");
    shell.with("ALLOT_TOKEN", second).ok("token revoke watcher");
    assertThat(first.fails("token list")).contains("replaced");
    assertThat(shell.ok("token list")).doesNotContain("watcher");
  }

  @Test
  void reportsDescribeThePool() throws IOException {
    shell.ok("submit --lane batch --wait --sleep 20ms");
    LedgerReport ledger = JSON.readValue(shell.ok("ledger --json"), LedgerReport.class);

    assertThat(ledger.spentMs())
        .isGreaterThanOrEqualTo(20)
        .isLessThanOrEqualTo(ledger.mintedMs() - ledger.heldMs());
    assertThat(shell.ok("ledger")).contains("Conserved");
    assertThat(shell.ok("recover --all-shards --yes")).contains("No shard waits");
    assertThat(shell.ok("status")).contains("3 peers");
    assertThat(JSON.readValue(shell.ok("peers --json"), Peers.class).peers())
        .extracting(Peers.Peer::address)
        .containsExactlyInAnyOrderElementsOf(
            pool.peers().stream().map(LocalPeer::address).toList());
  }

  @Test
  void onlyTheRightTokenOrThePoolKeyGetsIn() {
    Shell stranger = shell.with("ALLOT_TOKEN", "wrong");

    assertThat(stranger.fails("submit --lane batch --sleep 1ms")).contains("token");
    assertThat(stranger.ok("status --key", pool.keyFile().toString())).contains("3 peers");
  }

  @Test
  @Order(AFTER_THE_REST)
  @Tag("sweep")
  void twoPeersOfThreeAcceptNothingUntilTheThirdIsBack() {
    String earlier = shell.ok("submit --lane batch --sleep 1ms");
    pool.peer(0).kill();

    assertThat(shell.fails("submit --lane batch --key later --sleep 1ms --patience 1s"))
        .containsAnyOf("refused", "unknown");

    shell.ok("up");
    shell.ok("submit --lane batch --key later --sleep 1ms --wait");
    assertThat(shell.ok("task --wait", earlier)).contains("succeeded");
  }
}
