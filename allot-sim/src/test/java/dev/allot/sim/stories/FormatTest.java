package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.Explanation;
import dev.allot.api.FirstSender;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.env.Release;
import dev.allot.gateway.PoolApi;
import dev.allot.gateway.submit.Caller;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every release must read the disks of every earlier format. */
class FormatTest {
  static IntStream versions() {
    return IntStream.rangeClosed(1, Release.OWN.highestLevel());
  }

  @Test
  void thePresentSampleHoldsEveryKindOfRow() throws Exception {
    FormatSample sample = FormatSample.of(Release.OWN.highestLevel());

    assertThat(new StoredFields(sample.disks().getFirst()).typesLacking()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("versions")
  void everyStoredValueKeepsItsMeaning(int version) throws Exception {
    FormatSample sample = FormatSample.of(version);
    StoredFields fields = new StoredFields(sample.disks().getFirst());

    assertThat(sample.fields())
        .isNotEmpty()
        .allSatisfy(
            (path, value) -> assertThat(fields.all().get(renamed(path))).as(path).isEqualTo(value));
  }

  /** A sample names each component as its release did. Only their places are stored. */
  private static String renamed(String path) {
    return path.replace(".charter.", ".poolConfig.").replace(".pinned", ".neverSlowed");
  }

  @Test
  void aResultThatHasOnlyItsTokensNameIsRerunAsThatToken() throws Exception {
    Stage stage = new Stage(FormatSample.PEERS, FormatSample.of(3).disks());
    TaskRequest again =
        TaskRequest.sleep("held", "again", 10).toBuilder()
            .firstSender(new FirstSender("ci", null, null))
            .build();

    String id = stage.submit(List.of(again), Caller.ADMIN).getFirst();
    assertThat(stage.task(id).submitter()).isEqualTo("ci");
  }

  @Test
  void aResultThatNamesNoLaneIsNotRerunInANewLaneOfItsName() throws Exception {
    Stage stage = new Stage(FormatSample.PEERS, FormatSample.of(3).disks());
    Lanes lanes = FormatSample.lanes(1);
    stage.forceLanes(Maps.filterKeys(lanes.lanes(), "held"::equals));
    stage.forceLanes(lanes.lanes());
    String former = stage.jobs("job").getFirst().lane();

    assertThat(former).isNotEqualTo("team/a");
    Stage.assertFails(() -> stage.rerun(former, "job"), ApiError.Code.FORBIDDEN);
  }

  @Test
  void aJobStillLacksTheTasksThatWereRefused() throws Exception {
    Stage stage = new Stage(FormatSample.PEERS, FormatSample.of(4).disks());

    assertThat(stage.jobs("gap")).map(Job::missing).containsExactly(139L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void anOldFollowerStillGoesByItsJob(int version) throws Exception {
    Stage stage = new Stage(FormatSample.PEERS, FormatSample.of(version).disks());
    Task link =
        stage
            .<TaskPage>call(
                (api, reply) -> api.tasks(TaskQuery.ALL.inLane("held"), null, 100, reply))
            .tasks()
            .stream()
            .filter(task -> task.cause() == Explanation.Cause.AFTER_JOB)
            .findAny()
            .orElseThrow();

    stage.<List<Job>>call((api, reply) -> api.cancelJob("held", "first", reply));
    stage.world.runForMs(1_000);

    assertThat(Stage.resultOf(stage.task(link.id())).reason())
        .contains("job first in lane held, a task of which did not succeed");
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aPoolCarriesOnFromItsOldDisks(int version) throws Exception {
    FormatSample sample = FormatSample.of(version);
    Stage stage = new Stage(FormatSample.PEERS, sample.disks());

    assertThat(stage.view().level()).isEqualTo(Math.max(version, Release.OWN.lowestLevel()));
    assertThat(sample.finished()).hasSize(5).allMatch(task -> task.equals(stage.task(task.id())));
    ResultPage feed = stage.call((api, reply) -> api.results(null, null, 0, reply));
    assertThat(feed.tasks()).containsAll(sample.finished());
    assertThat(sample.unfinished())
        .map(id -> stage.task(id).state())
        .containsExactly(Task.State.LOST, Task.State.SUCCEEDED, Task.State.WAITING);
    assertThat(stage.call(PoolApi::ledger).spentMs()).isEqualTo(sample.spentMs() + 20_000);
    assertThat(stage.jobs("job")).map(Job::failed).containsExactly(1L);
    long chargedMs =
        sample.finished().stream()
            .filter(task -> "job".equals(task.job()))
            .mapToLong(task -> requireNonNull(task.result()).chargedMs())
            .sum();
    assertThat(stage.jobs("job").getFirst().chargedMs())
        .as("a job's charge, which formats before 3 do not sum")
        .isEqualTo(version < 3 ? null : Long.valueOf(chargedMs));

    assertThat(stage.rerun("team/a", "job").tasks()).isEqualTo(1);
    stage.world.runForMs(10_000);
    assertThat(stage.jobs("job")).map(Job::rerun).containsExactly("job.rerun-1");
    assertThat(stage.jobs("job.rerun-1")).map(Job::failed).containsExactly(1L);
    assertThat(stage.jobs(null)).allMatch(job -> job.id() > 0);

    List<TaskRequest> again = List.of(FormatSample.FULL, FormatSample.ONCE);
    assertThat(stage.<List<Submission>>call((api, reply) -> api.submit(again, reply)))
        .map(Submission::status)
        .containsOnly(Submission.Status.DUPLICATE);

    assertThat(stage.call(PoolApi::lanes).lanes())
        .extractingByKey("held")
        .extracting(Lanes.Node::weight)
        .isEqualTo(4.0);
    assertThat(stage.view().poolConfig().token(FormatSample.TOKEN_HASH)).isNotNull();
  }
}
