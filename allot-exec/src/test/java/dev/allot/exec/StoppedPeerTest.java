package dev.allot.exec;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.onHost;
import static dev.allot.exec.TestRunner.shell;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.env.Runner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.output.SpillFile;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A runner in a JVM of its own gets SIGSTOP, while its tasks go on. */
class StoppedPeerTest extends RunnerCase {
  private static final long STOP_MS = 2000;

  private static final String UNTIL_STOPPED =
      "printf .; until [ -e $1/stopped ]; do sleep 0.05; done; ";

  private static final String FILL_SPILL = "head -c " + SpillFile.MOST_BYTES + " /dev/zero; ";
  private static final String PRINT_ON =
      "until [ -e $1/continued ]; do head -c 1M /dev/zero; sleep 0.02; done";

  private record End(int code, boolean killed, long ownMs, long cpuMs) {
    static End parse(String line) {
      List<String> words = Splitter.on(' ').splitToList(line);
      return new End(
          Integer.parseInt(words.get(0)),
          Boolean.parseBoolean(words.get(1)),
          Long.parseLong(words.get(2)),
          Long.parseLong(words.get(3)));
    }
  }

  @Test
  @Tag("sweep")
  void noOutcomeOrTimeDependsOnWhenThePeerLooks() throws Exception {
    Path signs = Folders.create(folder.resolve("signs"), "rwxrwxrwx");
    Process child = TestRunner.startJava(Peer.class, folder.resolve("stopped"), signs);
    try (var _ = child.inputReader()) {
      assertThat(nextLine(child)).isEqualTo("running");
      onHost("kill -STOP $1", child.pid());
      Files.createFile(signs.resolve("stopped"));
      await(() -> Files.exists(signs.resolve("ended")) && Files.exists(signs.resolve("filled")));
      TimeUnit.MILLISECONDS.sleep(STOP_MS);
      onHost("kill -CONT $1", child.pid());
      child.getOutputStream().close();

      End ended = End.parse(nextLine(child));
      End blocked = End.parse(nextLine(child));
      End running = End.parse(nextLine(child));
      assertThat(running.code()).isEqualTo(137);
      assertThat(running.killed()).isTrue();
      assertThat(running.ownMs()).isGreaterThan(STOP_MS);
      assertThat(ended.code()).isEqualTo(3);
      assertThat(ended.killed()).isFalse();
      assertThat(ended.ownMs()).isBetween(200L, running.ownMs() - STOP_MS / 2);
      assertThat(blocked.ownMs()).isLessThan(running.ownMs() - STOP_MS / 2);
    } finally {
      child.destroyForcibly();
    }
  }

  @Test
  @Tag("sweep")
  void orphansAndFullPipesLeaveTheTimesTrue() throws Exception {
    Path signs = Folders.create(folder.resolve("signs"), "rwxrwxrwx");
    Process child = TestRunner.startJava(Patient.class, folder.resolve("stopped"), signs);
    try (var _ = child.inputReader()) {
      assertThat(nextLine(child)).isEqualTo("running");
      onHost("kill -STOP $1", child.pid());
      Files.createFile(signs.resolve("stopped"));
      for (int task = 0; task < Patient.SCRIPTS.size(); task++) {
        Path mark = signs.resolve("mark" + task);
        await(() -> Files.exists(mark));
      }
      TimeUnit.MILLISECONDS.sleep(STOP_MS);
      long stoppedMs = System.currentTimeMillis() - modifiedMs(signs.resolve("stopped"));
      onHost("kill -CONT $1", child.pid());
      Files.createFile(signs.resolve("continued"));

      List<End> ends = new ArrayList<>();
      while (ends.size() < Patient.SCRIPTS.size()) {
        ends.add(End.parse(nextLine(child)));
      }
      assertThat(ends).extracting(End::code).containsExactly(0, 0, 0, 0, 0);
      for (int task = 0; task < 4; task++) {
        long markedMs =
            modifiedMs(signs.resolve("mark" + task)) - modifiedMs(signs.resolve("began" + task));
        assertThat(ends.get(task).ownMs())
            .as(Patient.SCRIPTS.get(task))
            .isBetween(markedMs - 500, markedMs + STOP_MS / 2);
      }
      assertThat(ends.getFirst().cpuMs()).as("with an untold orphan's").isGreaterThan(300);
      assertThat(ends.getLast().ownMs()).as("never blocked").isGreaterThan(stoppedMs - 500);
    } finally {
      child.destroyForcibly();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"head -c 1M /dev/zero", PRINT_ON})
  @Tag("sweep")
  void aStallCountsForATaskThatWorksOnBehindAFullPipe(String printer) throws Exception {
    assertThat(stallBehindAFullPipe(printer).uncountedMs()).isLessThan(500);
  }

  @Test
  @Tag("sweep")
  void aTaskThatPrintsMoreThanCanBeSpilledGainsNoMoreThanTheStall() throws Exception {
    Stall stall = stallBehindAFullPipe(FILL_SPILL + PRINT_ON);

    assertThat(stall.uncountedMs()).isBetween(STOP_MS / 2, stall.lengthMs() + STOP_MS / 2);
  }

  @Test
  @Tag("sweep")
  void outputKeepsItsOrderThroughManyStalls() throws Exception {
    Process child = TestRunner.startJava(Reader.class, folder.resolve("stopped"));
    try (BufferedReader lines = child.inputReader()) {
      assertThat(nextLine(child)).isEqualTo("running");
      while (!lines.ready() && child.isAlive()) {
        onHost("kill -STOP $1; sleep 0.15; kill -CONT $1; sleep 0.05", child.pid());
      }
      assertThat(nextLine(child)).isEqualTo(Reader.LINES + " in order");
    } finally {
      child.destroyForcibly();
    }
  }

  private static String nextLine(Process child) throws IOException, InterruptedException {
    String line = child.inputReader().readLine();
    if (line == null) {
      throw new AssertionError("the child's output ended, and it exited with " + child.waitFor());
    }
    return line;
  }

  private record Stall(long lengthMs, long uncountedMs) {}

  private Stall stallBehindAFullPipe(String printer) throws Exception {
    Path signs = Folders.create(folder.resolve("signs"), "rwxrwxrwx");
    String script =
        printer + " & : >$1/mark$2;" + " until [ -e $1/continued ]; do sleep 0.05; done";
    Process child = TestRunner.startJava(Patient.class, folder.resolve("stopped"), signs, script);
    try (var _ = child.inputReader()) {
      assertThat(nextLine(child)).isEqualTo("running");
      long stoppedAtMs = System.currentTimeMillis();
      onHost("kill -STOP $1", child.pid());
      Files.createFile(signs.resolve("stopped"));
      await(() -> Files.exists(signs.resolve("mark0")));
      TimeUnit.MILLISECONDS.sleep(2 * STOP_MS);
      onHost("kill -CONT $1", child.pid());
      long lengthMs = System.currentTimeMillis() - stoppedAtMs;
      TimeUnit.MILLISECONDS.sleep(STOP_MS);
      long livedMs = System.currentTimeMillis() - modifiedMs(signs.resolve("began0"));
      Files.createFile(signs.resolve("continued"));

      return new Stall(lengthMs, livedMs - End.parse(nextLine(child)).ownMs());
    } finally {
      child.destroyForcibly();
    }
  }

  @Test
  void aSlowLaunchIsNotTheTasksOwnTime() throws Exception {
    Path freezer = holdLaunches();
    long start = System.nanoTime();
    TestRunner.Started task = peer.start(shell("a", "true"));
    task.measure();
    TimeUnit.MILLISECONDS.sleep(STOP_MS);
    Files.writeString(freezer, "0");

    assertThat(End.parse(Peer.describe(task.exit().join(), start)).ownMs()).isLessThan(STOP_MS / 2);
  }

  @Test
  void aSlowLaunchIsKnownWhileTheTaskRuns() throws Exception {
    Path freezer = holdLaunches();
    TestRunner.Started task = peer.start(shell("a", "echo; sleep 300"));
    task.measure();
    long beforeMicros = task.run().heldUpMicros();
    TimeUnit.MILLISECONDS.sleep(STOP_MS);
    Files.writeString(freezer, "0");
    await(() -> !peer.printed(task).isEmpty());
    task.measure();

    assertThat((task.run().heldUpMicros() - beforeMicros) / 1000).isGreaterThan(STOP_MS / 2);
  }

  @Test
  void aLaunchThatIsStillUnderWayUsesUpNoTimeLimit() throws Exception {
    Path freezer = holdLaunches();
    long start = System.nanoTime();
    TestRunner.Started task = peer.start(shell("a", "sleep 300"));
    TimeUnit.MILLISECONDS.sleep(STOP_MS);
    task.measure();
    long heldUpMs = task.run().heldUpMicros() / 1000;
    task.run().kill();
    Files.writeString(freezer, "0");

    assertThat(heldUpMs).isGreaterThan(STOP_MS / 2);
    assertThat(End.parse(Peer.describe(task.exit().join(), start)).ownMs()).isLessThan(STOP_MS / 2);
  }

  @Test
  void theTimeAfterALaunchIsTheTasksOwn() throws Exception {
    TestRunner.Started task = peer.start(shell("a", "echo; sleep 300"));
    await(() -> !peer.printed(task).isEmpty());
    long beforeMicros = task.run().heldUpMicros();
    TimeUnit.MILLISECONDS.sleep(STOP_MS);
    task.measure();

    assertThat((task.run().heldUpMicros() - beforeMicros) / 1000).isLessThan(STOP_MS / 2);
  }

  /** New processes are born frozen until 0 is written to the file. */
  private Path holdLaunches() throws IOException {
    assumeCgroup(Cgroup.UNIFIED);
    List<String> memberships = peer.said("cat /proc/self/cgroup").lines().toList();
    Path all = Cgroup.of(Cgroup.UNIFIED, memberships, Path.of("/sys/fs/cgroup")).folder();
    while (!all.getFileName().toString().startsWith("allot-")) {
      all = all.getParent();
    }
    return Files.writeString(all.resolve("cgroup.freeze"), "1");
  }

  private static long modifiedMs(Path file) throws IOException {
    return Files.getLastModifiedTime(file).toMillis();
  }

  @Test
  @Tag("sweep")
  void aCeilingHoldsWhileThePeerIsStopped() throws Exception {
    assumeCgroup("memory");
    assumeCgroup(Cgroup.UNIFIED);
    Path signs = Folders.create(folder.resolve("signs"), "rwxrwxrwx");
    Process child = TestRunner.startJava(Squeezer.class, folder.resolve("stopped"), signs);
    try (var _ = child.inputReader()) {
      assertThat(nextLine(child)).isEqualTo("running");
      onHost("kill -STOP $1", child.pid());
      Files.createFile(signs.resolve("stopped"));
      TimeUnit.MILLISECONDS.sleep(STOP_MS * 2);
      onHost("kill -CONT $1", child.pid());
      child.getOutputStream().close();

      assertThat(Integer.parseInt(nextLine(child))).as("MiB held").isLessThan(150);
      assertThat(nextLine(child)).isEqualTo("0");
      assertThat(Long.parseLong(nextLine(child))).as("ms frozen").isGreaterThan(STOP_MS);
    } finally {
      child.destroyForcibly();
    }
  }

  /** Its task would take 200 MiB in two seconds. */
  static final class Squeezer {
    private static final String GROW =
        "exec perl -e 'for (1 .. 200) { $x[$_] = 1; $x[$_] x= 1e6; select undef, undef, undef, 0.01 }'";

    private Squeezer() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      var means = new TestRunner.Means(Isolation.NAMESPACES, true);
      var limits = new TaskLimits(100, null, null);
      try (var peer = new TestRunner(Path.of(arguments[0]), means, TaskUsers.DEFAULT, limits)) {
        TestRunner.Started task = peer.start(shell("a", UNTIL_STOPPED + GROW, arguments[1]));
        task.run().setMemoryCeilingMb(30);
        task.measure();
        System.out.println("running");
        System.in.read();
        task.measure();
        System.out.println(task.exit().isDone() ? 200 : task.run().memoryMb());
        task.run().setMemoryCeilingMb(1024);
        System.out.println(task.exit().join().code());
        System.out.println(task.run().frozenInAbsenceMicros() / 1000);
      }
    }
  }

  /** Lets its tasks end by themselves. All but the last end or block just after their marks. */
  static final class Patient {
    private static final String ORPHANS = "for i in $(seq 600); do (true &); done; ";
    private static final String BUSY_ORPHAN = "(perl -e '1 until (times)[0] > 0.3' &) | cat; ";

    static final List<String> SCRIPTS =
        List.of(
            ORPHANS + BUSY_ORPHAN + "sleep 0.1; : >$1/mark$2",
            "sleep 1; : >$1/mark$2; head -c 1M /dev/zero",
            ORPHANS + "sleep 1; : >$1/mark$2; head -c 1M /dev/zero >&2",
            "sleep 1; head -c 1M /dev/zero & : >$1/mark$2; sleep 0.2",
            "head -c 40K /dev/zero; : >$1/mark$2; until [ -e $1/continued ]; do sleep 0.05; done");

    private Patient() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      try (TestRunner peer = new TestRunner(Path.of(arguments[0]), Isolation.NAMESPACES)) {
        List<CompletableFuture<String>> ends = new ArrayList<>();
        for (String rest : arguments.length > 2 ? List.of(arguments[2]) : SCRIPTS) {
          String script = ": >$1/began$2; " + UNTIL_STOPPED + rest;
          long start = System.nanoTime();
          var task = peer.start(shell("a", script, arguments[1], Integer.toString(ends.size())));
          ends.add(task.exit().thenApply(exit -> Peer.describe(exit, start)));
          await(() -> !peer.printed(task).isEmpty());
        }
        System.out.println("running");
        ends.forEach(end -> System.out.println(end.join()));
      }
    }
  }

  /** Reads all that its task prints, as {@code submit --wait} does. */
  static final class Reader {
    static final int LINES = 8_000_000;

    private Reader() {}

    public static void main(String[] arguments) throws IOException {
      try (TestRunner peer = new TestRunner(Path.of(arguments[0]), Isolation.NAMESPACES)) {
        String script = "for i in $(seq 10 17); do seq ${i}000000 ${i}999999; sleep 0.1; done";
        var task = peer.start(shell("a", script).toBuilder().followed(true).build());
        System.out.println("running");
        var all = new ByteArrayOutputStream();
        for (boolean ended = false; !ended; ) {
          var piece = new CompletableFuture<Runner.Output>();
          peer.runner.readOutput(
              task.name(),
              new OutputQuery(2, Output.Stream.STDOUT, all.size(), 1000, true),
              piece::complete);
          all.writeBytes(piece.join().bytes());
          ended = piece.join().ended();
        }
        var next = new AtomicInteger(10_000_000);
        System.out.println(
            all.toString(UTF_8)
                    .lines()
                    .takeWhile(line -> line.equals(Integer.toString(next.getAndIncrement())))
                    .count()
                + " in order");
      }
    }
  }

  static final class Peer {
    private Peer() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      try (TestRunner peer = new TestRunner(Path.of(arguments[0]), Isolation.NAMESPACES)) {
        long start = System.nanoTime();
        List<TestRunner.Started> tasks =
            List.of(
                    "sleep 0.2; : >$1/ended; exit 3",
                    FILL_SPILL + ": >$1/filled; head -c 2M /dev/zero; sleep 300",
                    "sleep 300")
                .stream()
                .map(rest -> peer.start(shell("a", UNTIL_STOPPED + rest, arguments[1])))
                .toList();
        List<CompletableFuture<String>> ends =
            tasks.stream().map(task -> task.exit().thenApply(e -> describe(e, start))).toList();
        await(() -> tasks.stream().noneMatch(task -> peer.printed(task).isEmpty()));
        System.out.println("running");
        System.in.read();
        // The first is killed blindly, and the others as a worker does at a time limit.
        tasks.getFirst().run().terminate();
        tasks.getFirst().run().kill();
        tasks.forEach(task -> task.run().measure(task.run()::kill));
        ends.forEach(end -> System.out.println(end.join()));
      }
    }

    private static String describe(Runner.Exit exit, long start) {
      long micros = (System.nanoTime() - start) / 1000;
      long ownMs = (micros - exit.endedAgoMicros() - exit.heldUpMicros()) / 1000;
      return exit.code() + " " + exit.killed() + " " + ownMs + " " + exit.cpuMs();
    }
  }
}
