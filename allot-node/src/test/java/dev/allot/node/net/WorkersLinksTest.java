package dev.allot.node.net;

import static dev.allot.node.TestLoop.eventually;
import static dev.allot.node.TestLoop.freeAddress;
import static dev.allot.node.TestLoop.next;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Envelope;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.node.TestLoop;
import dev.allot.node.tls.Certificates;
import dev.allot.node.tls.Identity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The links that a {@link LinkThread} carries, which the simulator never runs. */
@Timeout(120)
class WorkersLinksTest {
  private static final Identity KEY = Certificates.newAuthority();
  private static final int MIB = 1 << 20;
  private static final LinkLimits PATIENT = new LinkLimits(20, 10_000, 10_000, 4 * MIB, 64 * MIB);

  private final List<TestPeer> peers = new ArrayList<>();
  private final CompletableFuture<Void> goOn = new CompletableFuture<>();

  private TestPeer stable(LinkLimits limits) throws IOException {
    peers.add(new TestPeer(KEY, freeAddress(), limits));
    peers.getLast().joinPool();
    return peers.getLast();
  }

  private TestPeer workerOf(TestPeer stable, LinkLimits limits) throws Exception {
    TestPeer worker = stable(limits);
    worker.keyring.signForItself();
    worker.send(stable.contact(), "hello");
    assertThat(stable.next()).isEqualTo("hello");
    return worker;
  }

  private void stall(TestPeer peer) throws InterruptedException {
    BlockingQueue<Boolean> stalled = new LinkedBlockingQueue<>();
    peer.test.loop.execute(
        () -> {
          stalled.add(true);
          goOn.join();
        });
    next(stalled);
  }

  private void stallLinkThread(TestPeer stable, TestPeer worker) throws InterruptedException {
    BlockingQueue<Boolean> stalled = new LinkedBlockingQueue<>();
    TestPeer.onText =
        _ -> {
          if (thread().equals("links")) {
            stalled.add(true);
            goOn.join();
          }
        };
    worker.send(stable.contact(), "slow to decode");
    next(stalled);
  }

  private static String thread() {
    return Thread.currentThread().getName().replaceAll("-.*", "");
  }

  @AfterEach
  void stop() {
    goOn.complete(null);
    TestPeer.onText = _ -> {};
    peers.forEach(TestPeer::close);
  }

  @Test
  void onlyWhatAWorkerTellsAStablePeerCrossesAThread() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer otherStable = stable(PATIENT);
    TestPeer worker = workerOf(stable, PATIENT);
    TestPeer otherWorker = workerOf(stable, PATIENT);
    Map<String, String> decodedOn = new ConcurrentHashMap<>();
    TestPeer.onText = parts -> decodedOn.put(parts.getFirst(), thread());

    worker.send(stable.contact(), "up");
    stable.send(worker.contact(), "down");
    otherStable.send(stable.contact(), "among stable peers");
    otherWorker.send(worker.contact(), "among workers");

    eventually(() -> stable.received.size() == 2 && worker.received.size() == 2);
    assertThat(decodedOn)
        .isEqualTo(
            Map.of(
                "up", "links",
                "down", "protocol",
                "among stable peers", "protocol",
                "among workers", "protocol"));
  }

  @Test
  void eachLinkKeepsItsOrderWhateverIsUrgentOrLarge() throws Exception {
    TestPeer stable = stable(LinkLimits.DEFAULT);
    List<TestPeer> workers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      workers.add(workerOf(stable, LinkLimits.DEFAULT));
    }
    List<String> texts =
        IntStream.range(0, 500)
            .mapToObj(i -> i + "x".repeat(i % 100 == 0 ? 5 * MIB : i) + (i % 3 == 0 ? "!" : ""))
            .toList();

    workers.parallelStream()
        .forEach(
            worker -> {
              for (String text : texts) {
                stable.send(worker.contact(), text);
                worker.send(stable.contact(), worker.id + text);
              }
            });

    eventually(() -> stable.received.size() == workers.size() * texts.size());
    for (TestPeer worker : workers) {
      String id = worker.id.toString();
      eventually(() -> worker.received.size() == texts.size());
      assertThat(List.copyOf(worker.received).equals(texts)).isTrue();
      var heard = stable.received.stream().filter(text -> text.startsWith(id));
      assertThat(heard.map(text -> text.substring(id.length())).toList().equals(texts)).isTrue();
    }
  }

  @Test
  void anUrgentStepPassesOtherConnectionsButNotItsOwn() throws Exception {
    try (var test = new TestLoop()) {
      var thread = new LinkThread(test.loop);
      BlockingQueue<String> done = new LinkedBlockingQueue<>();
      thread.eventLoop().execute(goOn::join);
      test.run(
          () -> {
            for (int i = 0; i < 300; i++) {
              thread.newCarrier(() -> {}).toSocket(() -> done.add("briefing"), false);
            }
            Carrier last = thread.newCarrier(() -> {});
            last.toSocket(() -> done.add("its own briefing"), false);
            last.toSocket(() -> done.add("order"), true);
            thread.wake();
          });

      goOn.complete(null);

      eventually(() -> done.size() == 302);
      assertThat(done).startsWith("its own briefing", "order");
      thread.close();
    }
  }

  @Test
  void anUrgentMessageLeavesBeforeItsTurnEnds() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = workerOf(stable, PATIENT);

    stable.test.loop.execute(
        () -> {
          stable.network.send(worker.address, envelope(stable, worker, "earlier"));
          stable.network.send(worker.address, envelope(stable, worker, "start!"));
          goOn.join();
        });

    assertThat(List.of(worker.next(), worker.next())).containsExactly("earlier", "start!");
  }

  @Test
  void aStalledLoopHoldsItsWorkersBackAndThenHearsAllThatTheySent() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = workerOf(stable, new LinkLimits(20, 10_000, 10_000, 64 * MIB, 256 * MIB));
    var decoded = new AtomicInteger();
    TestPeer.onText = _ -> decoded.addAndGet(thread().equals("links") ? 1 : 0);
    String text = "x".repeat(MIB / 2);
    int held = Inbound.MOST_WAITING_BYTES / text.length();
    stall(stable);

    for (int i = 0; i < 5 * held; i++) {
      worker.send(stable.contact(), i + text);
    }

    eventually(() -> decoded.get() >= held);
    Thread.sleep(300);
    assertThat(decoded).hasValue(held);
    goOn.complete(null);
    for (int i = 0; i < 5 * held; i++) {
      assertThat(stable.next().equals(i + text)).isTrue();
    }
  }

  @Test
  void aWorkerThatReadsNothingFillsOnlyItsOwnQueueAndOnlyUntilItReads() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer stuck = workerOf(stable, PATIENT);
    TestPeer sound = workerOf(stable, PATIENT);
    stall(stuck);

    int sent = 0;
    for (; stable.network.droppedMessages() == 0; sent++) {
      assertThat(sent).as("MiB that were taken").isLessThan(64);
      stable.send(stuck.contact(), "x".repeat(MIB));
    }
    stable.send(sound.contact(), "unhindered");

    assertThat(sound.next()).isEqualTo("unhindered");
    goOn.complete(null);
    int taken = sent - 1;
    eventually(() -> stuck.received.size() == taken);
    stuck.received.clear();
    stable.send(stuck.contact(), "again");
    assertThat(stuck.next()).isEqualTo("again");
  }

  /** Netty gives up on what is unsent three seconds after the connection is closed. */
  @Test
  @Tag("sweep")
  void closingAConnectionThatTakesNothingLeavesNoWarning() throws Exception {
    TestPeer stable = stable(LinkLimits.DEFAULT);
    TestPeer stuck = workerOf(stable, PATIENT);
    var printed = new ByteArrayOutputStream();
    var handler = new StreamHandler(printed, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    stall(stuck);
    stable.send(stuck.contact(), "x".repeat(32 * MIB));

    stable.revoked.add(stuck.id);
    Thread.sleep(5_000);

    Logger.getLogger("").removeHandler(handler);
    handler.flush();
    assertThat(printed.toString(UTF_8)).isEmpty();
  }

  @Test
  void whatWaitsForTheThreadCountsTowardTheBoundOfAllLinks() throws Exception {
    TestPeer stable = stable(new LinkLimits(60_000, 60, 60, 64 * MIB, 2500));
    TestPeer worker = workerOf(stable, PATIENT);
    String kilobyte = "x".repeat(1000);
    stallLinkThread(stable, worker);

    for (String text : List.of(kilobyte, kilobyte, "dropped")) {
      stable.send(worker.contact(), text);
    }
    goOn.complete(null);

    assertThat(List.of(worker.next(), worker.next())).containsOnly(kilobyte);
    assertThat(stable.network.droppedMessages()).isEqualTo(1);
    eventually(
        () -> {
          stable.send(worker.contact(), "later");
          return worker.received.contains("later");
        });
  }

  private static Envelope envelope(TestPeer from, TestPeer to, String... parts) {
    return new Envelope(from.id, to.id, new TestPeer.Text(Arrays.asList(parts)));
  }

  @Test
  void aTimeoutWaitsForAnAnswerThatLiesUnread() throws Exception {
    TestPeer stable = stable(new LinkLimits(60_000, 60, 60, MIB, MIB));
    TestPeer slow = workerOf(stable, PATIENT);
    TestPeer prompt = workerOf(stable, PATIENT);
    BlockingQueue<List<String>> heardAtTimeout = new LinkedBlockingQueue<>();
    stallLinkThread(stable, slow);
    prompt.send(stable.contact(), "in time");
    prompt.test.run(() -> {});

    stable.test.run(
        () ->
            stable.test.loop.afterMs(300, () -> heardAtTimeout.add(List.copyOf(stable.received))));

    assertThat(heardAtTimeout.poll(600, TimeUnit.MILLISECONDS)).isNull();
    goOn.complete(null);
    assertThat(next(heardAtTimeout)).containsExactly("slow to decode", "in time");
  }

  @Test
  void theAnswerThatATimeoutWaitedForCancelsIt() throws Exception {
    try (var test = new TestLoop()) {
      var thread = new LinkThread(test.loop);
      BlockingQueue<String> events = new LinkedBlockingQueue<>();
      var timeout = new CompletableFuture<Loop.Timer>();
      Runnable answer =
          () -> {
            timeout.join().cancel();
            test.loop.afterMs(0, () -> events.add("answered"));
          };
      thread.eventLoop().execute(goOn::join);
      thread.eventLoop().execute(() -> thread.newCarrier(() -> {}).toLoop(answer, 0));
      test.run(() -> timeout.complete(test.loop.afterMs(300, () -> events.add("timed out"))));

      Thread.sleep(500);
      goOn.complete(null);

      assertThat(next(events)).isEqualTo("answered");
      thread.close();
    }
  }

  @Test
  void aRevokedWorkerIsCutOffAndWhatWasReadAheadIsNotHeard() throws Exception {
    TestPeer stable = stable(new LinkLimits(60_000, 60, 60, MIB, MIB));
    TestPeer worker = workerOf(stable, PATIENT);
    BlockingQueue<String> decoded = new LinkedBlockingQueue<>();
    TestPeer.onText = _ -> decoded.add(thread());
    stable.revoked.add(worker.id);
    stable.test.loop.execute(
        () -> {
          decoded.add("stalled");
          goOn.join();
          stable.network.send(worker.address, envelope(stable, worker, "secret"));
        });
    assertThat(next(decoded)).isEqualTo("stalled");

    worker.send(stable.contact(), "read ahead");
    eventually(() -> decoded.contains("links"));
    goOn.complete(null);

    eventually(() -> stable.network.connectionCount() + worker.network.connectionCount() == 0);
    assertThat(stable.received).isEmpty();
    assertThat(worker.received).isEmpty();
  }

  @Test
  void aRevokedWorkerThatIsSentNothingIsCutOffToo() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = workerOf(stable, PATIENT);

    stable.revoked.add(worker.id);

    eventually(() -> stable.network.connectionCount() + worker.network.connectionCount() == 0);
  }

  @Test
  void aRetiredKeyLosesItsWorkersConnections() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = workerOf(stable, PATIENT);

    stable.keys = List.of(Certificates.newAuthority());

    eventually(() -> stable.network.connectionCount() + worker.network.connectionCount() == 0);
  }

  @Test
  void theGateIsToldOfAMessageThatIsNotWellFormed() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = workerOf(stable, PATIENT);

    worker.test.run(() -> worker.network.send(stable.address, envelope(worker, stable, "a", null)));

    assertThat(stable.next()).isEqualTo("malformed");
  }

  @Test
  void aFrameThatCannotBeReadEndsItsConnectionAfterWhatCameBefore() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = workerOf(stable, PATIENT);
    TestPeer.onText =
        parts -> {
          if (thread().equals("links") && parts.contains("bad")) {
            throw new IllegalArgumentException("no such text");
          }
        };

    worker.send(stable.contact(), "before", "bad", "after");

    assertThat(next(stable.test.logged)).contains("turned away");
    assertThat(stable.received).containsExactly("before");
  }

  @Test
  void aWorkerThatStopsIsHeardToTheEndAndThenReported() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = workerOf(stable, PATIENT);

    worker.send(stable.contact(), "farewell");
    worker.test.run(() -> {});
    worker.close();

    assertThat(next(stable.refusals)).isEqualTo(worker.address);
    assertThat(stable.received).containsExactly("farewell");
  }

  @Test
  void aSilentConnectionIsReplaced() throws Exception {
    TestPeer stable = stable(new LinkLimits(50, 20, 10_000, MIB, MIB));
    TestPeer worker = stable(PATIENT);
    worker.keyring.signForItself();
    try (var relay = new Relay(stable.address)) {
      worker.send(relay.address(), "hello");
      stable.next();

      relay.silence();

      eventually(
          () -> {
            stable.send(worker.contact(), "after");
            return worker.received.contains("after");
          });
    }
  }

  @Test
  void aWorkerWaitsUntilThePeerIsAMemberWhileStablePeersPass() throws Exception {
    TestPeer starting = new TestPeer(KEY, freeAddress(), PATIENT);
    peers.add(starting);
    TestPeer worker = stable(PATIENT);
    worker.keyring.signForItself();
    worker.send(starting.contact(), "from the worker");

    for (int other = 0; other < 5; other++) {
      stable(PATIENT).send(starting.contact(), "from a stable peer");
      assertThat(starting.next()).isEqualTo("from a stable peer");
    }
    starting.joinPool();

    assertThat(starting.next()).isEqualTo("from the worker");
  }

  @Test
  void aWorkerDialsOnceForAPeersIdAndItsAddress() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = stable(PATIENT);
    worker.keyring.signForItself();
    worker.test.run(
        () -> {
          for (PeerId to : List.of(stable.id, PeerId.ANY)) {
            var text = new TestPeer.Text(List.of("hello"));
            worker.network.send(stable.address, new Envelope(worker.id, to, text));
          }
        });

    assertThat(List.of(stable.next(), stable.next())).containsOnly("hello");
    // Its handshake would come after a second dial's.
    workerOf(stable, PATIENT);
    assertThat(stable.network.connectionCount()).isEqualTo(2);
  }

  @Test
  void aPeerClosesThoughItsLoopIsStalledAndItsWorkersAreHeldBack() throws Exception {
    TestPeer stable = stable(PATIENT);
    TestPeer worker = workerOf(stable, LinkLimits.DEFAULT);
    var decoded = new AtomicInteger();
    TestPeer.onText = _ -> decoded.addAndGet(thread().equals("links") ? 1 : 0);
    stall(stable);
    worker.send(stable.contact(), "x".repeat(Inbound.MOST_WAITING_BYTES));
    eventually(() -> decoded.get() == 1);

    stable.network.close();

    assertThat(next(worker.refusals)).isEqualTo(stable.address);
  }
}
