package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.model.JobRef;
import dev.allot.testkit.Machine;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All four replicas of one of a lane's shards are cut off from the larger side. */
class LostShardStoriesTest {
  private static final int SLOTS = 4;
  private static final int PEERS = 16;

  private final Stage stage = new Stage(4, Map.of("a", Stage.lane(1)), Stage.peers(PEERS, SLOTS));

  @Test
  void tasksWithoutKeysGoToTheLanesOtherShardsAndFillThePool() {
    cutOffOneShard();

    stage.submit(Collections.nCopies(600, Stage.sleep("a", 2000)));
    stage.world.runForMs(10_000);

    assertThat(stage.slotsUsed(5000, "a")).isGreaterThan(0.95 * (PEERS - 4) * SLOTS);
  }

  @Test
  void itsKeysAreRefusedAtOnceAndTakenAfterTheHealing() {
    int lost = cutOffOneShard();
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
    List<TaskRequest> tasks =
        IntStream.range(0, 40).mapToObj(i -> TaskRequest.sleep("a", "key" + i, 10)).toList();

    long sentAtMs = stage.world.nowMs();
    List<Submission> answers = stage.call((api, reply) -> api.submit(tasks, reply));

    assertThat(stage.world.nowMs() - sentAtMs).isLessThan(50);
    List<TaskRequest> refused =
        IntStream.range(0, tasks.size())
            .filter(i -> answers.get(i).status() == Submission.Status.REFUSED)
            .mapToObj(tasks::get)
            .toList();
    assertThat(refused)
        .isNotEmpty()
        .isEqualTo(tasks.stream().filter(task -> lane.shardOf(task.key()) == lost).toList());

    stage.world.network().heal();
    stage.world.runForMs(10_000);
    stage.submit(refused);
  }

  @Test
  void anExpiredJobStaysOutOfTheNextUseOfItsNameThoughItsShardIsAway() {
    Lanes brief = new Lanes(Map.of("a", Stage.lane(1)), "10s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    TaskRequest.Builder weekly = TaskRequest.builder("a").job("weekly");
    stage.submit(List.of(weekly.key(keyOn(shardToCutOff())).sleepMs(2_000L).build()));
    stage.submit(1, TaskRequest.builder("a").after(List.of("weekly")).sleepMs(1L).build());
    stage.world.runForMs(60_000);
    int other = (cutOffOneShard() + 2) % 4;

    List<TaskRequest> again = List.of(weekly.key(keyOn(other)).sleepMs(600_000L).build());
    stage.<List<Submission>>call((api, reply) -> api.submit(again, reply));
    stage.world.network().heal();
    stage.world.runForMs(30_000);

    assertThat(stage.jobs("weekly")).noneMatch(job -> job.succeeded() > 0 && job.unfinished() > 0);
  }

  @Test
  void anExpiredFailureOnAShardThatWasAwayFailsNeitherTheNextUseNorItsFollower() {
    Lanes brief = new Lanes(Map.of("a", Stage.lane(1)), "60s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    TaskRequest.Builder weekly = TaskRequest.builder("a").job("weekly");
    TaskRequest follower = TaskRequest.builder("a").after(List.of("weekly")).sleepMs(1L).build();
    int away = shardToCutOff();
    stage.submit(List.of(weekly.key(keyOn(away)).sleepMs(9_000L).timeLimitMs(2_000L).build()));
    stage.submit(1, follower);
    stage.world.runForMs(120_000);
    cutOffOneShard();
    weekly.timeLimitMs(null).sleepMs(40_000L);
    stage.submit(List.of(weekly.key(keyOn((away + 2) % 4)).build()));
    stage.world.network().heal();
    stage.world.runForMs(15_000);

    String next = stage.submit(1, follower).getFirst();

    stage.world.runForMs(50_000);

    assertThat(stage.jobs("weekly"))
        .map(Job::state, Job::succeeded)
        .containsExactly(tuple(Job.State.SUCCEEDED, 1L));
    assertThat(stage.task(next).state()).isEqualTo(Task.State.SUCCEEDED);
  }

  @Test
  void aFailureThatHadNotExpiredWhenItsShardWentAwayStaysInItsJob() {
    Lanes brief = new Lanes(Map.of("a", Stage.lane(1)), "60s", null);
    stage.<Lanes>call((api, reply) -> api.setLanes(brief, true, reply));
    TaskRequest.Builder weekly = TaskRequest.builder("a").job("weekly");
    int away = shardToCutOff();
    stage.submit(List.of(weekly.key(keyOn(away)).sleepMs(9_000L).timeLimitMs(2_000L).build()));
    stage.world.runForMs(5_000);
    cutOffOneShard();
    TaskRequest more =
        weekly.timeLimitMs(null).sleepMs(600_000L).key(keyOn((away + 2) % 4)).build();
    // This peer does not remember the job, so it looks for it.
    stage.pool.host(0).machine().crash();
    stage.pool.start(stage.pool.host(0));
    stage.world.runForMs(15_000);
    stage.submit(List.of(more));
    stage.world.network().heal();
    stage.world.runForMs(15_000);
    assertThat(stage.jobs("weekly")).map(Job::failed).containsExactly(1L);

    stage.world.runForMs(120_000);

    assertThat(stage.jobs("weekly")).map(Job::failed, Job::running).containsExactly(tuple(1L, 1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerThatIsSentWhileAFailureIsOutOfReachRunsOnlyAfterARerun(boolean rerun) {
    int away = shardToCutOff();
    int other = (away + 2) % 4;
    String cc = nameAt(other, "cc");
    String ld = nameAt(other, "ld");
    TaskRequest.Builder task = TaskRequest.builder("a").job(cc).sleepMs(20_000L);
    String failed = stage.submit(List.of(task.key(keyOn(away)).build())).getFirst();
    stage.<Task>call((api, reply) -> api.cancel(failed, reply));
    stage.submit(List.of(task.key(keyOn(other)).sleepMs(1L).build()));
    stage.world.runForMs(1_000);
    if (rerun) {
      stage.rerun("a", cc);
    }
    cutOffOneShard();

    stage.submit(List.of(task.job(ld).key(null).after(List.of(cc)).build()));
    stage.world.network().heal();
    stage.world.runForMs(60_000);

    assertThat(stage.jobs(ld))
        .map(Job::succeeded, Job::cancelled)
        .containsExactly(rerun ? tuple(1L, 0L) : tuple(0L, 1L));
  }

  @Test
  void aJobWhoseRecordIsThereTakesNoTaskUntilTheHealing() {
    int away = cutOffOneShard();
    List<TaskRequest> tasks =
        List.of(
            Stage.inJob("a", nameAt(away, "cc")), Stage.inJob("a", nameAt((away + 2) % 4, "ld")));

    assertThat(stage.send(tasks))
        .map(Submission::status)
        .containsExactly(Submission.Status.REFUSED, Submission.Status.ACCEPTED);

    stage.world.network().heal();
    stage.world.runForMs(10_000);
    stage.submit(tasks.subList(0, 1));
  }

  /** That of a job whose record this shard has. */
  private String nameAt(int shard, String stem) {
    LaneTree lanes = stage.view().poolConfig().lanes();
    return IntStream.range(0, 1_000)
        .mapToObj(i -> stem + i)
        .filter(name -> JobRef.named(requireNonNull(lanes.leaf("a")), name).homeIn(lanes) == shard)
        .findFirst()
        .orElseThrow();
  }

  private String keyOn(int shard) {
    Lane lane = requireNonNull(stage.view().poolConfig().lanes().leaf("a"));
    return IntStream.range(0, 1_000)
        .mapToObj(i -> "key" + i)
        .filter(key -> lane.shardOf(key) == shard)
        .findFirst()
        .orElseThrow();
  }

  private int shardToCutOff() {
    PeerId gateway = requireNonNull(stage.pool.host(0).peer()).id();
    return stage.view().shards().set(0).seated(gateway) ? 1 : 0;
  }

  private int cutOffOneShard() {
    int shard = shardToCutOff();
    List<Machine> replicas =
        stage.view().shards().set(shard).seats().stream()
            .map(seat -> stage.world.machineAt(seat.address()))
            .toList();
    stage.world.network().split(replicas);
    stage.world.runForMs(5000);
    return shard;
  }
}
