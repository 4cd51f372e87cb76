package dev.allot.exec;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.assertKilled;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static dev.allot.exec.TestRunner.sleepers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.exec.host.Folders;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.limit.Janitor;
import dev.allot.exec.linux.Libc;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class LifetimeTest extends RunnerCase {
  private final String seconds = TestRunner.uniqueSeconds();

  @Test
  void nothingOutlivesAKill() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", STUBBORN + "wait", seconds));
    await(() -> sleepers(seconds).size() == 3);
    task.run().kill();

    assertThat(task.exit().join().code()).isEqualTo(137);
    assertThat(sleepers(seconds)).isEmpty();
  }

  @Test
  void nothingOutlivesTheTask() {
    var task = shell("a", STUBBORN + "sleep 0.2; exit 5", seconds).toBuilder().graceMs(50L);
    for (boolean atOnce : new boolean[] {true, false}) {
      assertThat(peer.run(task.killLeftovers(atOnce).build()).code()).isEqualTo(5);
      assertThat(sleepers(seconds)).isEmpty();
    }
  }

  @Test
  void aKillAtAnyMomentEndsOnlyItsOwnRun() throws InterruptedException {
    for (int micros = 0; micros < 6000; micros += 300) {
      assertThat(peer.sh("true").code()).isZero();
      TestRunner.Started task = peer.start(shell("a", "sleep $1", seconds));
      TimeUnit.MICROSECONDS.sleep(micros);
      task.run().kill();
      assertKilled(task.exit().join());
    }
  }

  @Test
  void freezeStopsTheWholeTreeUntilThaw() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", STUBBORN + "wait", seconds));
    await(() -> sleepers(seconds).size() == 3);

    task.run().freeze();
    await(() -> stoppedSleepers() == 3);
    task.run().thaw();
    await(() -> stoppedSleepers() == 0);
    assertThat(sleepers(seconds)).hasSize(3);

    task.run().freeze();
    await(() -> stoppedSleepers() == 3);
    task.run().kill();
    assertKilled(task.exit().join());
    assertEnded(peer.sh("printf next"), 0, "next");
  }

  @Test
  void aFreezeAtAnyMomentHoldsUntilThaw() throws InterruptedException {
    for (int micros = 0; micros < 3000; micros += 500) {
      assertThat(peer.sh("true").code()).isZero();
      TestRunner.Started task = peer.start(shell("a", "exec sleep $1", seconds));
      TimeUnit.MICROSECONDS.sleep(micros);
      task.run().freeze();
      // Time for a freeze that was lost to show as a sleeper that never stops.
      Thread.sleep(100);
      await(() -> sleepers(seconds).size() == stoppedSleepers());
      task.run().thaw();
      await(() -> sleepers(seconds).size() == 1 && stoppedSleepers() == 0);
      task.run().kill();
      assertKilled(task.exit().join());
    }
  }

  @Test
  void aFreezeThatMeetsATasksEndNeverHoldsTheNext() throws InterruptedException {
    for (int micros = 0; micros < 4000; micros += 100) {
      TestRunner.Started task = peer.start(shell("a", "true"));
      TimeUnit.MICROSECONDS.sleep(micros);
      task.run().freeze();
      Thread.sleep(2);
      task.run().thaw();
      assertEnded(task.exit().join(), 0, "");
    }
  }

  @Test
  void aShellWithJobControlNeverTakesAFreezeForItsChildsStop() throws Exception {
    String script = "set -m; sh -c 'sleep $0 & while :; do :; done' $1; exit 0";
    // On its child's CPU, and as a batch process, the shell does not run as soon as it is woken.
    String oneCpu = "taskset -c $(taskset -pc $$ | grep -o '[0-9]*$') chrt --batch 0";
    var request = shell("a", "exec " + oneCpu + " bash -c \"$1\" - $2", script, seconds);
    TestRunner.Started task = peer.start(request.toBuilder().killLeftovers(true).build());
    awaitShellsThatGetACpu();
    for (int turn = 0; turn < 10; turn++) {
      task.run().freeze();
      await(() -> task.exit().isDone() || stoppedSleepers() == 1);
      task.run().thaw();
      await(() -> stoppedSleepers() == 0);
    }
    task.run().kill();

    assertKilled(task.exit().join());
  }

  @Test
  void aParentThatStopsItselfAtAThawIsWokenAgain() throws InterruptedException {
    // It does at SIGCONT what script(1) does at the SIGCHLD of a stop.
    String script = "trap 'trap - CONT; kill -STOP $$; kill $!' CONT; sleep $1 & wait";
    assumeFalse(means().cgroups());
    TestRunner.Started task = peer.start(shell("a", script, seconds));
    await(() -> sleepers(seconds).size() == 1);
    task.run().freeze();
    await(() -> stoppedSleepers() == 1);
    task.run().thaw();

    await(() -> task.exit().isDone());
    assertThat(sleepers(seconds)).isEmpty();
  }

  @Test
  void norDoesAShellWithJobControlSeeThatStop() throws Exception {
    assumeFalse(means().cgroups());
    String once = "trap \"trap - CONT; kill -STOP $$\" CONT; wait";
    String script = "set -m; sh -c 'sleep $0 & while :; do " + once + "; done' $1; exit 0";
    var request = shell("a", "exec bash -c \"$1\" - $2", script, seconds);
    TestRunner.Started task = peer.start(request.toBuilder().killLeftovers(true).build());
    awaitShellsThatGetACpu();
    for (int turn = 0; turn < 4 && !task.exit().isDone(); turn++) {
      task.run().freeze();
      await(() -> task.exit().isDone() || stoppedSleepers() == 1);
      task.run().thaw();
      Thread.sleep(200);
    }
    task.run().kill();

    assertKilled(task.exit().join());
  }

  /** At a task's nice level, any other work could starve them for longer than a peer waits. */
  private void awaitShellsThatGetACpu() throws IOException, InterruptedException {
    await(() -> sleepers(seconds).size() == 1);
    ProcessHandle inner = sleepers(seconds).getFirst().parent().orElseThrow();
    long outer = inner.parent().orElseThrow().pid();
    TestRunner.onHost("renice 0 -p $1 $2 2>&1 || true", inner.pid(), outer);
  }

  @Test
  void aSignalCannotUndoTheFreezer() throws IOException, InterruptedException {
    assumeCgroup(Cgroup.UNIFIED);
    TestRunner.Started task = peer.start(shell("a", "sleep $1", seconds));
    await(() -> sleepers(seconds).size() == 1);
    task.run().freeze();
    await(() -> stoppedSleepers() == 1);

    TestRunner.onHost("kill -CONT $1", sleepers(seconds).getFirst().pid());
    assertThat(stoppedSleepers()).isOne();
  }

  @Test
  void terminateLetsATaskFinishItsOwnWay() throws InterruptedException {
    TestRunner.Started task =
        peer.start(shell("a", "trap 'printf saved; exit 7' TERM; sleep $1 & wait", seconds));
    await(() -> sleepers(seconds).size() == 1);
    task.run().terminate();
    assertThat(task.exit().join())
        .extracting("code", "killed", "output", "errors", "reason")
        .containsExactly(7, true, "saved", "", null);

    TestRunner.Started unborn = peer.start(shell("a", "exec sleep $1", seconds));
    unborn.run().terminate();
    assertThat(unborn.exit().join())
        .extracting("code", "killed", "output", "errors", "reason")
        .containsExactly(143, true, "", "", null);
  }

  @Test
  void terminateReachesEveryProcessButNotWhatATrapStarts() throws InterruptedException {
    String script =
        """
        setsid sleep $1 & (sleep $1 &)
        trap 'sleep 0.2 && printf saved' TERM
        sleep $1 & wait
        exec sleep 300
        """;
    TestRunner.Started task = peer.start(shell("a", script, seconds));
    await(() -> sleepers(seconds).size() == 3);
    task.run().terminate();

    await(() -> sleepers(seconds).isEmpty() && peer.printed(task).equals("saved"));
    assertThat(task.exit()).isNotDone();
  }

  @Test
  void afterTerminateAProgramOutlivesTheShellThatRanIt() throws InterruptedException {
    String program = "trap 'sleep 0.3; printf saved; exit' TERM; sleep $1 & wait";
    TestRunner.Started task =
        peer.start(shell("a", "sh -c \"$2\" sh $1; echo on", seconds, program));
    await(() -> sleepers(seconds).size() == 1);
    task.run().terminate();

    assertThat(task.exit().join())
        .extracting("code", "killed", "output")
        .containsExactly(143, true, "saved");
  }

  private long stoppedSleepers() {
    return sleepers(seconds).stream().filter(LifetimeTest::isStopped).count();
  }

  private static boolean isStopped(ProcessHandle process) {
    try {
      Path entry = Path.of("/proc/" + process.pid());
      Cgroup group =
          Cgroup.of(
              Cgroup.UNIFIED,
              Files.readAllLines(entry.resolve("cgroup")),
              Path.of("/sys/fs/cgroup"));
      return Files.readString(entry.resolve("status")).contains("State:\tT")
          || (group.has("cgroup.events") && group.read("cgroup.events").contains("frozen 1"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aKilledLauncherTakesItsTasksAlongAndIsReplaced() throws InterruptedException {
    TestRunner.Started task = peer.start(shell("a", STUBBORN + "wait", seconds));
    await(() -> sleepers(seconds).size() == 3);
    ProcessHandle zygote = sleepers(seconds).getFirst();
    while (!zygote
        .parent()
        .flatMap(ProcessHandle::parent)
        .orElseThrow()
        .equals(ProcessHandle.current())) {
      zygote = zygote.parent().orElseThrow();
    }
    zygote.destroyForcibly();

    assertThat(task.exit().join().code()).isNotZero();
    await(() -> sleepers(seconds).isEmpty());
    assertEnded(peer.sh("printf next"), 0, "next");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdlePeerMakesItsCgroupsAgainIfACleanerRemovesThem(boolean rootToo) throws Exception {
    assumeCgroup("pids");
    TestRunner.Started task = peer.start(shell("a", "sleep $1; true", seconds));
    await(() -> sleepers(seconds).size() == 1);
    Path memberships = Path.of("/proc/" + sleepers(seconds).getFirst().pid(), "cgroup");
    Path group =
        Cgroup.of("pids", Files.readAllLines(memberships), Path.of("/sys/fs/cgroup")).folder();
    sleepers(seconds).getFirst().destroy();
    task.exit().join();
    Path root = requireNonNull(group.getParent());
    assertThat(root.getFileName().toString()).startsWith("allot-");

    await(() -> Janitor.removeGroups(List.of(rootToo ? root : group)));

    assertEnded(peer.sh("printf next"), 0, "next");
  }

  @Test
  void evenFrozenNothingOutlivesAKilledPeer() throws Exception {
    Path data = folder.resolve("doomed");
    Process doomed = startDoomed(data);
    try {
      await(() -> sleepers(seconds).size() == 3 && stoppedSleepers() == 3);
    } finally {
      doomed.destroyForcibly();
    }
    await(() -> sleepers(seconds).isEmpty());
    await(
        () ->
            Arrays.stream(data.resolve("data/tasks").toFile().list())
                .noneMatch(name -> name.contains("cells")));
  }

  @Test
  void nothingFrozenOutlivesAPeerThatIsKilledWithItsLaunchers() throws Exception {
    assumeTrue(isolation() == Isolation.NAMESPACES, "only a namespace ends with its first process");
    assumeCgroup("pids");
    Path data = folder.resolve("doomed");
    Process doomed = startDoomed(data);
    Path group;
    try {
      await(() -> sleepers(seconds).size() == 3 && stoppedSleepers() == 3);
      Path memberships = Path.of("/proc/" + sleepers(seconds).getFirst().pid(), "cgroup");
      group =
          Cgroup.of("pids", Files.readAllLines(memberships), Path.of("/sys/fs/cgroup")).folder();
      doomed.children().forEach(ProcessHandle::destroyForcibly);
    } finally {
      doomed.destroyForcibly().waitFor();
    }
    await(() -> sleepers(seconds).isEmpty());
    assertThat(group).exists();

    try (TestRunner next = new TestRunner(data, means())) {
      assertEnded(next.sh("true"), 0, "");
      assertThat(group).as("after the next start").doesNotExist();
    }
  }

  @Test
  void nothingOutlivesAKilledPeerWhoseDescriptorsStayOpen() throws Exception {
    String holder = TestRunner.uniqueSeconds();
    Process doomed =
        TestRunner.startJava(
            DoomedPeer.class,
            folder.resolve("doomed"),
            seconds,
            isolation(),
            means().cgroups(),
            holder);
    try {
      await(() -> sleepers(holder).size() == 1);
      doomed.destroyForcibly();

      await(() -> sleepers(seconds).isEmpty());
    } finally {
      doomed.destroyForcibly();
      sleepers(holder).forEach(ProcessHandle::destroyForcibly);
    }
  }

  private Process startDoomed(Path data) throws IOException {
    return TestRunner.startJava(DoomedPeer.class, data, seconds, isolation(), means().cgroups());
  }

  static final class DoomedPeer {
    private DoomedPeer() {}

    public static void main(String[] arguments) throws Throwable {
      var means =
          new TestRunner.Means(Isolation.valueOf(arguments[2]), Boolean.parseBoolean(arguments[3]));
      TestRunner.Started task =
          new TestRunner(Path.of(arguments[0]), means)
              .start(shell("a", STUBBORN + "wait", arguments[1]));
      await(() -> sleepers(arguments[1]).size() == 3);
      task.run().freeze();
      if (arguments.length > 4) {
        shareDescriptors(arguments[4]);
      }
      task.exit().join();
    }

    /** The sleeper stands for a thread that is stuck on a disk. */
    @SuppressWarnings("restricted")
    private static void shareDescriptors(String seconds) throws Throwable {
      for (Path open : Folders.list(Path.of("/proc/self/fd"))) {
        int descriptor = Integer.parseInt(open.getFileName().toString());
        Libc.syscall(Syscall.DUP3, descriptor, descriptor + 500);
      }
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("system"),
              FunctionDescriptor.ofVoid(ValueLayout.ADDRESS))
          .invokeExact(Arena.global().allocateFrom("exec sleep " + seconds));
    }
  }

  @Test
  void withoutIsolationATaskIsStillUnprivilegedAndKillable() throws Exception {
    try (TestRunner open = new TestRunner(folder.resolve("open"), Isolation.NONE)) {
      assertEnded(open.sh("touch file && [ $(id -u) != 0 ] && printf ok"), 0, "ok");
      TestRunner.Started task = open.start(shell("a", STUBBORN + "wait", seconds));
      await(() -> sleepers(seconds).size() == 3);
      task.run().kill();

      assertThat(task.exit().join().code()).isEqualTo(137);
      assertThat(sleepers(seconds)).isEmpty();
    }
  }

  @Test
  void sigtermReachesProcessesThatAreBornAtThatMoment() throws InterruptedException {
    String storm =
        "for a in 1 2 3 4; do for i in $(seq 100); do sleep $1 & done & done; wait; sleep $1";
    for (int round = 0; round < 10; round++) {
      TestRunner.Started task =
          peer.start(shell("a", "echo; " + storm, TestRunner.uniqueSeconds()));
      await(() -> !peer.printed(task).isEmpty());

      task.run().terminate();

      assertThat(task.exit()).succeedsWithin(Duration.ofSeconds(20));
    }
  }
}
