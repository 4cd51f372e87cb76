package dev.allot.exec.run;

import static dev.allot.exec.TestRunner.assertEnded;
import static dev.allot.exec.TestRunner.await;
import static dev.allot.exec.TestRunner.sleepers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Crew;
import dev.allot.env.Runner;
import dev.allot.exec.ManualKeeper;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.isolation.Isolation;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A task has ended when its processes have. */
class TaskEndTest {
  @Nested
  class InNamespaces extends Cases {}

  @Nested
  class UnderLandlock extends Cases {
    @Override
    public Isolation isolation() {
      return Isolation.LANDLOCK;
    }

    @Override
    public TestRunner.Means means() {
      return new TestRunner.Means(isolation(), false);
    }
  }

  @Nested
  class WithNoIsolation extends RunnerCase {
    @Test
    void evenShortOutputIsKeptOfAnAttemptThatMayNotGiveTheResultButOnlyByItsFirstMachine()
        throws InterruptedException {
      var store = new ManualKeeper().servingAsStoreOf(peer);
      store.copied.complete(List.of());
      for (String script : List.of("printf failed; false", "printf succeeded")) {
        peer.run(TestRunner.shell("a", script).toBuilder().retries(1).build());
      }
      var mate = new Crew.Mate("here", new Address("here", 1), 1, "ticket");
      Runner.Launch member =
          TestRunner.launch(TestRunner.shell("a", "false").toBuilder().retries(1).build(), null)
              .among(new Crew(1, List.of(mate, mate)));
      TestRunner.Started idle = peer.start(member);
      TestRunner.await(
          () ->
              ProcessHandle.current()
                  .descendants()
                  .anyMatch(each -> each.info().command().orElse("").endsWith("/allot-member")));
      idle.run().kill();
      idle.exit().join();
      assertThat(store.kept).containsExactly("failed", "");
    }

    @Test
    void aRunAwaitsTheStoreWhileItsOutputIsCopiedSoThatItsSlotsAreFreed()
        throws InterruptedException {
      var store = new ManualKeeper().servingAsStoreOf(peer);
      TestRunner.Started task = peer.start(TestRunner.shell("a", "seq 5000"));
      try {
        var vacated = new CompletableFuture<Boolean>();
        task.run().whenVacated(() -> vacated.complete(true));
        TestRunner.await(vacated::isDone);
        assertThat(task.exit()).isNotDone();
      } finally {
        store.copied.complete(List.of());
      }

      assertThat(task.exit().join().code()).isZero();
    }

    @Test
    void leftoversAreAwaitedAndThenKilled() throws IOException {
      try (var open = new TestRunner(folder.resolve("open"), Isolation.NONE)) {
        assertEnded(open.sh("(sleep 0.1; printf late) &"), 0, "late");
        assertThat(open.run(task("setsid sleep 300 &").graceMs(50L).build()).code()).isEqualTo(137);
      }
    }
  }

  abstract static class Cases extends RunnerCase {
    private final String seconds = TestRunner.uniqueSeconds();
    private final String sleeper = "setsid sleep " + seconds + " & ";

    @Test
    void aHelperWritesToItsEndAndItsTimeIsTheTasks() {
      Runner.Exit exit = peer.run(task("exec > >(sleep 1; cat); printf last").build());

      assertEnded(exit, 0, "last");
      assertThat(exit.endedAgoMicros()).isLessThan(1_000_000);
    }

    @Test
    void soDoesTheHelperOfAMainProcessThatFailed() {
      assertEnded(peer.run(task("exec > >(sleep 0.1; cat); printf why; exit 3").build()), 3, "why");
    }

    @Test
    void aTaskThatWantsNoGraceAfterSigtermDoesNotFailByARaceWithItsHelper() {
      assertEnded(
          peer.run(task("exec > >(cat; sleep 0.05); printf last").graceMs(0L).build()), 0, "last");
    }

    @Test
    @Tag("sweep")
    void whatOutlastsTheGraceIsKilledAndNamedAndFailsTheTask() {
      for (int code : List.of(0, 3)) {
        Runner.Exit exit =
            peer.run(task(sleeper + "sleep 0.1 & wait $!; exit " + code).graceMs(100L).build());

        assertThat(exit.code()).isEqualTo(code == 0 ? 137 : code);
        assertThat(exit.reason()).contains("exited with " + code, "sleep", "--kill-leftovers");
        assertThat(exit.killed()).isFalse();
        assertThat(sleepers(seconds)).isEmpty();
      }
    }

    @Test
    void ifAskedTheyAreKilledAtOnceAndItSucceeds() {
      TaskRequest.Builder task = task(sleeper + "printf done").graceMs(300_000L);

      assertEnded(peer.run(task.killLeftovers(true).build()), 0, "done");
      assertThat(sleepers(seconds)).isEmpty();
    }

    @Test
    void childrenThatEndedUnawaitedAreNoLeftovers() {
      assertEnded(peer.run(task("true & true & exec sleep 0.2").graceMs(0L).build()), 0, "");
    }

    @Test
    void aStopThatComesAfterTheMainProcessEndedIsNoSuccess() throws InterruptedException {
      for (boolean gently : List.of(true, false)) {
        TestRunner.Started task = startAndOutliveMain("exec sleep " + seconds, 300_000);
        if (gently) {
          task.run().terminate();
        } else {
          task.run().kill();
        }

        assertThat(task.exit().join()).extracting("killed", "reason").containsExactly(true, null);
        assertThat(sleepers(seconds)).isEmpty();
      }
    }

    @Test
    @Tag("sweep")
    void aSuspensionUsesUpNoGrace() throws InterruptedException {
      TestRunner.Started task = startAndOutliveMain("exec sleep " + seconds, 1_000);
      task.run().freeze();
      Thread.sleep(1_300);

      assertThat(task.exit()).isNotDone();
      task.run().thaw();
      assertThat(task.exit().join().code()).isEqualTo(137);
    }

    @Test
    void leftoversKeepToTheTasksLimits() throws IOException {
      assumeCgroup("memory");
      String hog = "(sleep 0.1; dd if=/dev/zero bs=200M count=1 | sleep 300) &";
      Runner.Exit exit = peer.run(task(hog).memoryMb(64).graceMs(300_000L).build());

      assertThat(exit.code()).isEqualTo(137);
      assertThat(exit.reason()).contains("memory");
    }

    private TestRunner.Started startAndOutliveMain(String work, long graceMs)
        throws InterruptedException {
      String script = "(while [ -e /proc/$$ ]; do sleep 0.01; done; echo alone; " + work + ") &";
      TestRunner.Started task = peer.start(task(script).graceMs(graceMs).build());
      await(() -> !peer.printed(task).isEmpty() || task.exit().isDone());
      return task;
    }
  }

  private static TaskRequest.Builder task(String script) {
    return TaskRequest.builder("a").key("key").command(List.of("bash", "-c", script));
  }
}
