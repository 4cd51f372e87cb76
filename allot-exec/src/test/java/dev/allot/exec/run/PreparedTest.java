package dev.allot.exec.run;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.shell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command that is made ready before its claim is committed. */
class PreparedTest extends RunnerCase {
  private Path marks;

  @BeforeEach
  void makeFolder() throws IOException {
    marks = Folders.create(folder.resolve("marks"), "rwxrwxrwx");
  }

  private Runner.Prepared prepare(TaskRequest request) {
    return peer.runner.prepare(TestRunner.launch(request, null));
  }

  private Runner.Prepared prepareMarking() {
    return prepare(
        TaskRequest.builder("a")
            .command(List.of("touch", "ran"))
            .cwd(marks.toString())
            .stdout("printed")
            .build());
  }

  private static TestRunner.Started go(Runner.Prepared prepared) {
    CompletableFuture<Runner.Exit> exit = new CompletableFuture<>();
    return new TestRunner.Started(
        new TaskName("", "a", null),
        prepared.go(TestRunner.launch(TestRunner.shell("a", ""), null), exit::complete),
        exit);
  }

  @Test
  void aPeerWithNoSlotsStartsNoProcessToRehearse() throws IOException {
    var means = new TestRunner.Means(isolation(), false);
    try (var idle =
        new TestRunner(folder.resolve("idle"), means, TaskUsers.DEFAULT, TaskLimits.DEFAULT, 0)) {
      var rehearsed = new CompletableFuture<Long>();
      idle.runner.rehearse(rehearsed::complete);
      rehearsed.join();

      assertThat(Folders.list(idle.data.resolve("tasks"))).noneMatch(CellMaker::isCellsFolder);
    }
  }

  @Test
  void nothingShowsBeforeTheGoAndTheWaitIsNoPartOfTheRun() throws InterruptedException {
    Runner.Prepared prepared = prepareMarking();
    Thread.sleep(1000);
    assertThat(marks).isEmptyDirectory();

    long goAtNanos = System.nanoTime();
    Runner.Exit exit = go(prepared).exit().join();
    assertEnded(exit, 0, "");
    assertThat(marks.resolve("ran")).exists();
    assertThat(exit.heldUpMicros() + exit.endedAgoMicros())
        .isBetween(0L, TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - goAtNanos));
  }

  @Test
  void inAFloodOfBriefCommandsAGoStillRunsItAndADiscardNever() {
    for (int slot = 0; slot < slots(); slot++) {
      var _ = peer.start(shell("a", "sleep 300"));
    }
    for (int round = 0; round < 40; round++) {
      assertEnded(peer.run(shell("a", ":")), 0, "");
      prepareMarking().discard();
      assertEnded(go(prepare(shell("a", "echo $1", round))).exit().join(), 0, round + "\n");
    }
    assertThat(marks).isEmptyDirectory();
  }

  @Test
  void aGoAtAnyMomentRunsItOnceAndADiscardNever() throws InterruptedException {
    for (int micros = 0; micros < 4000; micros += 100) {
      Runner.Prepared discarded = prepareMarking();
      Runner.Prepared prepared = prepare(shell("a", "echo $1", micros));
      TimeUnit.MICROSECONDS.sleep(micros);
      discarded.discard();
      assertEnded(go(prepared).exit().join(), 0, micros + "\n");
    }
    assertThat(marks).isEmptyDirectory();
  }

  @Test
  void aKillJustAfterTheGoSpoilsNoLaterRun() throws InterruptedException {
    for (int round = 0; round < 30; round++) {
      Runner.Prepared prepared = prepare(shell("a", "sleep 300"));
      Thread.sleep(5);
      TestRunner.Started task = go(prepared);
      task.run().kill();
      assertThat(task.exit().join().code()).isEqualTo(137);
      assertEnded(peer.sh("echo next"), 0, "next\n");
    }
  }

  @Test
  void aFailureInPreparingIsReportedAtTheGo() throws InterruptedException {
    Runner.Prepared prepared = prepare(shell("a", "echo \0"));
    Thread.sleep(200);

    assertThat(go(prepared).exit().join())
        .extracting("code", "reason")
        .containsExactly(126, "an argument has a NUL in it, or is not Unicode");
  }

  @Test
  void itNeverRunsIfItsPeerStopsFirst() throws InterruptedException {
    assertEnded(peer.sh("true"), 0, "");
    var _ = prepareMarking();
    Thread.sleep(300);
    peer.close();

    assertThat(marks).isEmptyDirectory();
  }
}
