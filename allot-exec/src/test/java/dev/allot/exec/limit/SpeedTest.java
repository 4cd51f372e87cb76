package dev.allot.exec.limit;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The tasks share one core, and are compared only with each other, so other load does no harm. */
class SpeedTest extends RunnerCase {
  private static final String FIRST_CORE =
      "awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status";

  /** Ends after half a second on a CPU, and the spinning with it. */
  private static final String WORK =
      "perl -e '1 while (times)[0] + (times)[1] < 0.5'; echo >$1.done";

  private static final String SPIN = "until [ -s $1.done ]; do :; done";

  /** Two tasks begin together at a named pipe, however long either took to launch. */
  private static final String AT_GATE = "times; : <$1; ";

  private static final String WIDE =
      "all=$(seq 16); " + AT_GATE + "for i in $all; do " + SPIN + " & done; wait";

  @Override
  public int slots() {
    return 1;
  }

  @BeforeEach
  void requireWeights() throws IOException {
    assumeCgroup("cpu");
    assertThat(peer.runner.canSlow()).isTrue();
    keepToOneCore(peer);
    TestRunner.onHost("mkfifo -m 666 $1; install -m 666 /dev/null $1.done", folder.resolve("gate"));
  }

  /**
   * Has its next cells launch on the first core. Linux divides a group's weight among the cores by
   * its recent load on each, and a launch elsewhere would far outweigh a slowed task's own load.
   */
  private static void keepToOneCore(TestRunner runner) throws IOException {
    assertEnded(runner.run(shell("warm", "true")), 0, "");
    // The second pass finds the spare cells that were made during the first.
    for (int pass = 0; pass < 2; pass++) {
      Object[] launchers = ProcessHandle.current().descendants().map(ProcessHandle::pid).toArray();
      TestRunner.onHost("for pid; do taskset -pc $(" + FIRST_CORE + ") $pid; done", launchers);
    }
  }

  private TestRunner.Started start(String script, double speed) {
    return peer.start(shell("a", script, folder.resolve("gate")), speed);
  }

  /** Opens the gate once both have been given their weights. */
  private Runner.Exit workBeside(TestRunner itsPeer, TestRunner.Started other, double speed)
      throws IOException, InterruptedException {
    TestRunner.Started worker = start(AT_GATE + WORK, speed);
    await(() -> !itsPeer.printed(other).isEmpty() && !peer.printed(worker).isEmpty());
    other.measure();
    worker.measure();
    try (var _ = Files.newOutputStream(folder.resolve("gate"))) {
      return worker.exit().join();
    }
  }

  /** Leaves out what it printed with {@code times} before the gate. */
  private static long workMs(Runner.Exit exit) {
    return exit.cpuMs()
        - Pattern.compile("m([0-9.]+)s")
            .matcher(exit.output())
            .results()
            .mapToLong(time -> Math.round(Double.parseDouble(time.group(1)) * 1000))
            .sum();
  }

  private static Runner.Exit stop(TestRunner.Started task) {
    task.run().kill();
    return task.exit().join();
  }

  @Test
  void aSlowedTasksLeftoversGetTheirWholeGraceOnTheCpu() throws Exception {
    String script = AT_GATE + "perl -e '1 while (times)[0] + (times)[1] < 0.2' &";
    var request = shell("a", script, folder.resolve("gate")).toBuilder().graceMs(1_000L);
    TestRunner.Started borrower = peer.start(request.build(), 0.05);
    TestRunner.Started lender = start(AT_GATE + "timeout 1.5 sh -c 'while :; do :; done'", 1);
    await(() -> !peer.printed(borrower).isEmpty() && !peer.printed(lender).isEmpty());
    borrower.measure();
    lender.measure();

    try (var _ = Files.newOutputStream(folder.resolve("gate"))) {
      assertThat(borrower.exit().join().code()).isZero();
    }
  }

  @Test
  void aTaskAtFullSpeedComesBeforeOneThatIsSlowedLater() throws Exception {
    TestRunner.Started borrower =
        start(AT_GATE + "for i in 1 2 3 4; do " + SPIN + " & done; wait", 1);
    borrower.run().setSpeed(0.2);
    Runner.Exit lender = workBeside(peer, borrower, 1);
    Runner.Exit slowed = stop(borrower);

    assertThat(workMs(slowed)).isLessThan(workMs(lender) / 5);
    assertThat(slowed.keptFromCpuMs()).isGreaterThan(workMs(lender) / 2);
    assertThat(lender.keptFromCpuMs()).isZero();
  }

  @Test
  void aTaskAtFullSpeedComesBeforeTheSlowedOneOfAnotherPeer() throws Exception {
    assumeFalse(Cgroup.ofPeer("cpu").unified(), "in version 2, each peer has a group of its own");
    try (var neighbour =
        new TestRunner(
            folder.resolve("pool/neighbour"), means(), TaskUsers.DEFAULT, TaskLimits.DEFAULT, 1)) {
      keepToOneCore(neighbour);
      TestRunner.Started borrower = neighbour.start(shell("b", WIDE, folder.resolve("gate")), 0.2);
      Runner.Exit lender = workBeside(neighbour, borrower, 1);

      assertThat(workMs(stop(borrower))).isLessThan(workMs(lender) / 5);
    }
  }

  @Test
  void peersThatShareCoresLeaveEachOthersGroupsAloneAndNoneBehind() throws Exception {
    String seconds = TestRunner.uniqueSeconds();
    peer.start(shell("a", "exec sleep $1", seconds));
    await(() -> !TestRunner.sleepers(seconds).isEmpty());
    Path memberships = Path.of("/proc/" + TestRunner.sleepers(seconds).getFirst().pid(), "cgroup");
    Cgroup group = Cgroup.of("cpu", Files.readAllLines(memberships), Path.of("/sys/fs/cgroup"));
    assumeFalse(group.unified());
    Cgroup shared = group.folder().endsWith("task") ? group.parent().parent() : group.parent();
    var neighbour = new TestRunner(folder.resolve("pool/neighbour"), isolation());
    try (neighbour) {
      assertEnded(neighbour.sh("true"), 0, "");
      int cores = Math.min(slots() + 4, Runtime.getRuntime().availableProcessors());
      assertThat(shared.read("cpu.shares")).isEqualTo(128 * cores + "\n");

      peer.close();
      assertEnded(neighbour.sh("true"), 0, "");
      assertThat(group.folder()).doesNotExist();
    }

    assertThat(shared.folder()).doesNotExist();
  }

  @Test
  void slowedTasksShareBySpeedAndNotByProcesses() throws Exception {
    TestRunner.Started many = start(WIDE, 0.25);
    Runner.Exit single = workBeside(peer, many, 0.75);

    assertThat(workMs(stop(many))).isBetween(workMs(single) / 6, workMs(single) * 2 / 3);
  }

  @Test
  void aTaskOfManyProcessesAtFullSpeedDoesNotStarveASlowedOne() throws Exception {
    TestRunner.Started many = start(WIDE, 1);
    Runner.Exit slowed = workBeside(peer, many, 0.9);

    assertThat(workMs(stop(many))).isLessThan(workMs(slowed) * 3);
  }

  @Test
  void theWaitOfBriefProcessesCountsToo() throws Exception {
    TestRunner.Started borrower = start(AT_GATE + "while :; do /bin/true; done", 0.1);
    Runner.Exit lender = workBeside(peer, borrower, 1);

    assertThat(stop(borrower).keptFromCpuMs()).isGreaterThan(workMs(lender) / 2);
  }

  @Test
  void aSlowedSleeperLosesNoTimeAndIsNotInterrupted() throws InterruptedException {
    String script =
        "exec perl -e '$| = 1; $SIG{CONT} = sub {}; print 0; print scalar select(undef, undef, undef, 1)'";
    TestRunner.Started task = start(script, 1);
    await(() -> !peer.printed(task).isEmpty());
    for (double speed : List.of(0.1, 1.0, 0.01)) {
      task.run().setSpeed(speed);
      TimeUnit.MILLISECONDS.sleep(150);
    }
    Runner.Exit exit = task.exit().join();

    assertEnded(exit, 0, "00");
    assertThat(exit.keptFromCpuMs()).isLessThan(500);
  }

  @Test
  void onlyASlowedTaskLeavesItsCoreFreeForOthers() throws Exception {
    String seconds = TestRunner.uniqueSeconds();
    TestRunner.Started task = peer.start(shell("a", "exec sleep $1", seconds));
    await(() -> !TestRunner.sleepers(seconds).isEmpty());
    Path memberships = Path.of("/proc/" + TestRunner.sleepers(seconds).getFirst().pid(), "cgroup");
    Cgroup group = Cgroup.of("cpu", Files.readAllLines(memberships), Path.of("/sys/fs/cgroup"));
    assumeTrue(group.has("cpu.idle"), "no idle groups before Linux 5.15");

    for (double speed : List.of(1.0, 0.5, 1.0)) {
      task.run().setSpeed(speed);
      task.measure();
      assertThat(group.read("cpu.idle")).isEqualTo(speed < 1 ? "1\n" : "0\n");
    }
  }

  @Test
  void aPeerWithoutCgroupsSaysThatItCannotSlow() throws IOException {
    try (var bare =
        new TestRunner(folder.resolve("bare"), new TestRunner.Means(isolation(), false))) {
      assertThat(bare.runner.canSlow()).isFalse();
    }
  }
}
