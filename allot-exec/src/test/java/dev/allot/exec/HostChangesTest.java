package dev.allot.exec;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.allot.env.Runner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.isolation.PidRange;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.linux.Architecture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes to the host under a running peer. Each story runs in a JVM with mounts of its own. */
class HostChangesTest extends RunnerCase {
  private static final String CROWDED_HOST =
      """
      for folder in /run /var/tmp /var/local /var/opt /var/empty /usr/local/games; do
        [ -d $folder ] && mount -t tmpfs own $folder && touch $folder/something
      done
      """;

  private enum Story {
    LATE_MOUNT,
    CLEANED_VAR_TMP,
    REFUSED_LAUNCH,
    FEW_PROCESSES,
    LOST_ACCOUNT,
    WRAPPED_PIDS,
    MANY_NAMES,
    LOGIN,
    GPUS,
    OTHERS_GPU,
    SELF_WAKING,
    MANY_PIDS
  }

  @Test
  void tasksSeeAFileSystemThatAHostWithPrivateMountsGainsLater() throws IOException {
    assertThat(tell(Story.LATE_MOUNT)).isEqualTo("result");
  }

  private static String lateMount(TestRunner peer, Path folder) throws IOException {
    Path shared = Folders.create(folder.resolve("shared"), "rwxrwxrwx");
    String write = "echo result >$1/out";
    do {
      // Until the cell is old enough to be used again.
      peer.sh(write, shared);
    } while (!cellOf(peer).equals(cellOf(peer)));
    TestRunner.onHost("mount -t tmpfs -o mode=1777 tmpfs $1", shared);
    peer.sh(write, shared);
    return TestRunner.onHost("cat $1/out", shared);
  }

  @Test
  void cleaningVarTmpSparesScratchFoldersThoughNoSystemFolderIsEmpty() throws IOException {
    assertThat(tell(Story.CLEANED_VAR_TMP)).isEqualTo("work\n");
  }

  private static String cleanedVarTmp(TestRunner peer, Path folder)
      throws InterruptedException, IOException {
    String keep = "echo work >f; echo; until [ -e $1 ]; do sleep 0.01; done; cat $TMPDIR/f";
    Path go = folder.resolve("go");
    TestRunner.Started task = peer.start(TestRunner.shell("a", keep, go));
    TestRunner.await(() -> !peer.printed(task).isEmpty());
    TestRunner.onHost("rm -r /var/tmp/*; touch $1", go);
    return task.exit().join().output().stripLeading();
  }

  @Test
  void aRefusedLaunchKillsNoRunningTaskOnceVarTmpHasBeenCleaned() throws IOException {
    assumeTrue(Isolation.LANDLOCK.problem() == null);
    assertThat(tell(Story.REFUSED_LAUNCH)).isEqualTo("refused, 0");
  }

  private static String refusedLaunch(Path folder) throws IOException, InterruptedException {
    Path work = Folders.create(folder.resolve("work"), "rwxr-xr-x");
    try (var peer = new TestRunner(folder.resolve("pool/fenced"), Isolation.LANDLOCK)) {
      String wait = "echo; until [ -e $1/go ]; do sleep 0.01; done";
      TestRunner.Started task = peer.start(TestRunner.shell("a", wait, work));
      TestRunner.await(() -> !peer.printed(task).isEmpty());
      // A full disk would not do, since the spare cells that the launch discards make room on it.
      TestRunner.onHost("find /var/tmp -type f -delete; mount -o bind,ro /var/tmp /var/tmp");
      String fault = peer.run(TestRunner.shell("b", "true")).peerFault();
      TestRunner.onHost("umount -l /var/tmp; touch $1/go", work);
      return (fault == null ? "ran, " : "refused, ") + task.exit().join().code();
    }
  }

  @Test
  void noTaskIsEvictedWhileTheHostHasRoomForItsProcesses() throws IOException {
    assumeCgroup("pids");
    assertThat(tell(Story.FEW_PROCESSES, "prlimit", "--nproc=2048")).isEqualTo("0 null");
  }

  private static String fewProcesses(Path folder) throws IOException, InterruptedException {
    var means = new TestRunner.Means(Isolation.NAMESPACES, true);
    var limits = new TaskLimits(null, null, 512);
    try (var peer = new TestRunner(folder.resolve("pool/few"), means, TaskUsers.DEFAULT, limits)) {
      String fork =
          "exec perl -e '$| = 1; (fork // die) or sleep for 1 .. shift; print 1; sleep shift' $@";
      List<TestRunner.Started> holders =
          Stream.of("a", "b", "c")
              .map(lane -> peer.start(TestRunner.shell(lane, fork, 500, 300)))
              .toList();
      TestRunner.await(() -> holders.stream().noneMatch(task -> peer.printed(task).isEmpty()));
      Runner.Exit exit =
          peer.run(TestRunner.shell("a", fork, 60, 0).toBuilder().killLeftovers(true).build());
      return exit.code() + " " + exit.peerFault();
    }
  }

  @Test
  void theAccountThatThePeerGivesOutlastsAGapInTheHostsLists() throws IOException {
    assertThat(tell(Story.LOST_ACCOUNT)).isEqualTo("1\n");
  }

  private static String lostAccount(Path folder) throws IOException {
    TaskUsers users = TaskUsers.parse(List.of("daemon"), List.of(), null);
    var means = new TestRunner.Means(Isolation.NAMESPACES, true);
    try (var peer =
        new TestRunner(folder.resolve("pool/given"), means, users, TaskLimits.DEFAULT)) {
      String hide = "grep -v ^daemon: /etc/passwd >$1 && mount --bind $1 /etc/passwd";
      return TestRunner.onHost(hide, folder.resolve("passwd")) + peer.said("id -u");
    }
  }

  @Test
  void tasksMeetNoEarlierPidWhenTheHostsPidsWrap() throws IOException {
    assumeTrue(Files.exists(PidRange.CURSOR));
    assertThat(tell(Story.WRAPPED_PIDS, "--pid", "--fork", "--mount-proc").split(" "))
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  private static String wrappedPids() throws IOException {
    checkState(ProcessHandle.current().pid() == 1, "the story has no pids of its own");
    StringJoiner firsts = new StringJoiner(" ");
    try (var range = new PidRange(1 << 22)) {
      for (String last : List.of("1000", "2000", "1000", "2000")) {
        Files.writeString(PidRange.CURSOR, last, StandardOpenOption.WRITE);
        firsts.add(Long.toString(range.take()));
        range.release();
      }
    }
    return firsts.toString();
  }

  @Test
  void theFirstHundredPidsOfATaskAreItsOwn() throws IOException {
    assumeTrue(Files.exists(PidRange.CURSOR));
    // More cores make narrower ranges.
    String cores = "JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=16";
    assertThat(tell(Story.MANY_PIDS, "env", cores)).isEqualTo("first held, last held");
  }

  @Test
  @Tag("sweep")
  @ExpectedToFail(
      value = "Q25: a task that has counted through its range goes on into others'",
      withExceptions = AssertionError.class)
  void soAreThoseOfATaskThatStartsVeryManyProcesses() throws IOException {
    assumeTrue(Files.exists(PidRange.CURSOR));
    // A range then has at most 2,048.
    String cores = "JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=256 -Dforks=2100";
    assertThat(tell(Story.MANY_PIDS, "env", cores)).isEqualTo("first held, last held");
  }

  private static String manyPids(TestRunner peer) throws IOException, InterruptedException {
    String walk = "for i in $(seq $1); do (:); done; sleep 300 & echo $$ $!; wait";
    TestRunner.Started task =
        peer.start(TestRunner.shell("a", walk, Integer.getInteger("forks", 100)));
    TestRunner.await(() -> !peer.printed(task).isEmpty());
    // Only this peer's own locks count, as another pool may hold any other pid. Those
    // that end beyond all pids are for hidden paths.
    String held =
        "cat /proc/$1/fdinfo/* 2>/dev/null | awk -v pid=$2 '/OFDLCK/ && $(NF-1) <= pid && pid <= $NF && $NF <= 2^22 { print \"held\" }'";
    List<String> pids = Splitter.on(' ').splitToList(peer.printed(task).strip());
    long self = ProcessHandle.current().pid();
    return "first "
        + TestRunner.onHost(held, self, pids.getFirst())
        + ", last "
        + TestRunner.onHost(held, self, pids.getLast());
  }

  @Test
  @Tag("sweep")
  void namesThatATaskLeavesInSharedMemoryDoNotFillThePeersHeap() throws IOException {
    String smallHeap = "JAVA_TOOL_OPTIONS=-Xmx48m -XX:+ExitOnOutOfMemoryError";
    assertThat(tell(Story.MANY_NAMES, "env", smallHeap)).isEqualTo("ok\n");
  }

  /**
   * With cgroups, such a cell is dropped for its kernel memory before anyone looks at the names.
   */
  private static String manyNames(Path folder) throws IOException {
    var means = new TestRunner.Means(Isolation.NAMESPACES, false);
    try (var peer = new TestRunner(folder.resolve("pool/plain"), means)) {
      return peer.said("cd /dev/shm; seq -f %0250g 200000 | xargs touch; echo ok");
    }
  }

  @Test
  void aTaskCannotReachTheSessionOfALoginThatBeginsWhileItRuns() throws IOException {
    assertThat(tell(Story.LOGIN, "sh", "-c", "mount --make-rshared /; exec \"$@\"", "sh"))
        .isEqualTo("\nclosed\n");
  }

  private static String login(TestRunner peer, Path folder)
      throws IOException, InterruptedException {
    Folders.create(Path.of("/run/user"), "rwxr-xr-x");
    String pry =
        "echo; until [ -e $1 ]; do sleep 0.01; done; cat /run/user/$(id -u)/bus || echo closed";
    String logIn =
        "own=/run/user/$1; mkdir $own; mount -t tmpfs -o uid=$1,mode=700 tmpfs $own;"
            + " echo BUS >$own/bus; chown $1 $own/bus; touch $2";
    String uid = peer.said("id -u").strip();
    TestRunner.Started task = peer.start(TestRunner.shell("a", pry, folder.resolve("go")));
    TestRunner.await(() -> !peer.printed(task).isEmpty());
    return TestRunner.onHost(logIn, uid, folder.resolve("go")) + task.exit().join().output();
  }

  @Test
  void aTaskThatWasGivenNoGpuCannotOpenOne() throws IOException {
    assertThat(tell(Story.GPUS)).matches("ctl\n0\n(1\n)?ctl\nctl\n");
  }

  @Test
  void aTaskOpensOnlyItsOwnGpu() throws IOException {
    assumeCgroup(Cgroup.UNIFIED);
    assertThat(tell(Story.OTHERS_GPU).lines())
        .containsExactly(
            "1 as 0 opens 0 ctl",
            "0 as 0 opens 2 ctl",
            "1 as 0 opens 0 ctl",
            "2,0 as 0,1 opens 1 2 ctl",
            "GPU-c as GPU-c opens 1 ctl",
            "2,0,1 as 2,0,1 opens 0 1 2 ctl",
            "MIG-a as MIG-a opens 0 1 2 ctl",
            "1 as 1 opens 0 1 2 ctl",
            "GPU-a as GPU-a opens 2 ctl");
  }

  /** The files have NVIDIA's numbers, and the listing has them in another order than the bus. */
  private static String ownGpus(TestRunner peer, Path folder) throws IOException {
    String host =
        """
        mkdir $1; mount -t tmpfs -o mode=755 dev $1; mount -t tmpfs driver /proc/driver
        mknod -m 666 $1/null c 1 3; mknod -m 666 $1/nvidiactl c 195 255
        for minor in 0 1 2; do mknod -m 666 $1/nvidia$minor c 195 $minor; done
        mount --move $1 /dev
        list() {
          mkdir -p /proc/driver/nvidia/gpus/0000:$1:00.0
          printf 'Model: \\t\\t T4\\nGPU UUID: \\t GPU-%s\\nDevice Minor: \\t %s\\n' $2 $3 \\
            >/proc/driver/nvidia/gpus/0000:$1:00.0/information
        }
        list 01 outside 3; list 18 a1 2; list 2a b2 0; list 9a c3 1
        """;
    StringBuilder story = new StringBuilder(TestRunner.onHost(host, folder.resolve("dev")));
    for (String given : List.of("1", "0", "1", "2,0", "GPU-c", "2,0,1", "MIG-a")) {
      story.append(opensOf(peer, given));
    }
    TestRunner.onHost("sed -i s/T4/A100/ /proc/driver/nvidia/gpus/*9a*/information");
    return story + opensOf(peer, "1") + opensOf(peer, "GPU-a");
  }

  /** An open that the filter lets through fails later, as there is no driver. */
  private static String opensOf(TestRunner peer, String given) {
    String open =
        "echo $ALLOT_DEVICES_GPU as $CUDA_VISIBLE_DEVICES opens $(for name in 0 1 2 ctl; do"
            + " cat /dev/nvidia$name 2>&1 </dev/null | grep -q 'not permitted' || echo $name; done)";
    var variables = Map.of("ALLOT_DEVICES_GPU", given, "CUDA_VISIBLE_DEVICES", given);
    return peer.run(TestRunner.shell("a", open).toBuilder().env(variables).build()).output();
  }

  /** Names the stand-ins for NVIDIA's devices that a task with these GPUs can open. */
  private static String gpus(TestRunner peer, Path folder, String given) throws IOException {
    String devices =
        """
        [ -e /dev/nvidiactl ] && [ -d $1 ] && exit
        mkdir $1; mount -t tmpfs -o mode=755 dev $1
        mknod -m 666 $1/null c 1 3
        for name in 0 1 ctl; do mknod -m 666 $1/nvidia$name c 1 3; done
        mount --move $1 /dev
        """;
    String open = "for name in 0 1 ctl; do cat /dev/nvidia$name && echo $name; done";
    var request = TestRunner.shell("a", open).toBuilder().env(Map.of("ALLOT_DEVICES_GPU", given));
    return TestRunner.onHost(devices, folder.resolve("dev")) + peer.run(request.build()).output();
  }

  @Test
  @Tag("sweep")
  void aTaskCannotUndoItsSuspensionOnAHostWithOnlyCgroupV1() throws IOException {
    assumeCgroup("freezer");
    assumeFalse(Cgroup.ofPeer("freezer").unified());
    assertThat(tell(Story.SELF_WAKING)).isEqualTo("still, went on, still, 137");
  }

  private static String selfWaking(Path folder) throws IOException, InterruptedException {
    boolean x86 = Architecture.HOST == Architecture.X86_64;
    // Each step sets a timer that sends it SIGCONT.
    String waker =
        """
        my ($event, $id, $times) = (pack("qii x48", 0, 18, 0), "\\0" x 4, pack("q4", 0, 2e8, 0, 2e7));
        $SIG{CONT} = sub {};
        syscall(%d, 1, $event, $id) == 0 or die;
        for ($| = 1; syscall(%d, unpack("i", $id), 0, $times, 0) == 0; print ".") {
          select undef, undef, undef, 0.01;
        }
        """
            .formatted(x86 ? 222 : 107, x86 ? 223 : 110);
    TestRunner.onHost("umount /sys/fs/cgroup/unified");
    try (var peer = new TestRunner(folder.resolve("pool/old"), Isolation.NAMESPACES)) {

      TestRunner.Started task = peer.start(TestRunner.shell("a", "exec perl -e \"$1\"", waker));
      TestRunner.await(() -> !peer.printed(task).isEmpty());
      task.run().freeze();
      String story = stands(peer, task);
      int dots = peer.printed(task).length();
      task.run().thaw();
      TestRunner.await(() -> peer.printed(task).length() > dots + 1);
      task.run().freeze();
      story += ", went on, " + stands(peer, task);
      task.run().kill();
      return story + ", " + task.exit().join().code();
    }
  }

  private static String stands(TestRunner peer, TestRunner.Started task)
      throws InterruptedException {
    for (int second = 0; second < 10; second++) {
      String before = peer.printed(task);
      Thread.sleep(1000);
      if (peer.printed(task).equals(before)) {
        return "still";
      }
    }
    return "running";
  }

  private static String cellOf(TestRunner peer) {
    return peer.said("cut -d' ' -f22 /proc/1/stat; readlink /proc/self/ns/mnt");
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path folder = Path.of(arguments[1]);
    if (!TestRunner.onHost(CROWDED_HOST).isEmpty()) {
      throw new IOException("the story has no mounts of its own");
    }
    try (var peer = new TestRunner(folder.resolve("pool/inner"), Isolation.NAMESPACES)) {
      System.out.print(
          switch (Story.valueOf(arguments[0])) {
            case LATE_MOUNT -> lateMount(peer, folder);
            case CLEANED_VAR_TMP -> cleanedVarTmp(peer, folder);
            case REFUSED_LAUNCH -> refusedLaunch(folder);
            case FEW_PROCESSES -> fewProcesses(folder);
            case LOST_ACCOUNT -> lostAccount(folder);
            case MANY_PIDS -> manyPids(peer);
            case WRAPPED_PIDS -> wrappedPids();
            case MANY_NAMES -> manyNames(folder);
            case LOGIN -> login(peer, folder);
            case GPUS -> gpus(peer, folder, "") + gpus(peer, folder, "0") + gpus(peer, folder, "");
            case OTHERS_GPU -> ownGpus(peer, folder);
            case SELF_WAKING -> selfWaking(folder);
          });
    }
  }

  private String tell(Story story, String... options) throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    List<String> command = new ArrayList<>(List.of("unshare", "--mount", "--propagation=private"));
    command.addAll(List.of(options));
    command.addAll(TestRunner.java(HostChangesTest.class, story, folder));
    Process process =
        new ProcessBuilder(command).redirectError(folder.resolve("log").toFile()).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
