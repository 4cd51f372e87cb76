package dev.allot.client;

import static dev.allot.api.Submission.Status.ACCEPTED;
import static dev.allot.api.Submission.Status.REFUSED;
import static dev.allot.client.ScriptedPeer.all;
import static dev.allot.client.ScriptedPeer.each;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiError;
import dev.allot.api.JobInput;
import dev.allot.api.OpenPart;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the client tells the pool of a job that takes several requests. */
class JobPartsTest {
  private static final TaskRequest STEP = TaskRequest.builder("a").sleepMs(1L).job("j").build();

  /** Each fills a request. */
  private static final TaskRequest LARGE = STEP.toBuilder().stdin("x".repeat(1 << 20)).build();

  @Test
  void aJobIsOpenInAllItsLanesUntilItsLastRequest() throws IOException {
    try (var peer = new ScriptedPeer(all(ACCEPTED))) {
      TaskRequest alone = LARGE.toBuilder().job("fits").build();
      client(peer).submit(List.of(LARGE, alone, LARGE, LARGE.toBuilder().lane("b").build()));

      assertThat(peer.parts)
          .map(parts -> parts.stream().map(p -> p.lane() + p.remaining() + p.last()).toList())
          .containsExactly(
              List.of("a1false", "b1false"),
              List.of(),
              List.of("a0false", "b1false"),
              List.of("a0true", "b0true"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStaysOpenUntilTheClientHasSentAllTheRest(boolean keyed) throws IOException {
    List<TaskRequest> tasks =
        Stream.of("a", "b", "c", "d").map(key -> keyed ? LARGE.withKey(key) : LARGE).toList();
    var room = new AtomicInteger(1);
    try (var peer = new ScriptedPeer(each(_ -> room.getAndDecrement() > 0 ? ACCEPTED : REFUSED))) {
      AllotClient client = client(peer);
      List<Submission> outcomes = client.submit(tasks);
      room.set(100);
      client.submit(List.of(STEP, STEP, STEP));
      client.submit(List.of(tasks.get(3), tasks.get(2).withKey(outcomes.get(2).key())));
      assertThat(peer.parts.stream().flatMap(List::stream)).noneMatch(OpenPart::last);

      client.submit(tasks.get(1));
      String name = peer.parts.getFirst().getFirst().part();
      assertThat(peer.parts.getLast()).containsExactly(new OpenPart("a", "j", name, 0L, true));
    }
  }

  @Test
  void aLaterCallNamesEachKeyThatItsJobStillLacksOnce() throws IOException {
    var room = new AtomicInteger(1);
    try (var peer = new ScriptedPeer(each(_ -> room.getAndDecrement() > 0 ? ACCEPTED : REFUSED))) {
      AllotClient client = client(peer);
      List<Submission> outcomes = client.submit(List.of(STEP, STEP, STEP));
      List<String> first = peer.keys().getFirst();
      room.set(100);
      List<Submission> later =
          client.submit(List.of(STEP, STEP.withKey(outcomes.get(1).key()), STEP));

      assertThat(later.get(0).key()).startsWith(first.get(2) + "-again-");
      assertThat(later.get(1).key()).startsWith(first.get(1));
      assertThat(later.get(2).key()).doesNotContain("-again-");
    }
  }

  @Test
  void anOpenPartStaysOutOfARequestForItsNameInAnotherLane() throws IOException {
    var room = new AtomicInteger(1);
    try (var peer = new ScriptedPeer(each(_ -> room.getAndDecrement() > 0 ? ACCEPTED : REFUSED))) {
      AllotClient client = client(peer);
      client.submit(List.of(LARGE, LARGE));
      room.set(100);
      client.submit(STEP.toBuilder().lane("b").build());

      assertThat(peer.parts.getLast()).isEmpty();
    }
  }

  @Test
  void severalThreadsMaySendTheRestWhateverTheirKeysBeginWith() throws IOException {
    List<TaskRequest> tasks =
        Stream.of(0, 1, 2, 3, 4).map(item -> LARGE.withKey("auto-tune:" + item)).toList();
    var room = new AtomicInteger(1);
    try (var peer = new ScriptedPeer(each(_ -> room.getAndDecrement() > 0 ? ACCEPTED : REFUSED))) {
      AllotClient client = client(peer);
      client.submit(tasks);
      room.set(100);
      try (var threads = Executors.newCachedThreadPool()) {
        tasks.stream().skip(1).forEach(task -> threads.execute(() -> client.submit(task)));
      }

      assertThat(peer.parts.getFirst().getFirst().part()).contains("/");
      assertThat(peer.parts.getLast()).anyMatch(OpenPart::last);
    }
  }

  @Test
  void aRequestTellsWhichKeysAreStillToCome() throws IOException {
    try (var peer = new ScriptedPeer(all(ACCEPTED))) {
      client(peer).submit(Stream.of("a", "b", "c").map(LARGE::withKey).toList());

      long last = OpenPart.digestOf("c");
      assertThat(peer.parts)
          .map(parts -> parts.getFirst().remainingDigest())
          .containsExactly(OpenPart.digestOf("b") + last, last, null);
    }
  }

  @Test
  void aFollowerIsSentBehindAllOfItsJob() throws IOException {
    TaskRequest last =
        LARGE.toBuilder().job("last").inputFrom(List.of(JobInput.of("next"))).build();
    TaskRequest next = LARGE.toBuilder().job("next").after(List.of("j")).build();

    assertThat(
            keysSent(
                last.withKey("last"), LARGE.withKey("1"), next.withKey("next"), LARGE.withKey("2")))
        .containsExactly("1", "2", "next", "last");
  }

  @Test
  void soIsOneThatNamesItsJobById() throws IOException {
    TaskRequest next = LARGE.toBuilder().job("next").after(List.of("id:7", "8")).build();

    assertThat(keysSent(next.withKey("next"), LARGE.withKey("1"))).containsExactly("1", "next");
  }

  @Test
  void butOneThatFollowsItemByItemKeepsItsPlaceOnceItsJobHasBegun() throws IOException {
    TaskRequest each = LARGE.toBuilder().job("f").afterEach("j").build();

    assertThat(
            keysSent(
                each.withKey("f:1"),
                LARGE.withKey("j:1"),
                LARGE.withKey("j:2"),
                each.withKey("f:2"),
                LARGE.withKey("j:3")))
        .containsExactly("j:1", "j:2", "f:2", "j:3", "f:1");
  }

  @Test
  void anInvalidFirstRequestLeavesNoPartForTheNextCall() throws IOException {
    try (var peer =
        new ScriptedPeer(ScriptedPeer.error(ApiError.Code.INVALID, "no"), all(ACCEPTED))) {
      AllotClient client = client(peer);
      assertThatThrownBy(() -> client.submit(List.of(LARGE, LARGE))).hasMessageContaining("no");
      client.submit(STEP);

      assertThat(peer.parts.getLast()).isEmpty();
    }
  }

  private static List<String> keysSent(TaskRequest... tasks) throws IOException {
    try (var peer = new ScriptedPeer(all(ACCEPTED))) {
      assertThat(client(peer).submit(List.of(tasks)))
          .map(Submission::key)
          .isEqualTo(Stream.of(tasks).map(TaskRequest::key).toList());
      return peer.keys().stream().flatMap(List::stream).toList();
    }
  }

  @Test
  void theKeyOfARetryIsMadeUpToo() {
    TaskRequest resent = STEP.withKey("auto-" + "0".repeat(32) + "-again-0000000a");

    assertThat(new JobPart("j", List.of(STEP)).holds(new JobPart("j", List.of(resent)))).isTrue();
  }

  @Test
  void onlyCallsWithTheSameKeysCloseEachOthersParts() throws IOException {
    String name = partOf("a", "b");
    String stem = name.substring(0, name.indexOf('/') + 1);

    assertThat(partOf("b", "a")).startsWith(stem).isNotEqualTo(name);
    assertThat(partOf("a", "c")).contains("/").doesNotStartWith(stem);
    assertThat(partOf("a", null)).doesNotContain("/");
  }

  private static String partOf(String... keys) throws IOException {
    try (var peer = new ScriptedPeer(all(ACCEPTED))) {
      client(peer).submit(Stream.of(keys).map(key -> LARGE.toBuilder().key(key).build()).toList());
      return peer.parts.getFirst().getFirst().part();
    }
  }

  private static AllotClient client(ScriptedPeer peer) {
    return new AllotClient(
        new ClientConfig(List.of(peer.url()), "token", null, Duration.ofMillis(200)));
  }
}
