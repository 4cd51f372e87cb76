package dev.allot.sim.stories;

import static dev.allot.sim.stories.PipelineStage.cancel;
import static dev.allot.sim.stories.PipelineStage.failing;
import static dev.allot.sim.stories.PipelineStage.sleep;
import static dev.allot.sim.stories.PipelineStage.strikeEachHost;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.Job;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Loop;
import dev.allot.env.Notifier;
import dev.allot.sim.pool.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that ask for word of their start or their end. */
class JobNoticeStoriesTest {
  private final List<Notifier.JobNotice> taken = new ArrayList<>();
  private Predicate<Notifier.JobNotice> takes = _ -> true;
  private long programMs = 10;
  private final Stage stage =
      new Stage(
          8,
          Map.of("a", Stage.lane(1), "b", Stage.lane(1)),
          host -> host.machine().notifyBy(this::program),
          Stage.peers(8, 8));

  private Notifier program(Loop loop) {
    return (notice, onSent) ->
        loop.afterMs(programMs, () -> onSent.accept(takes.test(notice) && taken.add(notice)));
  }

  @Test
  void anArrayHasOneNoticeOfItsStartAndOneOfItsEndAheadOfItsLanesBacklog() {
    stage.submit(5_000, Stage.sleep("a", 2_000));
    stage.submit(
        40, failing("j").priority(1).notifyTo("ann").notifyOn(TaskRequest.NOTIFY_EVENTS).build());
    stage.world.runForMs(6_000);

    assertThat(taken)
        .map(Notifier.JobNotice::state)
        .containsExactly(Job.State.UNFINISHED, Job.State.FAILED);
    assertThat(taken.getLast().unsuccessful()).isEqualTo(40);
    assertThat(taken.getLast().failure())
        .extracting(Notifier.Failure::reason)
        .isEqualTo("exit code 1");
  }

  @Test
  void onlyTheEventsThatWereAskedForAreTold() {
    stage.submit(3, sleep("fine", 10).notifyTo("ann").notifyOn(List.of("failed")).build());
    stage.submit(
        3,
        sleep("held", 10)
            .hold(true)
            .notifyTo("ann")
            .notifyOn(List.of("failed", "started"))
            .build());
    cancel(stage, "held");
    stage.world.runForMs(5_000);

    assertThat(taken).map(Notifier.JobNotice::job).containsExactly("held");
    assertThat(taken.getFirst().failure())
        .extracting(Notifier.Failure::state)
        .isEqualTo(Task.State.CANCELLED);
  }

  @Test
  void aNoticeSealsNothingAndARerunHasItsOwn() {
    for (int i = 0; i < 2; i++) {
      stage.submit(1, failing("j").notifyTo("ann").build());
      stage.world.runForMs(2_000);
    }
    stage.rerun("a", "j");
    stage.world.runForMs(5_000);

    assertThat(taken)
        .map(notice -> notice.job() + " " + notice.tasks())
        .containsExactly("j 1", "j 2", "j.rerun-1 2");
  }

  @Test
  void aJobThatIsRerunWhileItsCancelledTaskMayStillRunTellsOfItsEnd() {
    SimulatedHost far = stage.pool.add(Stage.peers(1, 1, "far").asWorkerOnly());
    stage.pool.start(far);
    stage.world.runForMs(5_000);
    stage.submit(1, sleep("j", 60_000).needs(List.of("far")).notifyTo("ann").build());
    stage.world.runForMs(1_000);
    far.machine().pause();
    cancel(stage, "j");
    stage.rerun("a", "j");
    stage.world.runForMs(30_000);

    assertThat(taken)
        .map(notice -> notice.job() + " " + notice.state())
        .containsExactly("j FAILED");
  }

  @Test
  void aNoticeThatIsRefusedIsTriedAgainAndHoldsUpNoOther() {
    takes = notice -> !notice.target().equals("away");
    IntStream.range(0, 20)
        .forEach(
            i -> stage.submit(1, sleep("j" + i, 10).notifyTo(i < 10 ? "away" : "ann").build()));
    stage.world.runForMs(2_000);
    assertThat(taken).hasSize(10);

    takes = _ -> true;
    stage.world.runForMs(10_000);
    assertThat(taken).map(Notifier.JobNotice::job).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void oneLanesFloodOfNoticesDoesNotDelayAnothers() {
    programMs = 1_000;
    stage.submit(
        IntStream.range(0, 400)
            .mapToObj(i -> sleep("j" + i, 1).key("k" + i).notifyTo("ann").build())
            .toList());
    stage.world.runForMs(2_000);
    stage.submit(1, sleep("other", 1).lane("b").notifyTo("bob").build());
    stage.world.runForMs(1_500);

    assertThat(taken).hasSizeLessThan(100).map(Notifier.JobNotice::job).contains("other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyEndIsToldWhicheverOwnersFail(boolean split) {
    programMs = 2_000;
    List<String> jobs = IntStream.range(0, 100).mapToObj(i -> "j" + i).toList();
    stage.submit(
        IntStream.range(0, 100)
            .mapToObj(i -> sleep("j" + i, 1 + 700L * i).key("k" + i).notifyTo("ann").build())
            .toList());
    strikeEachHost(stage, split);
    stage.world.runForMs(150_000);

    assertThat(taken).map(Notifier.JobNotice::job).hasSameElementsAs(jobs).hasSizeLessThan(130);
  }

  @Test
  void aPeerThatHasTheProgramSendsTheNoticesOfAnOwnerThatLacksIt() {
    Stage mixed =
        new Stage(
            1,
            Map.of("a", Stage.lane(1)),
            host -> host.machine().notifyBy(this::program),
            Stage.peers(5, 1));
    mixed.submit(1, sleep("j", 1).hold(true).notifyTo("ann").build());
    for (SimulatedHost host : mixed.replicas(0)) {
      host.machine().crash();
      host.machine().notifyBy(_ -> null);
      mixed.pool.start(host);
      mixed.world.runForMs(20_000);
    }

    cancel(mixed, "j");
    mixed.world.runForMs(60_000);

    assertThat(taken).hasSize(1);
  }

  @Test
  void aPoolWithNoProgramRefusesTheRequest() {
    Stage plain = PipelineStage.open();
    Submission answer =
        plain.send(List.of(sleep("j", 1).key("k").notifyTo("ann").build())).getFirst();

    assertThat(answer.status()).isEqualTo(Submission.Status.REFUSED);
    assertThat(String.valueOf(answer.error())).contains("--notify-program");
    assertThat(plain.jobs("j")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"-oQ/tmp", "ann,-X", "|id", "/etc/passwd", "./file", "+folder", "a b", "a\nb"})
  void aTargetThatMailCouldMisreadIsRefused(String target) {
    Stage.assertFails(
        () -> stage.submit(1, sleep("j", 1).notifyTo(target).build()), ApiError.Code.INVALID);
  }
}
