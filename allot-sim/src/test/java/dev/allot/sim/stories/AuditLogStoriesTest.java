package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.assertFails;
import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.AuditPage;
import dev.allot.api.AuditQuery;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Peers;
import dev.allot.api.Reply;
import dev.allot.api.Revocation;
import dev.allot.api.StopRequest;
import dev.allot.api.Stops;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.gateway.PoolApi;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AuditLogStoriesTest {
  private static final TaskRequest STUCK = sleep("a", 10, 0, 1, "gpu");

  private final Stage stage = new Stage(8, Map.of("a", lane(1), "b", lane(1)), peers(6, 4));

  @Test
  void aNewFileQuotaIsEntered() {
    stage.forceLanes(Map.of("a", lane(1).withFileQuota("5G"), "b", lane(1)));

    assertThat(read(null, AuditQuery.ALL))
        .containsExactly("(admin) lane.change a file_quota unset to 5G");
  }

  @Test
  void eachCallIsEnteredOnceWithItsCaller() {
    stage.addToken(new Token("ann", "a", null));
    stage.forceLanes(Map.of("a", lane(2.5), "c", lane(1)));
    List<String> ids = stage.submit(40, STUCK.toBuilder().job("train").build());
    stage.<Task>as("ann", (api, reply) -> api.cancel(ids.getFirst(), reply));
    stage.<Task>as("ann", (api, reply) -> api.cancel(ids.getFirst(), reply));
    stage.<List<Job>>as(
        "ann", (api, reply) -> api.changeJob(new JobChange("a", "train", true, 3), null, reply));
    stage.<List<Job>>call(
        (api, reply) -> api.changeJob(new JobChange("a", "train", false, null), null, reply));
    stage.<List<Job>>as("ann", (api, reply) -> api.cancelJob("a", "train", reply));
    stage.<List<Job>>as("ann", (api, reply) -> api.cancelJob("a", "mistyped", reply));
    stage.rerun("a", "train");
    String host = stage.pool.host(3).name();
    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(host, true, reply));
    stage.<List<Peers.Peer>>call((api, reply) -> api.cordon(host, false, reply));
    stage.<Revocation>call((api, reply) -> api.revokeToken("ann", reply));
    stage.world.machines().forEach(Machine::crash);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);

    assertThat(read(null, AuditQuery.ALL))
        .containsExactly(
            "(admin) token.create a ann",
            "(admin) lane.change a weight 1 to 2.5",
            "(admin) lane.remove b",
            "(admin) lane.add c weight 1",
            "ann task.cancel a " + ids.getFirst() + " of job train",
            "ann job.hold a train",
            "ann job.priority a train to 3",
            "(admin) job.release a train",
            "ann job.cancel a train",
            "(admin) job.rerun a train as train.rerun-1",
            "(admin) peer.cordon " + host,
            "(admin) peer.uncordon " + host,
            "(admin) token.revoke a ann");
    assertThat(read(null, new AuditQuery("a", "ann", "job", "train"))).hasSize(3);
    assertFails(() -> read(null, new AuditQuery(null, null, "jo", null)), ApiError.Code.INVALID);
  }

  @Test
  void aTeamSeesNothingOfOtherLanesNorOfAnEarlierOneWithItsName() {
    stage.addToken(new Token("old", "a", null));
    cancel(stage.submit(1, STUCK).getFirst());
    stage.forceLanes(Map.of("b", lane(1)));
    stage.forceLanes(Map.of("a", lane(3), "b", lane(2)));
    stage.addToken(new Token("ann", "a", null));
    stage.addToken(new Token("bob", "b", null));
    stage.<List<Peers.Peer>>call(
        (api, reply) -> api.cordon(stage.pool.host(3).name(), true, reply));

    assertThat(read("ann", AuditQuery.ALL))
        .containsExactly("(admin) lane.add a weight 3", "(admin) token.create a ann");
    assertFails(() -> read("ann", AuditQuery.ALL.inLane("b")), ApiError.Code.FORBIDDEN);
    assertThat(read(null, AuditQuery.ALL.inLane("a")))
        .hasSize(6)
        .contains("(admin) token.revoke a old");
  }

  @Test
  void theConfigHandsItsRecordsToAShardThroughCrashesOfItsOwner() {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 120; i++) {
      Token token = new Token("t" + i, "a", null);
      SimulatedBackup.<Token>insist(
          stage, (api, reply) -> api.addToken(token, token.name(), reply));
      expected.add("(admin) token.create a t" + i);
      if (i % 25 == 24) {
        SimulatedHost owner = stage.replicas(0).getFirst();
        owner.machine().crash();
        stage.pool.start(owner);
        stage.world.runForMs(20_000);
      }
    }
    stage.world.runForMs(5_000);

    assertThat(stage.view().poolConfig().audit()).hasSizeLessThan(32);
    assertThat(read(null, AuditQuery.ALL)).isEqualTo(expected);
  }

  @Test
  void aCancelAndItsRecordSurviveACrashTogetherOrNotAtAll() {
    List<String> ids = stage.submit(200, STUCK);
    for (int i = 0; i < ids.size(); i++) {
      String id = ids.get(i);
      stage.world.afterMicros(
          50L * i,
          () ->
              stage
                  .pool
                  .host(0)
                  .<Task>call((api, reply) -> api.cancel(id, reply), Reply.of(_ -> {}, _ -> {})));
    }
    stage.world.runForMs(5);
    stage.world.machines().forEach(Machine::crash);
    stage.world.runForMs(100);
    stage.pool.hosts().forEach(stage.pool::start);
    stage.world.runForMs(30_000);

    List<String> cancelled =
        ids.stream()
            .filter(id -> stage.task(id).state() == Task.State.CANCELLED)
            .map(id -> "(admin) task.cancel a " + id)
            .toList();
    assertThat(cancelled).hasSizeBetween(1, ids.size() - 1);
    assertThat(read(null, AuditQuery.ALL)).isEqualTo(cancelled);
  }

  @Test
  void aFloodOfCancelsPushesOutOnlyItsOwnOldest() {
    Stage small = new Stage(1, Map.of("a", lane(1)), peers(3, 4));
    small.submit(1, STUCK.toBuilder().job("train").build());
    PipelineStage.cancel(small, "train");
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 21; i++) {
      List<String> some = small.submit(500, STUCK);
      some.forEach(
          id ->
              small
                  .pool
                  .host(0)
                  .<Task>call((api, reply) -> api.cancel(id, reply), Reply.of(_ -> {}, _ -> {})));
      small.world.runForMs(100);
      ids.addAll(some);
    }

    assertThat(read(small, null, AuditQuery.ALL))
        .isEqualTo(
            Stream.concat(
                    Stream.of("(admin) job.cancel a train"),
                    ids.stream().skip(500).map(id -> "(admin) task.cancel a " + id))
                .toList());
    small.age(Duration.ofDays(367));
    assertThat(read(small, null, AuditQuery.ALL)).isEmpty();
  }

  @Test
  void recoveriesAndForgottenDisksAreEntered() {
    List<SimulatedHost> lost = List.copyOf(stage.pool.hosts().subList(3, 6));
    String disk =
        Member.diskName(
            requireNonNull(stage.view().member(requireNonNull(lost.getFirst().peer()).id()))
                .disk());
    lost.forEach(stage.pool::retire);
    stage.world.runForMs(20_000);
    stage.<String>call((api, reply) -> api.forceRecovery(null, true, reply));
    stage.world.runForMs(60_000);
    stage.<Boolean>call((api, reply) -> api.forget(disk, reply));
    List<Integer> waiting =
        IntStream.range(0, 8)
            .filter(shard -> stage.view().shards().set(shard).waiting() != null)
            .boxed()
            .toList();
    waiting.forEach(
        shard -> stage.<String>call((api, reply) -> api.forceRecovery(shard, true, reply)));
    stage.world.runForMs(10_000);

    List<String> log = read(null, AuditQuery.ALL);
    assertThat(log.getFirst()).startsWith("(admin) pool.recover from epoch");
    assertThat(log.get(1)).startsWith("(admin) pool.pause The pool was recovered by force.");
    assertThat(log.get(2)).isEqualTo("(admin) disk.forget " + disk);
    assertThat(log.subList(3, log.size()))
        .isNotEmpty()
        .isEqualTo(waiting.stream().map(shard -> "(admin) shard.recover " + shard).toList());
  }

  @Test
  void aStopThatIsAskedForOrCalledOffIsEnteredOnlyIfItChangesAnything() {
    String host = stage.pool.host(3).name();
    var request = new StopRequest(List.of(host), false, null, null, null);
    for (StopRequest.Action action :
        List.of(StopRequest.Action.RESTART, StopRequest.Action.CANCEL)) {
      stage.<Stops>call((api, reply) -> api.planStops(action, request, reply));
      stage.<Stops>call((api, reply) -> api.planStops(action, request, reply));
    }

    assertThat(read(null, AuditQuery.ALL))
        .containsExactly("(admin) peer.restart " + host, "(admin) stop.cancel " + host);
  }

  private void cancel(String id) {
    stage.<Task>call((api, reply) -> api.cancel(id, reply));
  }

  private List<String> read(@Nullable String token, AuditQuery query) {
    return read(stage, token, query);
  }

  private static List<String> read(Stage stage, @Nullable String token, AuditQuery query) {
    var filter = new AuditFilter(query, 0, Long.MAX_VALUE, false);
    List<AuditPage> pages = new ArrayList<>();
    do {
      String after = pages.isEmpty() ? null : pages.getLast().next();
      BiConsumer<PoolApi, Reply<AuditPage>> call = (api, reply) -> api.audit(filter, after, reply);
      pages.add(token == null ? stage.call(call) : stage.as(token, call));
      assertThat(pages.getLast().unreachableShards()).isEmpty();
    } while (pages.getLast().next() != null);
    return pages.stream()
        .flatMap(page -> page.entries().stream())
        .map(
            entry ->
                Stream.of(
                        entry.by(),
                        entry.action(),
                        entry.lane(),
                        entry.subject(),
                        entry.action().startsWith("peer") ? null : entry.detail())
                    .filter(Objects::nonNull)
                    .collect(Collectors.joining(" ")))
        .toList();
  }
}
