package dev.allot.client;

import static dev.allot.api.Submission.Status.ACCEPTED;
import static dev.allot.api.Submission.Status.DUPLICATE;
import static dev.allot.api.Submission.Status.REFUSED;
import static dev.allot.api.Submission.Status.UNKNOWN;
import static dev.allot.client.ScriptedPeer.HANG_UP;
import static dev.allot.client.ScriptedPeer.all;
import static dev.allot.client.ScriptedPeer.each;
import static dev.allot.client.ScriptedPeer.error;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AllotClientTest {
  private static final TaskRequest UNKEYED = TaskRequest.sleep("batch", null, 1);

  @Test
  void resendsALostOutcomeWithTheSameKey() throws IOException {
    try (var peer = new ScriptedPeer(HANG_UP, all(UNKNOWN), all(DUPLICATE))) {
      Submission outcome = patient(peer).submit(UNKEYED);

      assertThat(outcome.status()).isEqualTo(DUPLICATE);
      assertThat(peer.keys()).hasSize(3).containsOnly(List.of(outcome.key()));
    }
  }

  @Test
  void aProxysOwn404IsNoAnswerOfThePool() throws IOException {
    ScriptedPeer.Step noRoute = _ -> new ScriptedPeer.Answer(404, Map.of("message", "no route"));
    try (var peer = new ScriptedPeer(noRoute)) {
      assertThatThrownBy(() -> patient(peer).submit(UNKEYED))
          .isInstanceOfSatisfying(
              ApiException.class,
              e -> assertThat(e.error().code()).isEqualTo(ApiError.Code.UNAVAILABLE));
    }
  }

  @Test
  void itDoesNotEndACallThatMayHaveStoredTasks() throws IOException {
    ScriptedPeer.Step noRoute = _ -> new ScriptedPeer.Answer(404, Map.of("message", "no route"));
    TaskRequest large = UNKEYED.toBuilder().stdin("x".repeat(1 << 20)).build();
    try (var peer =
        new ScriptedPeer(ScriptedPeer.HANG_UP, noRoute, all(ACCEPTED), noRoute, all(ACCEPTED))) {
      assertThat(patient(peer).submit(List.of(large, large)))
          .map(Submission::status)
          .containsExactly(ACCEPTED, ACCEPTED);
    }
  }

  @Test
  void theNewKeyOfAJobsTaskNamesTheFirstThoughNothingWasStored() throws IOException {
    TaskRequest task = UNKEYED.toBuilder().job("j").build();
    try (var peer = new ScriptedPeer(all(REFUSED), all(REFUSED), all(ACCEPTED))) {
      List<Submission> outcomes = patient(peer).submit(List.of(task, task.withKey("k")));

      assertThat(outcomes.getFirst().key())
          .matches(peer.keys().getFirst().getFirst() + "-again-.{8}");
    }
  }

  @Test
  void anItemOfALimitedJobKeepsItsKeyAndSoItsPlace() throws IOException {
    TaskRequest item = UNKEYED.toBuilder().job("j").maxRunning(1).position(1L).build();
    try (var peer = new ScriptedPeer(all(REFUSED), all(ACCEPTED))) {
      assertThat(patient(peer).submit(item).key()).isEqualTo(peer.keys().getFirst().getFirst());
    }
  }

  @Test
  void aTaskThatFollowsAConflictIsNotResent() throws IOException {
    var refusal = new Submission(null, "k", REFUSED, new ApiError(ApiError.Code.CONFLICT, "taken"));
    try (var peer =
        new ScriptedPeer(
            _ -> new ScriptedPeer.Answer(409, Map.of("tasks", List.of(refusal))), all(ACCEPTED))) {
      assertThat(patient(peer).submit(UNKEYED.withKey("k"))).isEqualTo(refusal);
    }
  }

  @Test
  void norIsItAfterALostReply() throws IOException {
    var refusal = new Submission(null, "k", REFUSED, new ApiError(ApiError.Code.CONFLICT, "taken"));
    ScriptedPeer.Step refuse = _ -> new ScriptedPeer.Answer(409, Map.of("tasks", List.of(refusal)));
    try (var peer = new ScriptedPeer(ScriptedPeer.HANG_UP, refuse, all(ACCEPTED))) {
      assertThat(patient(peer).submit(UNKEYED.withKey("k"))).isEqualTo(refusal);
    }
  }

  @Test
  void aJobsKeysAreListedThoughAShardIsBrieflyAway() throws IOException {
    try (var peer = new ScriptedPeer(all(ACCEPTED))) {
      peer.earlierKeys = List.of("k");
      peer.listingsWithAGap.set(2);

      assertThat(patient(peer).allTasks(TaskQuery.ALL.ofJob("j")))
          .map(Task::key)
          .containsExactly("k");
    }
  }

  @Test
  void aBareAddressIsPlainOnlyIfItSpellsOutLoopback() throws IOException {
    String own = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();

    assertThat(ClientConfig.parseUrls("localhost:1,127.0.1.1:1,[::1]:1,10.0.0.1:1," + own + ":1"))
        .map(URI::getScheme)
        .containsExactly(
            "http", "http", "http", "https", own.equals("localhost") ? "http" : "https");
  }

  @Test
  void aTaskThatFollowsAConflictOfAnEarlierRequestIsNotSent() throws IOException {
    TaskRequest large = TaskRequest.builder("a").stdin("x".repeat(1 << 20)).job("cc").build();
    TaskRequest link = UNKEYED.toBuilder().job("ld").after(List.of("cc")).build();
    TaskRequest test = UNKEYED.toBuilder().after(List.of("ld")).build();
    var conflict =
        new Submission(
            "1", "k", Submission.Status.CONFLICT, new ApiError(ApiError.Code.CONFLICT, "taken"));
    try (var peer =
        new ScriptedPeer(
            _ -> new ScriptedPeer.Answer(409, Map.of("tasks", List.of(conflict))), all(ACCEPTED))) {
      assertThat(patient(peer).submit(List.of(large, test, link, UNKEYED)))
          .map(Submission::status)
          .containsExactly(Submission.Status.CONFLICT, REFUSED, REFUSED, ACCEPTED);
    }
  }

  @Test
  void resendsOnlyTheUnsettledTasksAndKeepsTheOrder() throws IOException {
    try (var peer =
        new ScriptedPeer(
            each(task -> task.key().equals("1") ? REFUSED : ACCEPTED), all(ACCEPTED))) {
      List<Submission> outcomes = patient(peer).submit(numbered(3));

      assertThat(outcomes).extracting(Submission::id).containsExactly("id-0", "id-1", "id-2");
      assertThat(peer.keys()).containsExactly(List.of("0", "1", "2"), List.of("1"));
    }
  }

  @Test
  void replacesItsOwnKeyOnlyWhileNothingCanHaveStoredIt() throws IOException {
    try (var peer = new ScriptedPeer(all(REFUSED), all(UNKNOWN), all(REFUSED), all(DUPLICATE))) {
      Submission outcome = patient(peer).submit(UNKEYED);

      assertThat(peer.keys().getFirst()).doesNotContain(outcome.key());
      assertThat(peer.keys().subList(1, 4)).containsOnly(List.of(outcome.key()));
    }
  }

  @Test
  void aRefusalAfterALostOutcomeStaysUnknown() throws IOException {
    try (var peer = new ScriptedPeer(HANG_UP, all(REFUSED))) {
      assertThat(impatient(peer).submit(UNKEYED).status()).isEqualTo(UNKNOWN);
    }
  }

  @Test
  void stopsSendingOncePatienceEnds() throws IOException {
    try (var peer = new ScriptedPeer(all(REFUSED))) {
      List<Submission> outcomes = impatient(peer).submit(numbered(10_001));

      assertThat(outcomes).hasSize(10_001).extracting(Submission::status).containsOnly(REFUSED);
      assertThat(peer.keys()).noneMatch(keys -> keys.contains("10000"));
    }
  }

  @Test
  void movesOnFromPeersThatAreDownOrCannotServe() throws IOException {
    try (var stuck = new ScriptedPeer(error(ApiError.Code.UNAVAILABLE, "not ready"));
        var healthy = new ScriptedPeer(all(ACCEPTED))) {
      var down = new ScriptedPeer(HANG_UP);
      down.close();
      // A client starts at a random peer.
      for (int i = 0; i < 10; i++) {
        assertThat(patient(down, stuck, healthy).submit(UNKEYED).status()).isEqualTo(ACCEPTED);
      }
    }
  }

  @Test
  void cutsLargeTasksIntoSmallRequests() throws IOException {
    try (var peer = new ScriptedPeer(all(ACCEPTED))) {
      var large = TaskRequest.command("batch", null, List.of("x".repeat(400_000)));

      assertThat(patient(peer).submit(Collections.nCopies(5, large))).hasSize(5);
      assertThat(peer.requests).extracting(List::size).containsExactly(2, 2, 1);
    }
  }

  @Test
  void anInvalidTaskIsNamedByItsPlaceInTheCallersListAndNotResent() throws IOException {
    try (var peer =
        new ScriptedPeer(all(ACCEPTED), error(ApiError.Code.INVALID, "tasks[2].lane: unknown"))) {
      assertThatThrownBy(() -> patient(peer).submit(numbered(10_005)))
          .isInstanceOf(ApiException.class)
          .hasMessage("tasks[10002].lane: unknown");
      assertThat(peer.requests).hasSize(2);
    }
  }

  @Test
  void aWrongTokenFailsAtOnce() throws IOException {
    try (var peer = new ScriptedPeer(error(ApiError.Code.UNAUTHORIZED, "the token is wrong"))) {
      assertThatThrownBy(() -> patient(peer).submit(UNKEYED))
          .isInstanceOfSatisfying(
              ApiException.class,
              e -> assertThat(e.error().code()).isEqualTo(ApiError.Code.UNAUTHORIZED));
      assertThat(peer.requests).hasSize(1);
    }
  }

  @Test
  void aProxysLimitOnSizeFailsAtOnceAndIsNamed() throws IOException {
    try (var peer = new ScriptedPeer(_ -> new ScriptedPeer.Answer(413, "<html>"))) {
      assertThatThrownBy(() -> patient(peer).submit(UNKEYED))
          .isInstanceOf(ApiException.class)
          .hasMessageContainingAll("a proxy", "413", "16 MiB");
      assertThat(peer.requests).hasSize(1);
    }
  }

  private static List<TaskRequest> numbered(int count) {
    return IntStream.range(0, count).mapToObj(i -> UNKEYED.withKey(Integer.toString(i))).toList();
  }

  private static AllotClient patient(ScriptedPeer... peers) {
    return new AllotClient(
        new ClientConfig(Stream.of(peers).map(ScriptedPeer::url).toList(), "token"));
  }

  private static AllotClient impatient(ScriptedPeer peer) {
    return new AllotClient(
        new ClientConfig(List.of(peer.url()), "token", null, Duration.ofSeconds(1)));
  }
}
