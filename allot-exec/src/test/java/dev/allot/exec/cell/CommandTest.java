package dev.allot.exec.cell;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.request;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.Folders;
import dev.allot.exec.output.OutputFile;
import dev.allot.task.LaunchLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class CommandTest extends RunnerCase {
  @Test
  void reportsTheExitCodeAndEachStream() {
    Runner.Exit exit = peer.sh("echo out; echo err >/dev/stderr; printf end >/dev/stdout; exit 3");

    assertThat(exit.code()).isEqualTo(3);
    assertThat(exit.output()).isEqualTo("out\nend");
    assertThat(exit.errors()).isEqualTo("err\n");
    assertThat(peer.sh("kill -TERM $$"))
        .extracting("code", "killed", "reason", "peerFault")
        .containsExactly(143, false, "killed by signal 15", null);
    assertEnded(peer.sh("exit 143"), 143, "");
    assertEnded(peer.sh("exit 126"), 126, "");
  }

  @Test
  void aCommandInheritsNothingButItsStreams() {
    assertEnded(peer.sh("ls /proc/$$/fd; :"), 0, "0\n1\n2\n");
    assertThat(peer.run(request(List.of("cat", "/proc/self/status"), null, null, null)).output())
        .contains("SigBlk:\t0000000000000000", "SigIgn:\t0000000000000000");
  }

  @Test
  void anyNameOfAVariableOrAProgramWorks() throws IOException {
    Path dated = Folders.create(folder.resolve("date=2027"), "rwxr-xr-x");
    Path program = Files.copy(Path.of("/usr/bin/env"), dated.resolve("env"));
    Map<String, String> env = Map.of("a.b", "c=d", "UID", "1000", "RANDOM", "7", "OPTIND", "x");

    assertThat(peer.run(request(List.of(program.toString()), env, null, null)).output().lines())
        .contains("a.b=c=d", "UID=1000", "RANDOM=7", "OPTIND=x");
  }

  @Test
  void aFileWithNoHeaderIsRunByTheShell() throws IOException {
    Path bin = Folders.create(folder.resolve("bin"), "rwxr-xr-x");
    Folders.replace(bin.resolve("plain"), "printf %s \"$1\"; exit 3", "rwxr-xr-x");
    Map<String, String> env = Map.of("PATH", "/missing:" + bin);

    assertEnded(peer.run(request(List.of("plain", "a b"), env, null, null)), 3, "a b");
  }

  @Test
  void manyArgumentsOnALongPathCostTheirSumAndNotTheirProduct() throws IOException {
    Path bin = Folders.create(folder.resolve("bin"), "rwxr-xr-x");
    Folders.replace(bin.resolve("count"), "printf %s $#", "rwxr-xr-x");
    String missing =
        IntStream.range(1, LaunchLimits.MAX_PATH_FOLDERS)
            .mapToObj(number -> "/m" + number + ":")
            .collect(Collectors.joining());
    Map<String, String> env = Map.of("PATH", missing + "/m1:".repeat(20_000) + bin);
    List<String> words = new ArrayList<>(Collections.nCopies(36_001, "a"));

    words.set(0, "count");
    assertEnded(peer.run(request(words, env, null, null)), 0, "36000");
    for (int letters : new int[] {255, 100_000}) {
      words.set(0, "x".repeat(letters));
      Runner.Exit exit = peer.run(request(words, env, null, null));
      assertThat(exit.code()).isEqualTo(127);
      assertThat(exit.reason()).startsWith("command not found: x").hasSizeLessThan(2_000);
    }
  }

  @Test
  void theLargestCommandsThatAreAcceptedRun() {
    String longest = "x".repeat(LaunchLimits.MAX_WORD_BYTES);
    List<String> most = new ArrayList<>(Collections.nCopies(LaunchLimits.MAX_WORDS, ""));
    most.set(0, "true");

    assertEnded(peer.run(request(List.of("true", longest), null, null, null)), 0, "");
    Map<String, String> env = Map.of("A", longest.substring(2));
    assertEnded(peer.run(request(List.of("true"), env, null, null)), 0, "");
    most.replaceAll(word -> word.isEmpty() ? "日" : word);
    assertEnded(peer.run(request(most, null, null, null)), 0, "");
  }

  @Test
  void aScriptRunsByItsFirstLineAndLeavesTheInputFree() {
    String body = "ls -A; cat; printf '%s|' \"$@\"\nfalse\necho not reached\n";
    assertEnded(script("#!/bin/sh -e\n" + body), 1, "in|a b|");
    assertEnded(script("\uFEFF#! /bin/sh -e \r\n" + body.replace("\n", "\r\n")), 1, "in|a b|");
    assertEnded(script("#!/bin/sh -e\r" + body.replace("\n", "\r")), 1, "in|a b|");
    assertEnded(script("#!/bin/sh -e\r" + body.replace("\n", "\r") + "\n"), 1, "in|a b|");
    assertEnded(script("#!/bin/sh\nprintf ran\r\nexit 3\r\n"), 3, "ran");
    assertEnded(script("#!/bin/sh\n# more\nprintf ran\r\nexit 3\r\n\n"), 3, "ran");
    assertEnded(script("#!/bin/sh\nprintf ran\r\nexit 3"), 3, "ran");
    assertEnded(script("cat <<END\na,b\r\n1,2\r\nEND\n"), 0, "a,b\r\n1,2\r\n");
    assertEnded(script("# a note\rprintf ran\rexit 3\n"), 3, "ran");
    assertEnded(script("printf ran\rexit 3\r\n"), 3, "ran");
    assertEnded(script("#!/bin/sh\rprintf ran\nexit 3\n"), 3, "ran");
    assertEnded(script("#!/bin/sh\nprintf 'a\rb'\n"), 0, "a\rb");
    assertEnded(script("printf 'a\rb'\nexit 3\n"), 3, "a\rb");
    assertEnded(script("[[ $1 == 'a b' ]] && printf bash"), 0, "bash");
    assertThat(script("#!/no/such\n").reason()).isEqualTo("command not found: /no/such");
    assertEnded(peer.sh("test ! -e ../script"), 0, "");
  }

  private Runner.Exit script(String text) {
    return peer.run(
        TaskRequest.builder("a").script(text).command(List.of("a b")).stdin("in|").build());
  }

  @Test
  void binaryInputArrivesWhole() {
    byte[] input = new byte[200_000];
    new Random(1).nextBytes(input);
    TaskRequest task =
        shell("a", "sha256sum /dev/stdin").toBuilder()
            .stdinBase64(Base64.getEncoder().encodeToString(input))
            .build();

    assertThat(peer.run(task).output()).startsWith(Hashing.sha256().hashBytes(input).toString());
  }

  @Test
  void streamsGoToFilesOfTheTasksAccount() throws IOException {
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    TaskRequest.Builder task =
        shell("a", "id -u; echo err >&2; echo end").toBuilder().cwd(shared.toString());

    assertEnded(peer.run(task.stdout("out").stderr(shared + "/err").build()), 0, "");
    Object uid = Files.getAttribute(shared.resolve("out"), "unix:uid");
    assertThat(shared.resolve("out")).hasContent(uid + "\nend\n");
    assertThat(shared.resolve("err")).hasContent("err\n");

    assertEnded(peer.run(task.stdout("./err").build()), 0, "");
    assertThat(shared.resolve("err")).hasContent(uid + "\nerr\nend\n");

    assertTaskFails(task.stdout("no/such").build(), "no/such: No such file or directory");
    assertTaskFails(task.stdout(peer.key.toString()).build(), "cannot write " + peer.key);
    assertTaskFails(task.stdout("/proc/self/mem").build(), "cannot write /proc/self/mem");
    assertThat(peer.key).hasContent("SECRET");
  }

  @Test
  void twoNamesOfOneFileTakeBothStreams() throws IOException {
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    Files.createSymbolicLink(shared.resolve("link"), Path.of("log"));
    TaskRequest.Builder task =
        shell("a", "echo out; echo err >&2; echo end").toBuilder().cwd(shared.toString());

    for (String name : List.of("link", "../shared/log")) {
      assertEnded(peer.run(task.stdout("log").stderr(name).build()), 0, "");
      assertThat(shared.resolve("log")).hasContent("out\nerr\nend\n");
    }
    assertEnded(peer.run(task.command(List.of("true")).stderr("other").build()), 0, "");
    assertThat(shared.resolve("log")).isEmptyFile();
  }

  @Test
  void whatARunUsedIsMeasured() throws InterruptedException {
    String untilComputed =
        "until [ $(cut -d' ' -f14 /proc/$$/stat) -ge 10 ]; do for i in $(seq 9999); do :; done; done";
    String hold = "dd if=/dev/zero bs=50M count=1 | sleep 300";
    TestRunner.Started task = peer.start(shell("a", untilComputed + "; " + hold));
    await(() -> task.run().memoryMb() >= 50);
    assertThat(task.run().memoryMb()).isLessThan(80);
    task.run().kill();

    assertThat(task.exit().join().cpuMs()).isGreaterThanOrEqualTo(100);
    assertThat(task.exit().join().peakMemoryMb()).isBetween(50L, 80L);
  }

  @Test
  void environmentIsCleanAndTheTaskCannotForgeItsIdentity() {
    Map<String, String> env = Map.of("MINE", "it's $HOME", "odd.name", "é", "ALLOT_LANE", "other");
    TestRunner.Started task = peer.start(request(List.of("env"), env, null, null));
    List<String> lines = task.exit().join().output().lines().toList();

    assertThat(lines)
        .contains(
            "MINE=it's $HOME",
            "odd.name=é",
            "OMPI_MCA_rtc=^hwloc",
            "PRTE_MCA_rtc=^hwloc",
            "ALLOT_LANE=a",
            "ALLOT_ATTEMPT=2",
            "ALLOT_FENCE=2",
            "ALLOT_TASK_KEY=key",
            "ALLOT_TASK_ID=" + task.id());
    assertThat(lines)
        .allMatch(
            line ->
                line.matches(
                    "(ALLOT_\\w+|\\w+_MCA_rtc|MINE|odd.name|PATH|HOME|TMPDIR|USER|LOGNAME|PWD|LANG)=.*"));
    assertThat(peer.sh("echo ${MINE-unset}").output()).isEqualTo("unset\n");
  }

  @Test
  void theTasksEnvironmentReachesOnlyItsCommand() {
    Map<String, String> env = Map.of("LD_PRELOAD", "/missing.so", "PATH", "/missing");
    Runner.Exit exit = peer.run(request(List.of("/bin/true"), env, null, null));

    assertThat(exit.code()).isZero();
    assertThat(exit.errors())
        .as("each program that loads it complains")
        .containsOnlyOnce("/missing.so");
  }

  @Test
  void argumentsStayText() {
    List<String> words =
        List.of("", "a b", "'; exit 9; '", "$(id)", "`id`", "\\", "x\ny", "*", "日本");
    List<String> command = new ArrayList<>(List.of("printf", "%s|"));
    command.addAll(words);
    assertThat(peer.run(request(command, null, null, null)).output())
        .isEqualTo(String.join("|", words) + "|");
  }

  @Test
  void readsInputAndWritesToASharedFolder() throws IOException {
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    String input = "line\n".repeat(100_000);
    Runner.Exit exit =
        peer.run(request(List.of("sh", "-c", "cat >copy"), null, shared.toString(), input));

    assertThat(exit.code()).isZero();
    assertThat(shared.resolve("copy")).hasContent(input);
    assertThat(peer.sh("cat").output()).isEmpty();
  }

  @Test
  void scratchStartsEmpty() {
    assertThat(peer.sh("mkdir -p a/b && touch a/b/c $TMPDIR/d && chmod 0 a/b a .").code()).isZero();
    assertEnded(peer.sh("ls -A; chmod 500 ."), 0, "");
    String deeperThanAPath =
        "mkdir -p $(seq -s / 1500) && touch $(printf '\\377') && ln -s $1 link";
    assertEnded(peer.sh(deeperThanAPath, peer.data), 0, "");
    assertThat(peer.data.resolve("store")).exists();
    assertEnded(peer.sh("ls -A"), 0, "");
  }

  @Test
  void aScratchFolderThatLayUntouchedIsStillWipedAfterAChange() {
    for (String change : List.of("touch a", "chmod 500 .")) {
      assertEnded(peer.sh("sleep 0.05"), 0, "");
      assertEnded(peer.sh(change), 0, "");
      assertEnded(peer.sh("ls -A; stat -c %a ."), 0, "700\n");
    }
  }

  @Test
  void aTaskThatWrecksItsCellIsNotThePeersFault() {
    peer.sh("cd .. && mkdir -p script/a && chmod 0 .");
    assertEnded(script("cat"), 0, "in|");
    peer.sh("kill -KILL 0");
    assertEnded(script("cat"), 0, "in|");
  }

  @Test
  void whatCannotRunIsTheTasksFailure() throws IOException {
    assertThat(peer.run(request(List.of("no-such"), null, null, null)))
        .extracting(Runner.Exit::code, Runner.Exit::output, Runner.Exit::reason)
        .containsExactly(127, "", "command not found: no-such");
    Path closed = Folders.create(folder.resolve("closed"), "rwx------");
    Path job = Folders.replace(closed.resolve("job.sh"), "true", "rwxr-xr-x");
    Folders.create(closed, "rw-------");
    assertTaskFails(
        request(List.of(job.toString()), null, null, null), "job.sh: Permission denied");
    Path orphan = Folders.replace(folder.resolve("orphan"), "#!/no/such\n", "rwxr-xr-x");
    assertTaskFails(
        request(List.of(orphan.toString()), null, null, null), "interpreter is missing");
    assertTaskFails(request(List.of("echo", "caf\ud800"), null, null, null), "not Unicode");
    assertTaskFails(request(List.of("echo", "a\0b"), null, null, null), "NUL");
    assertTaskFails(request(List.of("env"), Map.of("a=b", "c"), null, null), "has an = in it");
    assertTaskFails(
        request(List.of("true"), null, "/no/such", null),
        "cannot enter the working folder /no/such");
    assertTaskFails(request(List.of("/etc/passwd"), null, null, null), "Permission denied");
    assertTaskFails(
        request(List.of("/bin/true", "x".repeat(4 << 20)), null, null, null), "too long");
  }

  private void assertTaskFails(TaskRequest request, String cause) {
    Runner.Exit exit = peer.run(request);
    assertThat(exit.code()).isEqualTo(126);
    assertThat(exit.reason()).contains(cause);
    assertThat(exit.peerFault()).isNull();
  }

  @Test
  void outputIsReadableWhileTheTaskRuns() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", "printf started; sleep 300"));
    await(() -> peer.printed(task).equals("started"));
    assertThat(peer.read(task, 0).ended()).isFalse();

    task.run().kill();
    assertThat(task.exit().join())
        .extracting("code", "killed", "output", "errors", "reason")
        .containsExactly(137, true, "started", "", null);
    peer.runner.resultRecorded(task.id(), 2);
    assertThat(peer.read(task, 0)).as("the result has it all").isNull();
  }

  @Test
  void theOutputOfASuccessThatIsNoResultOutlastsARestartAtAnotherAddress() throws IOException {
    String place = peer.runner.placeOfOutput(new Address("old", 1));
    TestRunner.Started task = peer.start(shell("a", "printf saved"));
    assertEnded(task.exit().join(), 0, "saved");
    peer.close();

    peer = new TestRunner(folder.resolve("pool/peer"), means());

    assertThat(peer.printed(task)).isEqualTo("saved");
    assertThat(peer.runner.placeOfOutput(new Address("new", 2))).isEqualTo(place);
  }

  @Test
  void aFloodOfOutputIsCutAndMarked() throws IOException {
    TestRunner.Started task = peer.start(shell("a", "head -c 100000000 /dev/zero; printf end"));

    assertThat(task.exit().join().output())
        .startsWith("[allot: the first 99995907 bytes were cut]\n")
        .endsWith("\0end");
    assertThat(peer.read(task, OutputFile.HEAD_BYTES).offset())
        .isEqualTo(100_000_003 - OutputFile.RING_BYTES);
    Path laneFolder = Folders.list(peer.data.resolve("tasks/output")).getFirst();
    assertThat(Files.size(Folders.list(laneFolder).getFirst())).isLessThan(9 << 20);
  }

  @Test
  void tasksThatShareCellsKeepTheirOwnOutput() {
    IntStream.range(0, 200)
        .parallel()
        .forEach(
            number ->
                assertEnded(
                    peer.run(shell("lane" + number % 3, "printf $1; exit $1", number)),
                    number,
                    Integer.toString(number)));
  }
}
