package dev.allot.exec.run;

import static dev.allot.exec.TestRunner.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.allot.api.JobInput;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.env.Address;
import dev.allot.env.Crew;
import dev.allot.env.Runner;
import dev.allot.exec.ManualStore;
import dev.allot.exec.RunnerCase;
import dev.allot.exec.TestRunner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.entry.EnteredCommand;
import dev.allot.exec.entry.FarRank;
import dev.allot.exec.entry.RankControl;
import dev.allot.exec.entry.Visitor;
import dev.allot.exec.host.Folders;
import dev.allot.exec.limit.Cgroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every order in every phase of a real run. `PhaseStoriesTest` has the worker's side. */
class PhaseTest extends RunnerCase {
  private final ManualStore store = new ManualStore();

  enum Order {
    TERMINATE,
    KILL,
    ABANDON,
    FREEZE,
    /** The lease runs out, and is renewed. */
    CUT,
    LIMIT_OF_MEMORY,
    OUTAGE_OF_THE_STORE
  }

  @BeforeEach
  void useStore() {
    peer.runner.useFileStore(store);
  }

  @ParameterizedTest
  @CsvSource({
    "PREPARING, TERMINATE,           143, true,",
    "PREPARING, KILL,                137, true,",
    "PREPARING, ABANDON,             137, true,",
    "PREPARING, FREEZE,              0,   false, set",
    "PREPARING, CUT,                 0,   false, set",
    "RUNNING,   TERMINATE,           0,   true,  set",
    "RUNNING,   KILL,                137, true,",
    "RUNNING,   ABANDON,             137, true,",
    "RUNNING,   FREEZE,              0,   false, set",
    "RUNNING,   CUT,                 0,   false, set",
    "RUNNING,   LIMIT_OF_MEMORY,     137, false,",
    "RUNNING,   OUTAGE_OF_THE_STORE, 0,   false, set",
    "STOPPING,  TERMINATE,           0,   true,  set",
    "STOPPING,  KILL,                137, true,",
    "STOPPING,  ABANDON,             137, true,",
    "STOPPING,  FREEZE,              0,   true,  set",
    "STOPPING,  CUT,                 0,   true,  set",
    "STOPPING,  LIMIT_OF_MEMORY,     137, true,",
    "STOPPING,  OUTAGE_OF_THE_STORE, 0,   true,  set",
    "ENDED,     TERMINATE,           0,   false, set",
    "ENDED,     KILL,                0,   false, set",
    "ENDED,     ABANDON,             126, true,",
    "ENDED,     FREEZE,              0,   false, set",
    "ENDED,     CUT,                 0,   false, set",
    "ENDED,     OUTAGE_OF_THE_STORE, 0,   false, set",
  })
  void onlyAnOrderThatFindsProcessesVoidsTheirWork(
      Runner.Phase phase, Order order, int code, boolean killed, @Nullable String files)
      throws Exception {
    String script =
        "trap 'echo term' TERM; trap 'exit 0' USR1; trap 'tail /dev/zero' USR2; echo ready; while :; do sleep 0.01; done 2>&-";
    TestRunner.Started task =
        peer.start(
            TestRunner.shell("a", script).toBuilder()
                .inputFrom(List.of(JobInput.of("earlier")))
                .collect(List.of("*"))
                .memoryMb(64)
                .build());
    Runner.Run run = task.run();
    var vacated = new CompletableFuture<Boolean>();
    run.whenVacated(() -> vacated.complete(true));
    advance(task, Runner.Phase.PREPARING, phase);

    give(order, run);
    if (files != null) {
      if (order == Order.TERMINATE && phase == Runner.Phase.RUNNING) {
        await(() -> peer.printed(task).contains("term"));
      }
      advance(task, phase, Runner.Phase.ENDED);
      await(() -> store.reachable || vacated.isDone());
      // Longer than it takes to notice an order.
      Thread.sleep(phase == Runner.Phase.ENDED ? 200 : 0);
      store.stored.complete(new FileSupply.Stored("set", null, List.of(), List.of()));
    }

    Runner.Exit exit = task.exit().join();
    assertThat(List.of(exit.code(), exit.killed())).containsExactly(code, killed);
    assertThat(run.collected()).isEqualTo(files);
    assertThat(run.phase()).isEqualTo(Runner.Phase.ENDED);
    assertThat(vacated.isDone()).isEqualTo(order == Order.OUTAGE_OF_THE_STORE);
  }

  private void give(Order order, Runner.Run run) throws Exception {
    switch (order) {
      case TERMINATE -> run.terminate();
      case KILL -> run.kill();
      case ABANDON -> run.abandon();
      case FREEZE -> {
        run.freeze();
        run.thaw();
      }
      case CUT -> {
        assumeCgroup(Cgroup.UNIFIED);
        peer.runner.renewLease(0);
        Thread.sleep(100);
        peer.runner.renewLease(TimeUnit.MINUTES.toMicros(10));
      }
      case LIMIT_OF_MEMORY -> {
        assumeCgroup("memory");
        run.signal(new TaskSignal("USR2", null));
      }
      case OUTAGE_OF_THE_STORE -> store.reachable = false;
    }
  }

  /** A further machine has no command of its own, and only an order or a limit ends it. */
  @ParameterizedTest
  @CsvSource({
    "PREPARING, TERMINATE,",
    "PREPARING, KILL,",
    "PREPARING, ABANDON,",
    "PREPARING, FREEZE,              true",
    "PREPARING, CUT,                 true",
    "RUNNING,   TERMINATE,           true",
    "RUNNING,   KILL,                false",
    "RUNNING,   ABANDON,             false",
    "RUNNING,   FREEZE,              true",
    "RUNNING,   CUT,                 true",
    "RUNNING,   OUTAGE_OF_THE_STORE, true",
    "STOPPING,  TERMINATE,           true",
    "STOPPING,  KILL,                false",
    "STOPPING,  ABANDON,             false",
    "STOPPING,  FREEZE,              true",
    "STOPPING,  CUT,                 true",
    "STOPPING,  OUTAGE_OF_THE_STORE, true",
  })
  void aRankOnAFurtherMachineLosesItsWorkOnlyToAKill(
      Runner.Phase phase, Order order, @Nullable Boolean saves) throws Exception {
    var mate = new Crew.Mate("here", new Address("here", 1), 1, "ticket");
    TaskRequest request =
        TestRunner.shell("a", "false").toBuilder()
            .inputFrom(List.of(JobInput.of("earlier")))
            .build();
    TestRunner.Started member =
        peer.start(TestRunner.launch(request, null).among(new Crew(1, List.of(mate, mate))));
    Runner.Run run = member.run();
    await(() -> store.fetching);
    if (phase == Runner.Phase.PREPARING) {
      give(order, run);
    }
    if (saves != null) {
      store.fetched.complete(0L);
      await(() -> run.phase() == Runner.Phase.RUNNING);
      Path work = Folders.create(folder.resolve("work"), "rwxrwxrwx");
      String script =
          "trap 'echo term' TERM; echo ready; until [ -e $1/go ]; do sleep 0.01; done 2>&-; echo saved";
      List<String> words = TestRunner.shell("a", script, work).command();
      var rank = new Visitor();
      assertThat(
              peer.runner.enter(
                  "ticket",
                  new FarRank(words, Map.of("PATH", "/usr/bin:/bin"), false, "/first", ""),
                  rank))
          .isNotNull();
      rank.awaitOutput("ready");
      if (phase == Runner.Phase.STOPPING) {
        run.terminate();
        rank.awaitOutput("term");
      }
      if (phase != Runner.Phase.PREPARING) {
        give(order, run);
      }
      if (saves) {
        rank.awaitOutput(order == Order.TERMINATE ? "term" : "ready");
        Files.createFile(work.resolve("go"));
        assertThat(rank.end.join().out()).endsWith("saved\n");
        run.terminate();
      }
      assertThat(rank.end.join().code() == 0).isEqualTo(saves);
    }

    assertThat(member.exit().join().killed()).isTrue();
    assertThat(store.collecting).isFalse();
  }

  private void advance(TestRunner.Started task, Runner.Phase from, Runner.Phase to)
      throws InterruptedException {
    if (from == Runner.Phase.PREPARING) {
      await(() -> store.fetching);
      assertThat(task.run().phase()).isEqualTo(Runner.Phase.PREPARING);
    }
    if (from == Runner.Phase.PREPARING && to != from) {
      store.fetched.complete(0L);
      await(() -> peer.printed(task).contains("ready"));
      assertThat(task.run().phase()).isEqualTo(Runner.Phase.RUNNING);
    }
    if (to == Runner.Phase.STOPPING) {
      task.run().terminate();
      await(() -> peer.printed(task).contains("term"));
    }
    if (to == Runner.Phase.ENDED && to != from) {
      task.run().signal(new TaskSignal("USR1", null));
      await(() -> store.collecting);
      assertThat(task.run().phase()).isEqualTo(Runner.Phase.ENDED);
    }
  }

  @Test
  void aCheckpointThatIsCutShortIsNotCollectedThoughLeftoversAreWaived() throws Exception {
    store.fetched.complete(0L);
    store.stored.complete(new FileSupply.Stored("set", null, List.of(), List.of()));
    String saving =
        "(trap '' TERM; while kill -0 $$; do echo ready; sleep 0.01; done 2>&-; echo alone; sleep 600); true";
    TestRunner.Started task =
        peer.start(
            TestRunner.shell("a", saving).toBuilder()
                .collect(List.of("*"))
                .killLeftovers(true)
                .build());
    TestRunner.await(() -> peer.printed(task).contains("ready"));
    task.run().terminate();
    TestRunner.await(() -> peer.printed(task).contains("alone"));

    task.run().kill();
    task.exit().join();

    assertThat(task.run().collected()).isNull();
  }

  @Test
  void anEnteredCommandHasTheGracePeriodThoughTheTasksOwnProcessesHaveEnded() throws Exception {
    store.fetched.complete(0L);
    store.stored.complete(new FileSupply.Stored("set", null, List.of(), List.of()));
    TestRunner.Started task =
        peer.start(
            TestRunner.shell("a", "exec sleep 600").toBuilder().collect(List.of("*")).build());
    String loop = "; echo ready; while :; do sleep 0.01; done";
    Visitor saving = Visitor.sh(peer, task, "trap 'sleep 0.3; echo saved; exit' TERM" + loop);
    Visitor stubborn = Visitor.sh(peer, task, "trap '' TERM" + loop);
    saving.awaitOutput("ready");
    stubborn.awaitOutput("ready");

    task.run().terminate();

    assertThat(saving.end.join().out()).endsWith("saved\n");
    assertThat(task.run().phase()).isEqualTo(Runner.Phase.RUNNING);
    task.run().kill();
    assertThat(task.exit().join().killed()).isTrue();
    assertThat(stubborn.end.join().code()).isNotZero();
    assertThat(task.run().collected()).as("its own processes had ended in time").isEqualTo("set");
  }

  @Test
  void aFirstMachinesCommandBeginsOnceTheOthersHaveTheirFiles() throws InterruptedException {
    var member = new CompletableFuture<EnteredCommand.Listener>();
    peer.runner.startFarRanksBy(
        (_, _, listener, _) -> {
          member.complete(listener);
          return Reflection.newProxy(RankControl.class, (_, _, _) -> null);
        });
    store.fetched.complete(0L);
    var mate = new Crew.Mate("here", new Address("here", 1), 1, "ticket");
    TaskRequest request =
        TestRunner.shell("a", "true").toBuilder()
            .inputFrom(List.of(JobInput.of("earlier")))
            .build();
    TestRunner.Started task =
        peer.start(TestRunner.launch(request, null).among(new Crew(0, List.of(mate, mate))));

    await(member::isDone);
    Thread.sleep(100);
    assertThat(task.run().phase()).isEqualTo(Runner.Phase.PREPARING);
    member.join().ended(0, "");

    assertThat(task.exit().join().code()).isZero();
    assertThat(task.run().heldBackMs()).isGreaterThanOrEqualTo(100);
  }

  @Test
  void aStopThatFindsOnlyWaivedLeftoversDoesNotCountAndNorDoesTheirTime() throws Exception {
    String script = "(while kill -0 $$; do sleep 0.01; done 2>&-; echo alone; exec sleep 600) &";
    TestRunner.Started task =
        peer.start(TestRunner.shell("a", script).toBuilder().killLeftovers(true).build());
    await(() -> peer.printed(task).contains("alone"));

    task.run().terminate();

    assertThat(task.exit().join().killed()).isFalse();
    assertThat(task.exit().join().code()).isZero();
    assertThat(task.run().heldBackMs()).isGreaterThan(500);
  }
}
