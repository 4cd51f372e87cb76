package dev.allot.exec.keep;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.sleepers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.allot.api.Step;
import dev.allot.api.TaskRequest;
import dev.allot.env.RecoveredRun;
import dev.allot.env.RunHandle;
import dev.allot.env.Runner;
import dev.allot.exec.ManualKeeper;
import dev.allot.exec.ManualStore;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.exec.entry.Visitor;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.linux.Descriptor;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A runner in a JVM of its own dies at a chosen moment, and this one takes over its task. */
@Tag("sweep")
class KeptRunTest extends RunnerCase {
  private static final String AWAIT_GO = "until [ -e go ]; do sleep 0.01; done; ";
  private static final String SRUN = "$ALLOT_SLURM_SRUN ";
  private static final long LONG_MS = 600_000;

  private static final String SERVER =
      """
      import os, socket, struct
      link = socket.socket(fileno=int(os.environ["ALLOT_FORK_SERVER"]))
      for count in 1, 2:
          os.write(1, b"%d " % count)
          code = os.waitstatus_to_exitcode(os.system(os.read(0, 9999)))
          os.closerange(0, 3)
          link.send(struct.pack("<II", code, 0))
          socket.recv_fds(link, 9999, 3)
      """;

  /** What the first process does before it dies. It always waits for the file {@code ready}. */
  enum Kind {
    PLAIN,
    /** It waits for the exit, and saves no outcome. */
    ENDED,
    /** It is kept only once {@code ready} is there. */
    LATE,
    /** It has sent SIGTERM. */
    TERMINATED,
    /** It leaves for a restart while the files wait for the store, and closes that. */
    STORING,
    ENTERED,
    WARM,
    SLURM,
    /** The same, but it dies in a step. */
    IN_STEP
  }

  private final String seconds = TestRunner.uniqueSeconds();
  private Path work;
  private TaskRequest task;

  @BeforeEach
  void assumeKeeping() throws IOException {
    assumeTrue(TaskUser.PEER_IS_ROOT);
    assumeCgroup(Cgroup.UNIFIED);
    peer.runner.keepRuns();
    peer.sh("true");
    assumeTrue(peer.runner.keepsRuns(), "this process is all that its container runs");
    peer.close();
    peer = null;
    work = Folders.create(folder.resolve("work"), "rwxrwxrwx");
  }

  @Test
  void anEndThatThePeerHadJudgedIsKept() throws Exception {
    crash(Kind.ENDED, LONG_MS, ": >ready; " + AWAIT_GO + "echo last; exit 7");

    assertEnded(takeOver().exit().join(), 7, "last\n");
  }

  @Test
  void theEndOfAMainProcessThatItsCellHadToldOfIsKept() throws Exception {
    String leftover = "(while kill -0 $$; do sleep 0.01; done 2>&-; sleep 0.3; : >ready; ";
    crash(
        Kind.PLAIN,
        LONG_MS,
        "until [ -e held ]; do sleep 0.01; done; " + leftover + AWAIT_GO + "echo last) & exit 7");

    assertEnded(takeOver().exit().join(), 7, "last\n");
  }

  @Test
  void aTaskWhoseMainProcessEndedBeforeItWasKeptIsKept() throws Exception {
    String leftover = "(while kill -0 $$; do sleep 0.01; done 2>&-; sleep 0.3; : >ready; ";
    crash(Kind.LATE, LONG_MS, leftover + AWAIT_GO + "echo last) & exit 7");

    assertEnded(takeOver().exit().join(), 7, "last\n");
  }

  @Test
  void processesThatHaveHadSigtermGoOnSavingAndGetNoSecond() throws Exception {
    String save = "echo term; sleep 0.2; : >saving; " + AWAIT_GO + "sleep 1.5; echo saved; exit";
    crash(
        Kind.TERMINATED, LONG_MS, "(trap '" + save + "' TERM; : >ready; sleep 600 & wait) & wait");

    TestRunner.Started task = takeOver();
    task.run().terminate();

    assertThat(task.exit().join().output()).isEqualTo("term\nsaved\n");
    assertThat(task.exit().join().killed()).isTrue();
  }

  @Test
  void filesThatWaitForTheStoreAreLeftToTheNextProcess() throws Exception {
    crash(Kind.STORING, LONG_MS, ": >ready; " + AWAIT_GO);
    var store = new ManualStore();
    store.stored.complete(new FileSupply.Stored("set", null, List.of(), List.of()));

    TestRunner.Started task = takeOver();
    peer.runner.useFileStore(store);

    assertEnded(task.exit().join(), 0, "");
    assertThat(task.run().collected()).isEqualTo("set");
  }

  @Test
  void theOutputOfARunThatEndsBeforeItsPeerHasFullyStartedIsCopiedToo() throws Exception {
    crash(Kind.PLAIN, LONG_MS, ": >ready; " + AWAIT_GO + "seq 5000");
    peer = new TestRunner(folder.resolve("pool/peer"), Isolation.NAMESPACES);
    peer.runner.keepRuns();
    TestRunner.Started task = resumeEarly();
    await(() -> task.run().phase() == Runner.Phase.ENDED);
    Thread.sleep(500);

    var store = new ManualKeeper().servingAsStoreOf(peer);
    store.copied.complete(List.of());

    assertThat(task.exit().join().code()).isZero();
    assertThat(store.kept).singleElement().asString().startsWith("1\n2\n");
  }

  @Test
  void aCellKeepsThePlacesInItsReplies() throws Exception {
    crash(Kind.PLAIN, LONG_MS, ": >ready; " + AWAIT_GO);
    var search =
        new RunSearch(folder.resolve("pool/peer/data/tasks"), Runnable::run, new Log(_ -> {}));
    List<Integer> places = search.runs.getFirst().parts().spawn().places();
    requireNonNull(search.inherited()).vigil().close();
    var _ = search.moveTo(null);

    // See KeptLayoutTest.
    assertThat(places)
        .map(place -> places.getFirst() - place)
        .containsExactly(0, 8, 152, 296, 440, 456, 472, 488, 504, 536, 544);
    awaitNothingLeft();
  }

  @Test
  void anEnteredCommandEndsWithThePeerAndItsTaskGoesOn() throws Exception {
    crash(Kind.ENTERED, LONG_MS, "echo a; " + AWAIT_GO + "echo b");
    assertThat(sleepers(seconds)).hasSize(1);
    peer = new TestRunner(folder.resolve("pool/peer"), Isolation.NAMESPACES);
    peer.runner.keepRuns();

    assertThat(sleepers(seconds)).isEmpty();
    assertEnded(resume().exit().join(), 0, "a\nb\n");
  }

  @Test
  void aTaskInAWarmInterpreterIsKept() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/python3")));
    crash(Kind.WARM, LONG_MS, ": >ready; " + AWAIT_GO + "echo last; exit 7");

    assertEnded(takeOver().exit().join(), 7, "2 last\n");
  }

  @Test
  void aJobGoesOnBetweenItsStepsAndACallThatFoundNoPeerIsServed() throws Exception {
    String step = SRUN + "sh -c 'echo $SLURM_STEP_ID'; ";
    crash(
        Kind.SLURM, LONG_MS, step + ": >ready; until [ -e sealed ]; do sleep 0.01; done; " + step);
    TestRunner.Started job = takeOver();

    assertEnded(job.exit().join(), 0, "");
    assertThat(work.resolve("out")).hasContent("0\n1\n");
    assertThat(job.run().steps()).extracting(Step::number).containsExactly(0, 1);
  }

  @Test
  void aJobThatWasInAStepIsKilled() throws Exception {
    crash(
        Kind.IN_STEP,
        LONG_MS,
        "until [ -e held ]; do sleep 0.01; done; "
            + SRUN
            + "sh -c ': >ready; exec sleep "
            + seconds
            + "'");
    peer = new TestRunner(folder.resolve("pool/peer"), Isolation.NAMESPACES);
    peer.runner.keepRuns();

    assertThat(peer.runner.recover()).isEmpty();
    await(() -> sleepers(seconds).isEmpty());
  }

  @Test
  @ExpectedToFail("its ranks' output passes through the peer's memory")
  void aJobThatWasInAStepIsKept() throws Exception {
    crash(
        Kind.IN_STEP,
        LONG_MS,
        "until [ -e held ]; do sleep 0.01; done; " + SRUN + "sh -c ': >ready; exec sleep 60'");
    peer = new TestRunner(folder.resolve("pool/peer"), Isolation.NAMESPACES);
    peer.runner.keepRuns();

    assertThat(peer.runner.recover()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"search", "launcher"})
  void aSuccessorThatDiesAsItTakesOverLosesNothing(String after) throws Exception {
    crash(Kind.PLAIN, LONG_MS, "echo a; : >ready; " + AWAIT_GO + "echo b");
    inJava(Successor.class, after);

    assertEnded(takeOver().exit().join(), 0, "a\nb\n");
  }

  @Test
  void theTimeForWhichASuccessorHeldItIsNoPartOfItsWait() throws Exception {
    crash(Kind.PLAIN, 5_000, "echo a; : >ready; " + AWAIT_GO + "echo b");
    inJava(Successor.class, "holding");

    assertEnded(takeOver().exit().join(), 0, "a\nb\n");
  }

  @Test
  void longOutputThatWasEndedBeforeTheCrashIsKept() throws Exception {
    crash(Kind.ENDED, LONG_MS, "seq 5000; : >ready; " + AWAIT_GO + "echo last");

    assertThat(takeOver().exit().join().output()).endsWith("5000\nlast\n");
  }

  @Test
  void aRunWhoseOutputHasAGapGoesOnButNotInTheLastRelease() throws Exception {
    Path output = folder.resolve("pool/peer/data/tasks/output");
    Folders.wipe(output);
    Files.createFile(output);
    crash(Kind.PLAIN, LONG_MS, "seq 100000; : >ready; " + AWAIT_GO + "echo last");

    Path socket =
        Folders.list(cellsFolders().getFirst()).stream()
            .filter(file -> file.toString().endsWith(Holder.SUFFIX))
            .findAny()
            .orElseThrow();
    Holder.Reached copies = Holder.reach(socket);
    byte[] bar = new RunSlots(copies.held().getFirst()).get(RunSlots.Slot.BAR);
    copies.held().forEach(Descriptor::close);
    copies.vigil().close();
    copies.holder().listener().close();

    assertThat(takeOver().exit().join().output()).endsWith("100000\nlast\n");
    assertThat(bar).isNotNull();
  }

  @Test
  void aSuccessorThatDiesLeavesNoTaskWithoutADeadline() throws Exception {
    crash(Kind.PLAIN, 4_000, "sleep " + seconds + " & : >ready; wait");
    inJava(Successor.class, "search");

    awaitNothingLeft();
  }

  @Test
  void theWaitEndsWhenNobodyIsAwaited() throws Exception {
    crash(Kind.PLAIN, LONG_MS, "sleep " + seconds + " & : >ready; wait");
    assertThat(sleepers(seconds)).hasSize(1);
    Files.delete(cellsFolders().getFirst().resolve(CellMaker.AWAITED));

    awaitNothingLeft();
  }

  private void awaitNothingLeft() throws InterruptedException {
    await(() -> sleepers(seconds).isEmpty() && cellsFolders().isEmpty());
  }

  private List<Path> cellsFolders() {
    return Stream.of(requireNonNull(folder.resolve("pool/peer/data/tasks").toFile().listFiles()))
        .map(file -> file.toPath())
        .filter(CellMaker::isCellsFolder)
        .toList();
  }

  private void crash(Kind kind, long patienceMs, String script) throws Exception {
    task = request(kind, work, script);
    inJava(First.class, kind, patienceMs, script, seconds);
  }

  private void inJava(Class<?> main, Object... arguments) throws Exception {
    Object[] all = Stream.concat(Stream.of(folder), Stream.of(arguments)).toArray();
    Process child =
        new ProcessBuilder(TestRunner.java(main, all)).redirectErrorStream(true).start();
    try {
      assertThat(child.inputReader().lines().toList()).endsWith("halting");
      child.waitFor();
    } finally {
      child.destroyForcibly();
    }
  }

  private TestRunner.Started takeOver() throws IOException {
    peer = new TestRunner(folder.resolve("pool/peer"), Isolation.NAMESPACES);
    peer.runner.keepRuns();
    return resume();
  }

  private TestRunner.Started resume() throws IOException {
    peer.runner.copyOutputTo(OutputKeeper.Keepers.NONE);
    return resumeEarly();
  }

  /** As a peer does, which has not yet said where its output goes. */
  private TestRunner.Started resumeEarly() throws IOException {
    List<RecoveredRun> found = peer.runner.recover();
    assertThat(found).hasSize(1);
    var exit = new CompletableFuture<Runner.Exit>();
    Runner.Launch launch = launchOf(task);
    Runner.Run run = found.getFirst().resume(launch, exit::complete);
    Files.write(work.resolve("go"), new byte[0]);
    run.thaw();
    return new TestRunner.Started(launch.name(), run, exit);
  }

  private static Runner.Launch launchOf(TaskRequest task) {
    return TestRunner.launch("kept", 2, task, 1, null, 1024);
  }

  private static TaskRequest request(Kind kind, Path work, String script) {
    TaskRequest.Builder task = TestRunner.shell("a", script).toBuilder().cwd(work.toString());
    switch (kind) {
      case PLAIN, ENDED, LATE, ENTERED -> {}
      case TERMINATED -> task.killLeftovers(true);
      case STORING -> task.collect(List.of("*"));
      case WARM ->
          task.command(List.of("/usr/bin/python3", "-Sc", SERVER)).forkServer("one").stdin(script);
      case SLURM, IN_STEP -> {
        // Its relays begin only once it has a holder, which must then be given their connection.
        String relayed =
            "until [ -e held ]; do sleep 0.01; done; exec "
                + SRUN
                + "--allot-relay /bin/sh -c \"$0\" >out";
        task.command(List.of("sh", "-c", relayed, script))
            .killLeftovers(true)
            .env(
                Map.of(
                    "SLURM_JOB_PARTITION",
                    "all",
                    "SLURM_CPUS_ON_NODE",
                    "1",
                    "SLURM_JOB_ID",
                    "1",
                    "ALLOT_SLURM_STDOUT",
                    "out"));
      }
    }
    return task.build();
  }

  private static void halt() {
    System.out.println("halting");
    Runtime.getRuntime().halt(0);
  }

  static final class First {
    private First() {}

    static void main(String[] arguments) throws Exception {
      Path work = Path.of(arguments[0], "work");
      Kind kind = Kind.valueOf(arguments[1]);
      var peer = new TestRunner(Path.of(arguments[0], "pool/peer"), Isolation.NAMESPACES);
      peer.runner.keepRuns();
      var store = new ManualStore();
      store.fetched.complete(0L);
      peer.runner.useFileStore(store);
      if (kind == Kind.WARM) {
        peer.start(launchOf(request(kind, work, "true"))).exit().join();
      }
      TestRunner.Started task = peer.start(launchOf(request(kind, work, arguments[3])));
      await(() -> kind != Kind.LATE || Files.exists(work.resolve("ready")));
      RunHandle handle = requireNonNull(task.run().keep(new byte[] {1}));
      handle.save(new byte[] {1});
      await(handle::holds);
      peer.runner.keepRunsFor(Long.parseLong(arguments[2]));
      Files.createFile(work.resolve("held"));
      if (kind == Kind.ENTERED) {
        var _ = Visitor.sh(peer, task, ": >ready; exec sleep $1", arguments[4]);
        await(() -> !sleepers(arguments[4]).isEmpty());
      }
      await(() -> Files.exists(work.resolve("ready")));
      switch (kind) {
        case ENDED -> {
          Files.createFile(work.resolve("go"));
          task.exit().join();
        }
        case SLURM -> {
          await(handle::holds);
          handle.seal(true);
          Files.createFile(work.resolve("sealed"));
          Thread.sleep(300);
          assertThat(handle.holds()).isTrue();
        }
        case IN_STEP -> assertThat(handle.holds()).isFalse();
        case STORING -> {
          store.reachable = false;
          Files.createFile(work.resolve("go"));
          await(() -> store.collecting && handle.holds());
          peer.runner.leaveRuns();
          store.stored.completeExceptionally(new IOException("interrupted"));
          Thread.sleep(500);
        }
        case TERMINATED -> {
          task.run().terminate();
          await(() -> Files.exists(work.resolve("saving")));
        }
        case PLAIN, LATE, ENTERED, WARM ->
            assertThat(handle.visited()).isEqualTo(kind == Kind.ENTERED);
      }
      halt();
    }
  }

  static final class Successor {
    private Successor() {}

    static void main(String[] arguments) throws Exception {
      Path place = Path.of(arguments[0], "pool/peer");
      if (arguments[1].equals("search")) {
        var _ = new RunSearch(place.resolve("data/tasks"), Runnable::run, new Log(_ -> {}));
      } else {
        new TestRunner(place, Isolation.NAMESPACES).runner.keepRuns();
        Thread.sleep(arguments[1].equals("holding") ? 5_000 : 0);
      }
      halt();
    }
  }
}
