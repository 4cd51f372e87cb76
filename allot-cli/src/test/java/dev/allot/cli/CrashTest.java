package dev.allot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.local.PeerSpec;
import dev.allot.cli.local.PoolOptions;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.client.OutputSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Durability on real processes and real disks. */
@Timeout(300)
class CrashTest {
  private static final List<String> LANES = List.of("a", "b", "c", "d", "e", "f", "g", "h");
  private static final PoolOptions QUICK_TO_START =
      new PoolOptions(List.of("-XX:TieredStopAtLevel=1"), List.of(), false);
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path dir;
  private LocalPool pool;

  /** Every acknowledged task's id, by key. */
  private final Map<String, String> acknowledged = new TreeMap<>();

  @AfterEach
  void stop() {
    pool.close();
  }

  /**
   * Each pair holds two copies of some shards, so one pair tries every role. A round takes as long
   * as a removal, and so the other nine run only with {@code -Dallot.everyPair=true}.
   */
  @Test
  @Timeout(900)
  @Tag("sweep")
  void killingTwoOfFiveJustAfterAnAcknowledgementLosesNothing() {
    start(5);
    int rounds = Boolean.getBoolean("allot.everyPair") ? 10 : 1;
    for (Set<LocalPeer> pair :
        Iterables.limit(Sets.combinations(new LinkedHashSet<>(pool.peers()), 2), rounds)) {
      pool.peers().stream().filter(peer -> !peer.isAlive()).forEach(LocalPeer::start);
      pool.peers().forEach(LocalPeer::awaitReady);
      List<LocalPeer> victims = List.copyOf(pair);
      submit(client(victims), "before " + victims);
      killTogether(victims);

      AllotClient survivors = client(pool.peers().stream().filter(LocalPeer::isAlive).toList());
      submit(survivors, "after " + victims);
      assertEachHasOneResultAndOneCharge(survivors);
    }
  }

  @Test
  @Tag("sweep")
  void aFollowerGetsOneCopyOfTheOutputWhenTheTasksPeerDiesMidway() throws IOException {
    start(4);
    AllotClient client = client(pool.peers());
    List<String> command =
        List.of("sh", "-c", "seq 100000; [ $ALLOT_ATTEMPT = 1 ] && sleep 600; echo end");
    String id = client.submit(TaskRequest.command("a", null, command)).id();
    var out =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int count) {
            if (size() == 0) {
              peerOf(client, client.task(id).peers().getFirst()).kill();
            }
            super.write(bytes, from, count);
          }
        };

    Task task = client.await(id, OutputSink.oneCopy(out), OutputSink.everyAttempt(System.err));

    assertThat(task.result().attempt()).isEqualTo(2);
    assertThat(out.toString(UTF_8))
        .isEqualTo(
            IntStream.rangeClosed(1, 100_000).mapToObj(n -> n + "\n").collect(joining()) + "end\n");
  }

  private LocalPeer peerOf(AllotClient client, String id) {
    String address =
        Iterables.find(client.peers().peers(), member -> member.id().equals(id)).address();
    return Iterables.find(pool.peers(), peer -> peer.address().equals(address));
  }

  @Test
  @Tag("sweep")
  void withTwoOfThreeReachableSubmissionIsRefused() {
    start(3);
    submit(client(pool.peers()), "before");
    pool.peer(2).kill();

    // Until the others have noticed the crash the honest answer is "unknown", so keys are new.
    var once =
        new AllotClient(
            new ClientConfig(pool.urls().subList(0, 1), pool.token(), null, Duration.ZERO));
    List<Submission> answers;
    int tries = 0;
    do {
      answers = once.submit(tasks("try " + tries++));
      assertThat(answers)
          .extracting(Submission::status)
          .isSubsetOf(Submission.Status.REFUSED, Submission.Status.UNKNOWN);
    } while (answers.stream().anyMatch(answer -> answer.status() != Submission.Status.REFUSED));

    pool.peer(2).start();
    // This client's own resends are duplicates. So the tasks differ, and a stored one conflicts.
    List<TaskRequest> others =
        tasks("try " + (tries - 1)).stream()
            .map(task -> TaskRequest.sleep(task.lane(), task.key(), 51))
            .toList();
    assertThat(client(pool.peers()).submit(others))
        .as("a refused request stored nothing")
        .extracting(Submission::status)
        .isSubsetOf(Submission.Status.ACCEPTED, Submission.Status.DUPLICATE);
  }

  @Test
  @Tag("sweep")
  void aWholePoolComesBackWithOneDiskOldAndOneEmpty() {
    start(5);
    AllotClient client = client(pool.peers());
    submit(client, "on every disk");
    Path oldDisk = dir.resolve("old-disk");
    pool.peer(0).pause();
    pool.peer(0).copyDataTo(oldDisk);
    pool.peer(0).resume();
    submit(client, "finished");
    List<Task> finished = assertEachHasOneResultAndOneCharge(client);
    submit(client, "just acknowledged");

    killTogether(pool.peers());
    pool.peer(0).replaceDataWith(oldDisk);
    pool.peer(1).wipe();
    pool.peers().forEach(LocalPeer::start);

    submit(client, "after");
    assertThat(assertEachHasOneResultAndOneCharge(client)).containsAll(finished);
  }

  private void start(int peers) {
    Lanes lanes = new Lanes(Maps.toMap(LANES, _ -> Lanes.Node.of(1)));
    List<PeerSpec> specs = Collections.nCopies(peers, PeerSpec.withSlots(8));
    pool = LocalPool.start(dir.resolve("pool"), lanes, specs, QUICK_TO_START);
  }

  private AllotClient client(List<LocalPeer> peers) {
    var urls = peers.stream().map(LocalPeer::url).toList();
    return new AllotClient(new ClientConfig(urls, pool.token(), null, PATIENCE));
  }

  /** More than the pool has slots, so that a crash finds some running and some waiting. */
  private static List<TaskRequest> tasks(String name) {
    return IntStream.range(0, 64)
        .mapToObj(i -> TaskRequest.sleep(LANES.get(i % LANES.size()), name + " " + i, 50))
        .toList();
  }

  private void submit(AllotClient client, String name) {
    for (Submission answer : client.submit(tasks(name))) {
      assertThat(answer.status())
          .as("%s", answer)
          .isIn(Submission.Status.ACCEPTED, Submission.Status.DUPLICATE);
      acknowledged.put(answer.key(), answer.id());
    }
  }

  private static void killTogether(List<LocalPeer> victims) {
    victims.forEach(peer -> peer.process().orElseThrow().destroyForcibly());
    victims.forEach(LocalPeer::kill);
  }

  private List<Task> assertEachHasOneResultAndOneCharge(AllotClient client) {
    List<Task> results = new ArrayList<>();
    Iterator<ResultPage> feed = client.follow(null, null).iterator();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (results.size() < acknowledged.size() && System.nanoTime() < deadline) {
      results.addAll(feed.next().tasks());
    }
    assertThat(results)
        .extracting(Task::id)
        .containsExactlyInAnyOrderElementsOf(acknowledged.values());
    assertThat(results).extracting(Task::state).containsOnly(Task.State.SUCCEEDED);

    LedgerReport audit = client.ledger();
    while (!audit.unreachableShards().isEmpty() && System.nanoTime() < deadline) {
      audit = client.ledger();
    }
    assertThat(audit.unreachableShards()).isEmpty();
    assertThat(audit.spentMs())
        .isEqualTo(results.stream().mapToLong(task -> task.result().chargedMs()).sum());
    assertThat(audit.spentMs() + audit.heldMs()).isEqualTo(audit.mintedMs());
    return results;
  }
}
