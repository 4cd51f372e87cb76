package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.api.Job;
import dev.allot.api.TaskRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whenever a job says when it will finish, that is about right, and mostly it does say. */
class TimeLeftStoriesTest {
  private static final String JOB = "mine";

  private final Stage stage =
      new Stage(8, Map.of("a", lane(1), "b", lane(1), "c", lane(2)), peers(3, 4), peers(1, 4, "x"));
  private final Random random = new Random(1);

  @Test
  void alone() {
    send("a", JOB, 200, () -> 10_000);
    assertForetold(0.8);
  }

  @Test
  void withTasksOfUnevenLength() {
    send("a", JOB, 300, () -> random.nextLong(100, 20_000));
    assertForetold(0.5);
  }

  @Test
  void withBriefTasksUnderALimit() {
    send("a", JOB, 900, () -> 60, task -> task.maxRunning(2));
    assertForetold(0.8);
  }

  @Test
  void whenItsFirstTaskEndsAtOnce() {
    send("a", JOB, 1, () -> 10, task -> task.key("first"));
    send("a", JOB, 64, () -> 30_000);
    assertForetold(0.2);
  }

  @Test
  void underALimitBesideALaneThatEnds() {
    send("b", "other", 100, () -> 3_000);
    send("a", JOB, 90, () -> 4_000, task -> task.maxRunning(3));
    assertForetold(0.8);
  }

  @Test
  void beforeAJobThatWaitsForIt() {
    send("a", JOB, 300, () -> 4_000);
    send("a", "link", 100, () -> 9_000, task -> task.after(List.of(JOB)));
    assertForetold(0.8);
  }

  @Test
  void afterAnotherJob() {
    send("a", "compile", 100, () -> 4_000);
    send("a", JOB, 300, () -> 4_000, task -> task.after(List.of("compile")));
    assertForetold(0.6);
  }

  @Test
  void sharingItsLaneWithAJobOfLongerTasksThatEndsFirst() {
    send("a", "other", 80, () -> 12_000);
    send("a", JOB, 600, () -> 2_000);
    assertForetold(0.6);
  }

  @Test
  void overtakenByAnUrgentJob() {
    send("a", JOB, 300, () -> 3_000);
    stage.world.runForMs(10_000);
    send("a", "urgent", 300, () -> 3_000, task -> task.priority(1));
    assertForetold(0.8);
  }

  @Test
  void besideTwoLanesThatEndAtDifferentTimes() {
    send("b", "other", 300, () -> 2_900);
    send("c", "other", 100, () -> 3_100);
    send("a", JOB, 500, () -> 3_000);
    assertForetold(0.8);
  }

  @Test
  void slowedByALaneThatSoonEnds() {
    send("a", JOB, 96, () -> 20_000);
    stage.world.runForMs(25_000);
    send("c", "other", 150, () -> 2_000);
    assertForetold(0.5);
  }

  @Test
  void besideALaneThatIsKeptFed() {
    stage.submit(20, Stage.sleep("b", 2_000));
    Runnable feed = () -> stage.submit(4, Stage.sleep("b", 2_000));
    for (int second = 0; second < 10; second++) {
      stage.world.runForMs(1_000);
      stage.submit(8, Stage.sleep("b", 2_000));
    }
    send("a", JOB, 300, () -> 2_000);
    assertForetold(0.8, feed);
  }

  @Test
  void onTheOnePeerThatItFits() {
    send("b", "other", 100, () -> 3_000);
    send("a", JOB, 120, () -> 3_000, task -> task.needs(List.of("x")));
    assertForetold(0.6);
  }

  @Test
  void notAtAllBehindTasksOfUnknownLength() {
    send("a", JOB, 300, () -> 2_000);
    stage.world.runForMs(5_000);
    send("a", "other", 100, () -> 600_000);
    stage.world.runForMs(20_000);

    assertThat(stage.jobs(JOB).getFirst().expectedFinishAtMs()).isNull();
  }

  private void send(String lane, String job, int size, LongSupplier lengthMs) {
    send(lane, job, size, lengthMs, task -> task);
  }

  private void send(
      String lane,
      String job,
      int size,
      LongSupplier lengthMs,
      UnaryOperator<TaskRequest.Builder> more) {
    stage.submit(
        IntStream.range(0, size)
            .mapToObj(i -> TaskRequest.builder(lane).job(job).key(job + "/" + i))
            .map(task -> more.apply(task.sleepMs(lengthMs.getAsLong())).build())
            .toList());
  }

  private void assertForetold(double leastPartOfTheTime) {
    assertForetold(leastPartOfTheTime, () -> {});
  }

  private void assertForetold(double leastPartOfTheTime, Runnable eachSecond) {
    Map<Long, Long> guesses = new LinkedHashMap<>();
    int asked = 0;
    Job job;
    do {
      eachSecond.run();
      stage.world.runForMs(1_000);
      job = stage.jobs(JOB).getFirst();
      asked++;
      if (job.expectedFinishAtMs() != null) {
        guesses.put(stage.world.nowMicros() / 1000, job.expectedFinishAtMs());
      }
    } while (job.unfinished() > 0);
    long endMs = requireNonNull(job.finishedAtMs());
    long nowMs = stage.world.nowMicros() / 1000;

    guesses.forEach(
        (atMs, guess) ->
            assertThat(guess)
                .as("%d ms before the end", nowMs - atMs)
                .isCloseTo(endMs, within(3_000 + (nowMs - atMs) * 3 / 10)));
    assertThat((double) guesses.size() / asked).isGreaterThan(leastPartOfTheTime);
  }
}
