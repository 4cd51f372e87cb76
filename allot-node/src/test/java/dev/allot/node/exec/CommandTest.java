package dev.allot.node.exec;

import static dev.allot.node.exec.TestRunner.await;
import static dev.allot.node.exec.TestRunner.request;
import static dev.allot.node.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommandTest extends RunnerCase {
  @Test
  void reportsTheExitCodeAndBothStreamsInOrder() {
    assertThat(peer.sh("echo out; echo err >/dev/stderr; printf end; exit 3"))
        .isEqualTo(Runner.Exit.of(3, "out\nerr\nend"));
    assertThat(peer.sh("kill -TERM $$").code()).isEqualTo(143);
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
            "ALLOT_LANE=a",
            "ALLOT_ATTEMPT=2",
            "ALLOT_TASK_KEY=key",
            "ALLOT_TASK_ID=" + task.id());
    assertThat(lines)
        .allMatch(
            line -> line.matches("(ALLOT_\\w+|MINE|odd.name|PATH|HOME|TMPDIR|USER|PWD|SHLVL)=.*"));
    assertThat(peer.sh("echo ${MINE-unset}").output()).isEqualTo("unset\n");
  }

  @Test
  void theTasksEnvironmentReachesOnlyItsCommand() {
    Map<String, String> env = Map.of("LD_PRELOAD", "/missing.so", "PATH", "/missing");
    Runner.Exit exit = peer.run(request(List.of("/bin/true"), env, null, null));

    assertThat(exit.code()).isZero();
    assertThat(exit.output())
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
    assertThat(peer.sh("ls -A")).isEqualTo(Runner.Exit.of(0, ""));
  }

  @Test
  void aTaskThatWrecksItsCellIsNotThePeersFault() {
    peer.sh("cd .. && rm -f task.sh && mkdir -p task.sh/a stdin/a && chmod 0 .");
    assertThat(peer.run(request(List.of("cat"), null, null, "in")))
        .isEqualTo(Runner.Exit.of(0, "in"));
  }

  @Test
  void whatCannotRunIsTheTasksFailure() {
    assertThat(peer.run(request(List.of("no-such"), null, null, null)))
        .isEqualTo(Runner.Exit.of(127, "allot: command not found: no-such\n"));
    assertTaskFails(
        request(List.of("true"), null, "/no/such", null),
        "cannot enter the working folder: /no/such");
    assertTaskFails(request(List.of("/etc/passwd"), null, null, null), "Permission denied");
    assertTaskFails(
        request(List.of("/bin/true", "x".repeat(4 << 20)), null, null, null), "too long");
  }

  private void assertTaskFails(TaskRequest request, String cause) {
    Runner.Exit exit = peer.run(request);
    assertThat(exit.code()).isEqualTo(126);
    assertThat(exit.output()).contains(cause);
    assertThat(exit.peerFault()).isNull();
  }

  @Test
  void outputIsReadableWhileTheTaskRuns() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", "printf started; sleep 300"));
    await(() -> peer.printed(task).equals("started"));
    assertThat(peer.read(task, 0).ended()).isFalse();

    task.run().kill();
    assertThat(task.exit().join()).isEqualTo(Runner.Exit.of(137, "started"));
    assertThat(peer.read(task, 0)).as("the result has it all").isNull();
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
                assertThat(peer.run(shell("lane" + number % 3, "printf $1; exit $1", number)))
                    .isEqualTo(Runner.Exit.of(number, Integer.toString(number))));
  }
}
