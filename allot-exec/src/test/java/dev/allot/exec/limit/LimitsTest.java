package dev.allot.exec.limit;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.onHost;
import static dev.allot.exec.TestRunner.shell;
import static dev.allot.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.linux.Architecture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

public class LimitsTest extends RunnerCase {
  private final String seconds = TestRunner.uniqueSeconds();

  private Runner.Exit within(int memoryMb, String script, Object... arguments) {
    return peer.run(limited("a", memoryMb, script, arguments));
  }

  private static TaskRequest limited(String lane, int memoryMb, String script, Object... words) {
    return shell(lane, script, words).toBuilder().memoryMb(memoryMb).build();
  }

  private static String taking(int megabytes) {
    return "dd if=/dev/zero of=/dev/null count=1 status=none bs=" + megabytes + "M";
  }

  @Test
  @Tag("sweep")
  void withNoCgroupsATaskIsHeldToTheMemoryThatItAskedFor() throws IOException {
    String forking =
        "exec perl -e '$x = \"x\"; $x x= $ARGV[0] << 20; fork; fork; sleep $ARGV[1]; 1 while wait > 0' $1 $2";
    var means = new TestRunner.Means(isolation(), false);
    try (var bare = new TestRunner(folder.resolve("pool/bare"), means)) {
      assertThat(bare.run(limited("a", 100, forking, 200, 300)).reason())
          .isEqualTo("killed for lack of memory; its limit is 100 MiB");
      assertThat(bare.run(limited("a", 100, forking, 60, 1)).code()).as("shared pages").isZero();
    }
  }

  @Test
  @Tag("sweep")
  void withNoCgroupsAChildThatHasYetToExecCountsForNothingAndOtherChildrenAddUp()
      throws IOException {
    assumeTrue(Files.exists(Path.of("/usr/bin/python3")));
    String spawning =
        """
        mkfifo pipe; (sleep 2; : >pipe) &
        exec /usr/bin/python3 -Sc 'import os; x = b"x" * (60 << 20)
        os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "pipe", 0, 0)])'
        """;
    String apart = "exec perl -e 'fork; $x = \"x\"; $x x= 60 << 20; sleep 300'";
    var means = new TestRunner.Means(isolation(), false);
    try (var bare = new TestRunner(folder.resolve("pool/bare"), means)) {
      assertEnded(bare.run(limited("a", 100, spawning)), 0, "");
      assertThat(bare.run(limited("a", 100, apart)).reason()).contains("lack of memory");
    }
  }

  @Test
  void oneThatPassesALimitAfterSigtermWasStillToldToEnd() throws Exception {
    assumeCgroup("memory");
    String greedy = "trap '" + taking(200) + "; exit' TERM; echo up; while :; do sleep 1; done";
    TestRunner.Started task = peer.start(limited("a", 64, greedy));
    TestRunner.await(() -> peer.printed(task).contains("up"));
    task.run().terminate();

    assertThat(task.exit().join().killed()).isTrue();
    assertThat(task.exit().join().reason()).contains("memory");
  }

  @Test
  void aTaskFailsIfAnyOfItsProcessesIsKilledForMemory() throws IOException {
    assumeCgroup("memory");
    for (String rest : new String[] {"", " | wc -c", "; sleep 300"}) {
      Runner.Exit exit = within(64, taking(200) + rest);

      assertThat(exit.code()).isEqualTo(137);
      assertThat(exit.reason()).isEqualTo("killed for lack of memory; its limit is 64 MiB");
    }
  }

  @Test
  @Tag("sweep")
  void aScriptDoesNotGoOnAfterAStepThatWasKilledForMemory() throws IOException {
    assumeCgroup("memory");
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");

    for (int run = 0; run < 60; run++) {
      assertThat(within(64, taking(200) + "; touch $1/$2", shared, run).code()).isEqualTo(137);
    }

    // Under cgroup v1 the peer races the script, and on a crowded machine loses one time in a
    // hundred.
    assertThat(Folders.list(shared)).hasSizeLessThan(Cgroup.ofPeer("memory").unified() ? 1 : 7);
  }

  /** The kernel's kill is held back, so that only its notice can tell the peer, and none races. */
  @Test
  void underVersion1ATaskIsKilledWholeAtTheNoticeOfAKillForMemory() throws Exception {
    assumeCgroup("memory");
    assumeFalse(Cgroup.ofPeer("memory").unified());
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    String script =
        "cat /proc/self/cgroup; until [ -e $1/go ]; do sleep 0.01; done;"
            + " perl -e '$x = 1 x shift' 200000000; touch $1/done";
    TestRunner.Started task = peer.start(limited("a", 64, script, shared));
    await(() -> peer.printed(task).contains(":memory:"));
    List<String> memberships = peer.printed(task).lines().toList();
    Cgroup.of("memory", memberships, Path.of("/sys/fs/cgroup")).write("memory.oom_control", "1");
    Files.createFile(shared.resolve("go"));

    Runner.Exit exit = task.exit().join();

    assertThat(exit.code()).isEqualTo(137);
    assertThat(exit.reason()).isEqualTo("killed for lack of memory; its limit is 64 MiB");
    assertThat(shared.resolve("done")).doesNotExist();
  }

  @Test
  void emptyFilesLeftInMemoryHarmNoLaterTask() throws IOException {
    assumeCgroup("memory");
    Path memory = Folders.create(folder.resolve("memory"), "rwxr-xr-x");
    assumeTrue(onHost("mount -t tmpfs -o nr_inodes=1m left $1", memory).isEmpty(), "no mounts");
    try (TestRunner small = open(folder, new TaskLimits(24, null, null))) {
      String leave = "mkdir $1/$2 && cd $1/$2 && seq $3 | xargs touch";
      assertEnded(small.run(limited("a", 100, leave, memory, "few", 6_000)), 0, "");
      assertEnded(small.run(limited("a", 4, "true")), 0, "");
      for (int round = 0; round < 3; round++) {
        assertEnded(small.run(limited("a", 100, leave, memory, round, 50_000)), 0, "");
      }

      assertEnded(small.run(limited("b", 200, taking(150))), 0, "");
    } finally {
      onHost("umount --lazy $1", memory);
    }
  }

  @Test
  @Tag("sweep")
  void theSmallestLimitsAreNoFaultOfThePeer() throws IOException {
    assumeCgroup("memory");
    for (int memoryMb : new int[] {1, 2, 4, 1}) {
      peer.sh("ls -lR /usr/share >/dev/null");
      assertThat(within(memoryMb, "true").peerFault()).isNull();
    }
  }

  @Test
  void aFileThatIsLockedInMemoryIsHeld() throws IOException, InterruptedException {
    assumeCgroup("memory");
    assumeTrue(
        onHost("[ $(ulimit -l) = unlimited ] || [ $(ulimit -l) -ge 8000 ] && echo yes")
            .equals("yes"));
    int mmap = Architecture.HOST == Architecture.X86_64 ? 9 : 222;
    String locker =
        "open F, shift; $| = 1; syscall(%d, 0, 7 << 20, 1, 0x2001, fileno F, 0); print 1; sleep"
            .formatted(mmap);
    String eight = "for i in $(seq 8); do truncate -s 7M $i; perl -e \"$1\" $i & done; wait";
    TestRunner.Started task = peer.start(shell("a", eight, locker));
    await(() -> peer.printed(task).length() == 8);

    task.measure();

    assertThat(task.run().memoryMb()).isBetween(50L, 90L);
  }

  @Test
  void aTaskThatFindsThePeerOutOfProcessesIsNotBlamed() throws IOException, InterruptedException {
    limitAllTasksToTenProcesses();

    TestRunner.Started task = peer.start(shell("b", "for i in $(seq 20); do sleep 9 & done; wait"));

    assertThat(task.exit().join().peerFault())
        .startsWith("killed because its peer ran out of proc");
    assertThat(task.run().evicted()).isTrue();
    assertEnded(peer.sh("exit 3"), 3, "");
  }

  @Test
  void whatTasksPrintDoesNotDecideWhoseForkWasRefused() throws IOException, InterruptedException {
    limitAllTasksToTenProcesses();
    String fails = "$| = 1; print 'Cannot fork'; 1 until -e $ARGV[0]; exit 3";
    TestRunner.Started bystander =
        peer.start(shell("c", "exec perl -e \"$1\" $2/go", fails, folder));
    await(() -> !peer.printed(bystander).isEmpty());

    String silent = "while (defined($pid = fork)) { $pid or sleep } exit 1";
    Runner.Exit refused = peer.sh("exec perl -e \"$1\"", silent);
    Files.createFile(folder.resolve("go"));

    assertEnded(bystander.exit().join(), 3, "Cannot fork");
    assertThat(refused.peerFault()).startsWith("killed because its peer ran out of proc");
  }

  private void limitAllTasksToTenProcesses() throws IOException, InterruptedException {
    assumeCgroup("pids");
    peer.start(shell("a", "sleep $1", seconds));
    await(() -> sleepers(seconds).size() == 1);
    Path memberships = Path.of("/proc/" + sleepers(seconds).getFirst().pid(), "cgroup");
    Cgroup group = Cgroup.of("pids", Files.readAllLines(memberships), Path.of("/sys/fs/cgroup"));
    assumeTrue(group.has("pids.peak"));
    assumeTrue(!group.unified() || onHost("true </dev/kmsg").isEmpty(), "no log of the kernel");
    while (!group.folder().getFileName().toString().startsWith("allot-")) {
      group = group.parent();
    }
    group.write("pids.max", "10");
  }

  @Test
  void eachTaskOfACellHasItsOwnMemoryLimit() throws IOException {
    assumeCgroup("memory");
    assertEnded(within(64, taking(20)), 0, "");
    assertEnded(within(300, taking(200)), 0, "");
    assertThat(within(64, taking(200)).code()).isEqualTo(137);
  }

  @Test
  void filesLeftInMemoryCountAgainstTheirLaneAndNoOther() throws IOException, InterruptedException {
    assumeCgroup("memory");
    Path memory = Folders.create(folder.resolve("memory"), "rwxr-xr-x");
    assumeTrue(onHost("mount -t tmpfs left $1", memory).isEmpty(), "it cannot mount");
    try (TestRunner small = open(folder, new TaskLimits(24, null, null))) {
      assertEnded(small.run(limited("a", 200, "head -c 180M /dev/zero >$1/a", memory)), 0, "");
      assertEnded(small.run(limited("b", 200, taking(180))), 0, "");
      assertThat(small.run(limited("a", 200, taking(40))).reason())
          .matches(
              "killed for lack of memory; its limit is 200 MiB, and files that its lane's earlier"
                  + " tasks left in this peer's memory, as in a tmpfs, take 1[78]. of those");

      assertEnded(small.run(limited("a", 200, "rm $1/a", memory)), 0, "");
      assertEnded(small.run(limited("a", 200, taking(180))), 0, "");
    } finally {
      onHost("umount --lazy $1", memory);
    }
  }

  @Test
  void filesLeftInMemoryStillCountAgainstTheirLaneAfterARestart() throws IOException {
    assumeCgroup("memory");
    Path memory = Folders.create(folder.resolve("memory"), "rwxr-xr-x");
    assumeTrue(onHost("mount -t tmpfs left $1", memory).isEmpty(), "it cannot mount");
    try {
      try (TestRunner small = open(folder, new TaskLimits(24, null, null))) {
        assertEnded(small.run(limited("a", 200, "head -c 180M /dev/zero >$1/a", memory)), 0, "");
      }
      try (TestRunner again = open(folder, new TaskLimits(24, null, null))) {
        assertThat(again.run(limited("a", 200, taking(40))).code())
            .as("past its limit")
            .isNotZero();
        assertEnded(again.run(limited("b", 200, taking(180))), 0, "");
      }
      try (TestRunner third = open(folder, new TaskLimits(24, null, null))) {
        assertThat(third.run(limited("a", 200, taking(40))).reason()).contains("files that its");
        assertEnded(third.run(limited("a", 400, "head -c 100M /dev/zero >$1/a", memory)), 0, "");
        // The file that was written over counts once, at its new size.
        assertEnded(third.run(limited("a", 200, taking(80))), 0, "");
      }
    } finally {
      onHost("umount --lazy $1", memory);
    }
  }

  @Test
  @Tag("sweep")
  void aLaneLeavesNoMoreInMemoryThanItsTasksLimit() throws IOException {
    assumeCgroup("memory");
    Path memory = Folders.create(folder.resolve("memory"), "rwxr-xr-x");
    assumeTrue(onHost("mount -t tmpfs left $1", memory).isEmpty(), "it cannot mount");
    try (TestRunner small = open(folder, new TaskLimits(160, null, null))) {
      // Each file fits in the least memory that a task is given.
      List<Runner.Exit> exits =
          IntStream.range(0, 20)
              .mapToObj(n -> small.run(limited("a", 45, "head -c 10M /dev/zero >$1/" + n, memory)))
              .toList();

      assertThat(Folders.list(memory)).hasSize(5);
      assertThat(exits.getLast().code()).isEqualTo(126);
      assertThat(exits.getLast().reason())
          .matches("files that its lane's .* take (49|50) MiB, and its limit is 45 MiB; remove .*");
      assertEnded(small.run(limited("b", 45, taking(30))), 0, "");
      assertEnded(small.run(limited("a", 80, "rm $1/*", memory)), 0, "");
      assertEnded(small.run(limited("a", 45, taking(30))), 0, "");
    } finally {
      onHost("umount --lazy $1", memory);
    }
  }

  @Test
  void aTaskThatDiesWithinItsLimitIsEvictedAndNotFailed() throws IOException {
    assumeCgroup("memory");
    try (TestRunner small = open(folder, new TaskLimits(32, null, null))) {
      TestRunner.Started task = small.start(limited("a", 1000, taking(300)));
      assertThat(task.exit().join().peerFault())
          .isEqualTo(
              "killed because its peer ran out of memory, though it was within its limit of 1000 MiB");
      assertThat(task.run().evicted()).isTrue();
      assertThat(task.exit().join().code()).isEqualTo(137);
    }
  }

  @Test
  void aTaskThatPassesItsCeilingInOneCallGetsNoOtherTaskKilled() throws Exception {
    assumeCgroup("memory");
    assumeFalse(Cgroup.ofPeer("memory").unified(), "version 2 has a brake");
    int mmap = Architecture.HOST == Architecture.X86_64 ? 9 : 222;
    String take =
        "exec perl -e '$| = 1; syscall(%d, 0, shift() << 20, 3, 0x8022, -1, 0); print 1; sleep' $1"
            .formatted(mmap);
    try (TestRunner small = open(folder, new TaskLimits(24, null, null))) {
      // All tasks together may have 224 MiB, so the kernel finds this one the largest.
      TestRunner.Started lender = small.start(limited("a", 200, take, 130));
      await(() -> !small.printed(lender).isEmpty());
      String wait = "until [ -e $2/go ]; do sleep 0.01; done; ";
      TestRunner.Started borrower = small.start(limited("b", 1000, wait + take, 900, folder));
      borrower.run().setMemoryCeilingMb(24);
      borrower.measure();
      Files.createFile(folder.resolve("go"));

      assertThat(borrower.exit().join().peerFault()).startsWith("killed because its peer ran out");
      assertThat(borrower.run().evicted()).isTrue();
      lender.measure();
      assertThat(lender.exit()).isNotDone();
    }
  }

  @Test
  void cachedNamesAreNotHeldMemory() {
    String lookUps = "perl -e '-e for 1 .. 200000'; sleep 0.3";
    assertThat(peer.sh(lookUps).peakMemoryMb()).isLessThan(20);
  }

  @Test
  void aTaskIsKeptFromSwap() throws IOException, InterruptedException {
    assumeCgroup("memory");
    peer.start(shell("a", "sleep $1", seconds));
    await(() -> sleepers(seconds).size() == 1);
    Path memberships = Path.of("/proc/" + sleepers(seconds).getFirst().pid(), "cgroup");
    Cgroup group = Cgroup.of("memory", Files.readAllLines(memberships), Path.of("/sys/fs/cgroup"));

    assertThat(group.read(group.unified() ? "memory.swap.max" : "memory.swappiness"))
        .isEqualTo("0\n");
  }

  @Test
  void aTaskFailsAloneAtItsLimitOfProcesses() throws IOException, InterruptedException {
    try (TestRunner tight = open(folder, new TaskLimits(null, null, 20))) {
      TestRunner.Started neighbour = tight.start(shell("a", "sleep $1", seconds));
      await(() -> sleepers(seconds).size() == 1);
      Runner.Exit exit = tight.sh("for i in $(seq 40); do sleep $1 & done; wait", seconds);

      assertThat(exit.code()).isEqualTo(137);
      assertThat(exit.reason()).isEqualTo("over its limit of 20 processes and threads");
      assertThat(sleepers(seconds)).hasSize(1);
      assertThat(neighbour.exit()).isNotDone();
      assertEnded(tight.sh("for i in $(seq 100); do (true &); sleep 0.001; done"), 0, "");
    }
  }

  @Test
  void aTaskThatGoesOnAfterARefusedForkStillFails() throws IOException {
    assumeCgroup("pids");
    String perl = "while (defined($pid = fork)) { $pid or sleep } exit 0";
    try (TestRunner tight = open(folder, new TaskLimits(null, null, 4))) {
      assertThat(tight.sh("exec perl -e \"$1\"", perl))
          .extracting(Runner.Exit::code, Runner.Exit::reason)
          .containsExactly(137, "over its limit of 4 processes and threads");
    }
  }

  @Test
  void aTaskFailsAtItsLimitOfScratchSpace() throws IOException {
    try (TestRunner tight = open(folder, new TaskLimits(null, 4, null))) {
      TestRunner.Started sparse = tight.start(shell("a", "truncate -s 1G holes; sleep 300"));
      Runner.Exit exit = tight.sh("head -c 8M /dev/zero >a; sleep 300");

      assertThat(exit.reason()).isEqualTo("over its scratch space limit of 4 MiB");
      assertThat(sparse.exit()).isNotDone();
    }
  }

  @Test
  void filesInAVeryDeepFolderCountAsScratch() throws IOException {
    String descend = "perl -e 'mkdir($_) && chdir($_) || die for (q(d) x 200) x shift; exec @ARGV'";
    try (TestRunner tight = open(folder, new TaskLimits(null, 4, null))) {
      assertThat(tight.sh(descend + " 25 sh -c 'head -c 8M /dev/zero >a; sleep 5'").reason())
          .isEqualTo("over its scratch space limit of 4 MiB");
      assertThat(tight.sh(descend + " 200 sleep 5").reason())
          .startsWith("its scratch space cannot be measured");
    }
  }

  @Test
  void aDeletedFileThatIsStillOpenCountsAsScratch() throws IOException, InterruptedException {
    peer.start(shell("a", "sleep $1", seconds));
    await(() -> sleepers(seconds).size() == 1);
    assumeTrue(sleepers(seconds).getFirst().info().command().isPresent(), "it may not trace tasks");
    try (TestRunner tight = open(folder, new TaskLimits(null, 4, null))) {
      assertThat(tight.sh("exec >a; rm a; head -c 8M /dev/zero; sleep 300").reason())
          .isEqualTo("over its scratch space limit of 4 MiB");
    }
  }

  @Test
  void theTaskThatFillsTheDiskFailsAlone() throws IOException, InterruptedException {
    assumeTrue(isolation() == Isolation.NAMESPACES, "scratch folders are on another disk");
    Path disk = Folders.create(folder.resolve("disk"), "rwxr-xr-x");
    assumeTrue(onHost("mount -t tmpfs -o size=200m small $1", disk).isEmpty(), "it cannot mount");
    try (TestRunner small = open(disk, TaskLimits.DEFAULT)) {
      TestRunner.Started modest =
          small.start(shell("b", "head -c 5M /dev/zero >a; sleep $1", seconds));
      await(() -> sleepers(seconds).size() == 1);
      for (String rest : new String[] {"", "; sleep 300"}) {
        assertThat(small.sh("head -c 300M /dev/zero >a" + rest).reason())
            .startsWith("out of scratch space");
      }
      assertThat(small.sh("head -c 130M /dev/zero >a; sleep 300").reason())
          .as("it leaves the store only its margin")
          .startsWith("out of scratch space");
      assertEnded(small.sh("head -c 80M /dev/zero >a; sleep 0.6"), 0, "");
      assertThat(modest.exit()).isNotDone();

      Path filler = Folders.create(disk.resolve("open"), "rwxrwxrwx").resolve("filler");
      assertThat(small.sh("cat /dev/zero >$1; exit 3", filler))
          .extracting(Runner.Exit::code, Runner.Exit::reason, Runner.Exit::peerFault)
          .containsExactly(3, "its peer's disk was full, which may be the cause", null);
      assertThat(small.sh("true"))
          .matches(exit -> !exit.mayHaveRun() && exit.peerFault().endsWith("is full"));
    } finally {
      onHost("umount --lazy $1", disk);
    }
  }

  @Test
  void aTaskThatFailsOnADiskThatOthersFilledIsThePeersFault()
      throws IOException, InterruptedException {
    assumeTrue(isolation() == Isolation.NAMESPACES, "scratch folders are on another disk");
    Path disk = Folders.create(folder.resolve("disk"), "rwxr-xr-x");
    assumeTrue(onHost("mount -t tmpfs -o size=200m small $1", disk).isEmpty(), "it cannot mount");
    try (TestRunner small = open(disk, TaskLimits.DEFAULT)) {
      String wait = "echo; until [ -e $1/full ]; do sleep 0.01; done; ";
      TestRunner.Started victim = small.start(shell("a", wait + "seq 99999 >a", folder));
      TestRunner.Started faulty = small.start(shell("a", wait + "exit 3", folder));
      await(() -> !small.printed(victim).isEmpty() && !small.printed(faulty).isEmpty());

      onHost("cat /dev/zero >$1/filler; touch $2/full", disk, folder);

      assertThat(victim.exit().join().peerFault()).isNotNull();
      assertThat(victim.exit().join().errors()).contains("No space left");
      assertThat(faulty.exit().join().peerFault()).isNull();
    } finally {
      onHost("umount --lazy $1", disk);
    }
  }

  @Test
  void onlyTheTaskThatFilledTheDiskIsBlamedWhereverItWrote()
      throws IOException, InterruptedException {
    assumeTrue(isolation() == Isolation.NAMESPACES, "scratch folders are on another disk");
    Path disk = Folders.create(folder.resolve("disk"), "rwxr-xr-x");
    assumeTrue(onHost("mount -t tmpfs -o size=200m small $1", disk).isEmpty(), "it cannot mount");
    Path open = Folders.create(disk.resolve("open"), "rwxrwxrwx");
    String fill =
        "for size in 16M 1M 64K; do while fallocate -l $size $(mktemp -p $1); do :; done; done; exit 1";
    try (TestRunner small = open(disk, TaskLimits.DEFAULT)) {
      Path gate = folder.resolve("go");
      String write = "echo; until [ -e $1 ]; do sleep 0.01; done; seq 999999 >a";
      TestRunner.Started victim = small.start(shell("b", write, gate));
      await(() -> !small.printed(victim).isEmpty());

      assertThat(small.sh(fill, open))
          .extracting(Runner.Exit::code, Runner.Exit::peerFault)
          .containsExactly(1, null);
      Files.createFile(gate);
      assertThat(victim.exit().join().peerFault()).endsWith("others had filled its peer's disk");

      onHost("rm \"$(ls -Sd $1/* | head -n 1)\"", open);
      assertThat(small.run(shell("b", "head -c 8M /dev/zero >a; sleep 300")).peerFault())
          .as("it began on a disk that had no room for tasks")
          .endsWith("others had filled its peer's disk");
    } finally {
      onHost("umount --lazy $1", disk);
    }
  }

  private TestRunner open(Path parent, TaskLimits limits) throws IOException {
    return new TestRunner(parent.resolve("limited"), means(), TaskUsers.DEFAULT, limits);
  }
}
