package dev.allot.exec.run;

import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.shell;
import static dev.allot.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Runner;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Signals that go to every process give a task no result, and its own signals do. */
@Tag("sweep")
class MachineEndTest extends RunnerCase {
  private static final String PLAIN = "sleep $1 & wait $!";
  private static final String SAVING = "trap 'exit 0' TERM HUP; " + PLAIN;

  private final String seconds = TestRunner.uniqueSeconds();
  private TestRunner.Started task;
  private List<Long> own;

  /** The cell's first process, the zygote and the janitor. */
  private List<Long> helpers;

  private void start(String script) throws InterruptedException {
    task = peer.start(shell("a", script, seconds));
    await(() -> !sleepers(seconds).isEmpty());
    ProcessHandle first = sleepers(seconds).getFirst();
    while (!ProcessTree.name(first.pid()).equals("allot-cell")) {
      first = first.parent().orElseThrow();
    }
    ProcessHandle zygote = first.parent().orElseThrow();
    own = ProcessTree.descendants(first.pid());
    helpers = List.of(first.pid(), zygote.pid(), zygote.parent().orElseThrow().pid());
  }

  private static void send(int signal, List<Long> pids) {
    pids.forEach(pid -> Kernel.signal(pid, signal));
  }

  private boolean interrupted() {
    task.exit().join();
    return task.run().interrupted();
  }

  @ParameterizedTest
  @CsvSource({"15, true", "15, false", "1, true", "1, false", "9, true"})
  void theHelpersMayComeFirst(int signal, boolean saves) throws Exception {
    start(saves ? SAVING : PLAIN);
    send(signal, helpers);
    send(signal, own);

    assertThat(interrupted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 15})
  void theTaskMayDieBeforeAnyOtherHasItsSignal(int signal) throws Exception {
    start(PLAIN);
    send(signal, own);
    await(() -> sleepers(seconds).isEmpty());
    send(signal, helpers);

    assertThat(interrupted()).isTrue();
  }

  @Test
  void aTaskMayExitWithZeroBetweenThePeersSignalAndTheHelpers() throws Exception {
    start(SAVING);
    peer.runner.expectEnd();
    send(Linux.SIGTERM, own);
    await(() -> sleepers(seconds).isEmpty());
    send(Linux.SIGTERM, helpers);

    assertThat(interrupted()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the peer does not learn that a task had a signal from outside",
      withExceptions = AssertionError.class)
  void andAlsoSecondsBeforeThePeers() throws Exception {
    start(SAVING);
    send(Linux.SIGTERM, own);
    task.exit().handle((_, _) -> true).completeOnTimeout(false, 60, TimeUnit.SECONDS).join();
    send(Linux.SIGTERM, helpers);

    assertThat(interrupted()).isTrue();
  }

  @Test
  void anEndWaitsAHundredthOfItsLifeForWordOfASignal() {
    Runner.Exit exit = peer.sh("sleep 3");

    assertThat(exit.endedAgoMicros()).isGreaterThanOrEqualTo(30_000);
  }

  @Test
  void aKillThatComesAfterTheMachinesSignalMakesNoSuccessOfIt() throws Exception {
    start(SAVING);
    long first = helpers.getFirst();
    // The peer hears of the end only after it has asked for the kill, as under a grace of 0.
    send(Linux.SIGSTOP, List.of(first));
    send(Linux.SIGTERM, helpers);
    send(Linux.SIGTERM, own.subList(0, 1));
    await(() -> ProcessTree.pendingSignals(own.getFirst()) == -1);
    send(Linux.SIGTERM, own);
    await(() -> sleepers(seconds).isEmpty());
    task.run().kill();
    send(Linux.SIGCONT, List.of(first));

    assertThat(interrupted()).isTrue();
  }

  @Test
  void aTaskThatDiesOfASignalGivesUpItsRoomBeforeItsEndIsJudged() throws Exception {
    start(PLAIN);
    var endedBefore = new CompletableFuture<Boolean>();
    task.run().whenVacated(() -> endedBefore.complete(task.exit().isDone()));
    send(Linux.SIGTERM, own);

    assertThat(interrupted()).isFalse();
    assertThat(endedBefore).isCompletedWithValue(false);
  }

  @Test
  void aKilledFirstProcessIsNotItsTasksFault() throws Exception {
    start(PLAIN);
    send(Linux.SIGKILL, helpers.subList(0, 1));

    assertThat(interrupted()).isTrue();
  }

  @Test
  void aSignalToTheTaskAloneIsItsResult() throws Exception {
    start(PLAIN);
    send(Linux.SIGTERM, own);

    assertThat(interrupted()).isFalse();
    assertThat(task.exit().join().code()).isEqualTo(143);
  }

  @Test
  void aSignalThatATaskSendsToAllThatItCanIsItsResult() {
    task = peer.start(shell("a", "trap 'exit 0' TERM; kill -TERM 1; kill -TERM 0"));

    assertThat(interrupted()).isFalse();
  }

  @Test
  void aTaskThatFinishesWhileOnlyItsPeerStopsKeepsItsResult() {
    peer.runner.expectEnd();
    task = peer.start(shell("a", "true"));

    assertThat(interrupted()).isFalse();
  }

  @Test
  void aPeerThatLivesOnGivesLaterTasksTheirResults() throws Exception {
    theHelpersMayComeFirst(Linux.SIGHUP, true);
    task = peer.start(shell("a", "true"));

    assertThat(interrupted()).isFalse();
  }
}
