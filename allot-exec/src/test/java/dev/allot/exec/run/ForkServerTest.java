package dev.allot.exec.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.OnQuietHost;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.limit.Cgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(OnQuietHost.class)
class ForkServerTest extends RunnerCase {
  /** Prints how many tasks it has had. It runs their input itself, so they can break its rules. */
  private static final String SERVER =
      """
      import itertools, os, socket, struct, threading, time
      if "ALLOT_FORK_SERVER" not in os.environ:
          raise SystemExit(print("cold", end=""))
      link = socket.socket(fileno=int(os.environ["ALLOT_FORK_SERVER"]))
      def report(code=0):
          os.closerange(0, 3)
          link.send(struct.pack("<II", code, 0))
      for count in itertools.count(1):
          os.write(1, b"%d" % count)
          code = 0
          exec(os.read(0, 9999))
          report(code)
          request = socket.recv_fds(link, 9999, 3)[0]
      """;

  private final String mark = UUID.randomUUID().toString();

  @BeforeEach
  void assumeServers() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT && Files.exists(Path.of("/usr/bin/python3")));
    for (String controller : List.of(Cgroup.UNIFIED, "memory", "pids")) {
      assumeCgroup(controller);
    }
  }

  private TaskRequest.Builder task(String lane, String code) {
    return TaskRequest.builder(lane)
        .key("key")
        .command(List.of("/usr/bin/python3", "-Sc", SERVER, mark))
        .forkServer("one")
        .stdin(code);
  }

  private String printed(TaskRequest.Builder task) {
    Runner.Exit exit = peer.run(task.build());
    return exit.errors() + exit.output();
  }

  private String printed(String code) {
    return printed(task("a", code));
  }

  private List<ProcessHandle> servers() {
    return ProcessHandle.current()
        .descendants()
        .filter(process -> process.info().commandLine().orElse("").contains(mark))
        .toList();
  }

  @Test
  void eachTaskHasItsOwnStreamsVariablesAndCode() {
    TestRunner.assertEnded(peer.run(task("a", "code = 7").build()), 7, "1");
    TestRunner.Started second = peer.start(task("a", "os.write(2, request)").build());
    assertThat(second.exit().join()).extracting("code", "output").containsExactly(0, "2");
    assertThat(second.exit().join().errors()).contains("ALLOT_TASK_ID=" + second.id());
    TestRunner.assertEnded(peer.run(task("a", "os._exit(5)").build()), 5, "3");
    assertThat(printed("")).isEqualTo("1");
  }

  @Test
  void aWarmTaskStandsStillInALapseOfTheLeaseAndItsServerGoesOn() throws Exception {
    Path signs = Folders.create(folder.resolve("signs"), "rwxrwxrwx");
    assertThat(printed("")).isEqualTo("1");
    String code = "while not os.path.exists('%s/go'): pass\nos.mkdir('%<s/did')".formatted(signs);
    TestRunner.Started task = peer.start(task("a", code).build());
    TestRunner.await(() -> peer.printed(task).equals("2"));
    peer.lapse();
    Files.createFile(signs.resolve("go"));
    Thread.sleep(200);
    assertThat(signs.resolve("did")).doesNotExist();
    peer.runner.renewLease(600_000_000);

    TestRunner.assertEnded(task.exit().join(), 0, "2");
    assertThat(printed("")).isEqualTo("3");
  }

  @Test
  void aReportEndsATaskOnlyOnceItIsWhole() {
    String inPieces =
        """
        def report(code=0):
            os.closerange(0, 3)
            for byte in struct.pack("<II", code, 0):
                link.send(bytes([byte]))
                time.sleep(0.02)
        code = 7
        """;
    TestRunner.assertEnded(peer.run(task("a", inPieces).build()), 7, "1");
    TestRunner.assertEnded(peer.run(task("a", "code = 8").build()), 8, "2");
  }

  @Test
  void onlyTasksThatAreAlikeShareOne() {
    assertThat(
            List.of(
                task("a", ""),
                task("b", ""),
                task("a", "").forkServer("two"),
                task("a", "").env(Map.of("X", "1")),
                task("a", "").cwd("/"),
                task("a", "").slots(2),
                task("a", "").memoryMb(500)))
        .map(this::printed)
        .containsOnly("1");
    assertThat(printed(task("a", "").stderr("/dev/null"))).isEqualTo("cold");
    assertThat(peer.said("cat /proc/[0-9]*/comm")).doesNotContain("python");
    assertThat(printed("")).isEqualTo("2");
  }

  @Test
  void oneThatWorksOnAfterItsReportIsFrozen() throws Exception {
    Path ticks = Folders.create(folder.resolve("open"), "rwxrwxrwx").resolve("ticks");
    String tick = "open('%s', 'a').write('x')".formatted(ticks);
    assertThat(printed(tick + "; report()\nwhile 1: time.sleep(0.01); " + tick)).isEqualTo("1");
    long size = Files.size(ticks);
    Thread.sleep(300);
    assertThat(Files.size(ticks)).isLessThanOrEqualTo(size + 1);
  }

  @Test
  void oneThatKeepsAnythingElseIsKilled() {
    for (String keeping :
        List.of(
            "os.fork() or time.sleep(300)",
            "threading.Thread(target=time.sleep, args=[300]).start()",
            "kept = open('/dev/null')")) {
      assertThat(printed(keeping)).isEqualTo("1");
      assertThat(servers()).isEmpty();
    }
  }

  @Test
  void oneThatDiedOrShutItsConnectionIsNoFaultOfThePeer() throws InterruptedException {
    assertThat(printed("")).isEqualTo("1");
    ProcessHandle server = servers().getFirst();
    server.destroyForcibly();
    TestRunner.await(() -> stateOf(server).contains(") Z"));
    assertThat(printed("link.shutdown(socket.SHUT_RD); report(); time.sleep(300)")).isEqualTo("1");
    assertThat(peer.run(task("a", "").build()))
        .extracting("code", "peerFault")
        .containsExactly(137, null);
    assertThat(printed("")).isEqualTo("1");
  }

  private static String stateOf(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
    } catch (IOException _) {
      return "";
    }
  }

  @Test
  void aTaskThatIsFrozenAsItBeginsStaysFrozen() throws InterruptedException {
    assertThat(printed("")).isEqualTo("1");
    var exit = new CompletableFuture<Runner.Exit>();
    Runner.Prepared prepared = prepare("time.sleep(0.5)");
    Runner.Run run = prepared.go(TestRunner.launch(task("a", "").build(), null), exit::complete);
    run.freeze();
    Thread.sleep(1000);
    assertThat(exit).isNotDone();
    run.thaw();
    TestRunner.assertEnded(exit.join(), 0, "2");
    assertThat(printed("")).isEqualTo("3");
  }

  @Test
  void aPreparedTaskThatIsDiscardedNeverRuns() throws Exception {
    Path ran = Folders.create(folder.resolve("open"), "rwxrwxrwx").resolve("ran");
    assertThat(printed("")).isEqualTo("1");
    prepare("open('%s', 'w').close()".formatted(ran)).discard();
    Thread.sleep(200);
    assertThat(printed("")).isIn("1", "2");
    assertThat(ran).doesNotExist();
  }

  private Runner.Prepared prepare(String code) throws InterruptedException {
    Runner.Prepared prepared =
        peer.runner.prepare(TestRunner.launch(task("a", code).build(), null));
    Thread.sleep(200);
    return prepared;
  }

  @Test
  void theLaneThatHoldsMostGivesItsMemoryToATaskThatMayNeedIt() throws Exception {
    peer.close();
    var limits = new TaskLimits(500, null, null);
    Path small = folder.resolve("pool/small");
    peer = OnQuietHost.settled(new TestRunner(small, means(), TaskUsers.DEFAULT, limits));
    assertThat(printed(task("a", "").memoryMb(200))).isEqualTo("1");
    assertThat(printed(task("b", "held = b'x' * 150_000_000").memoryMb(200))).isEqualTo("1");
    assertThat(servers()).hasSize(2);
    assertThat(peer.run(TestRunner.shell("c", "true").toBuilder().memoryMb(400).build()).code())
        .isZero();
    TestRunner.await(() -> servers().size() == 1);
    assertThat(printed(task("a", "").memoryMb(200))).isEqualTo("2");
  }
}
