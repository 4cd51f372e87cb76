package dev.allot.filestore;

import static dev.allot.api.Output.Stream.STDOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.ApiException;
import dev.allot.api.OutputQuery;
import dev.allot.api.Task;
import dev.allot.env.Credential;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.output.OutputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a stable peer holds for others. {@code test_stored_output.py} has the senders. */
class SecondCopiesTest extends StoreCase {
  private static final Credential WORKER = new Credential("t", 1, "a", 1);
  private static final int MIB = 1 << 20;

  private static final PeerId LIFE = PeerId.draw(new Random(1), WORKER);

  private Task task = waitingAfter("'earlier_attempts': [{'attempt': 1, 'started_at_ms': 77}]");
  private final List<Stable> peers = new ArrayList<>();

  private final class Stable {
    final OutputStore outputs;
    final SecondCopies copies;
    final CopyHolder holder;

    Stable(String name, FileCall.Line line) throws IOException {
      PoolFacts withTask =
          Reflection.newProxy(
              PoolFacts.class,
              (_, method, arguments) ->
                  method.getName().equals("task") ? task : method.invoke(pool, arguments));
      outputs =
          new OutputStore(
              Files.createDirectories(local.resolve(name)).resolve("output"),
              OutputStore.BUDGET_BYTES,
              InstantSource.system(),
              Ticker.systemTicker(),
              log);
      copies = new SecondCopies(line, withTask, log);
      holder = new CopyHolder(outputs.heldForOthers(), null, withTask, log);
      peers.add(this);
    }

    Runner.Output read(String lane, long startedAtMs, long offset) {
      var piece = new CompletableFuture<Runner.Output>();
      var name = new TaskName(TaskName.runOf("1", startedAtMs), lane, null);
      outputs.read(name, OutputQuery.of(1, STDOUT, offset), piece::complete);
      return piece.join();
    }
  }

  @BeforeEach
  void takeAnId() {
    self = PeerId.draw(new Random(2), "a stable peer's disk").toString();
  }

  @AfterEach
  void closePeers() {
    peers.forEach(peer -> peer.outputs.close());
  }

  private static Task waitingAfter(String fields) {
    return task("1", "waiting", "'attempts': 1, 'peers': ['%s'], %s".formatted(LIFE, fields));
  }

  private static FileCall.HoldOutput call(long startedAtMs, List<Runner.Output> pieces) {
    return new FileCall.HoldOutput(
        LIFE, new EndedStream(1, "a", "1", 0, 1, STDOUT, "f", 0, null, true, startedAtMs), pieces);
  }

  private static Runner.Output piece(long offset, int length, boolean ended) {
    byte[] bytes = new byte[length];
    new Random(offset).nextBytes(bytes);
    return new Runner.Output(offset, bytes, ended);
  }

  @Test
  void aCopyIsServedOnlyForItsOwnRunAndLaneAndOutlastsARestart() throws IOException {
    Runner.Output printed = piece(0, 9_000, true);
    new Stable("s", null).holder.serve(WORKER, call(77, List.of(printed)));

    var restarted = new Stable("s", null);
    assertThat(restarted.read("a", 77, 0)).usingRecursiveComparison().isEqualTo(printed);
    assertThat(restarted.read("a", 78, 0)).isNull();
    assertThat(restarted.read("b", 77, 0)).isNull();
  }

  @Test
  void aDrainingPeerHandsOnEveryByteOfACutStreamAndTakesNoMore() throws Exception {
    List<Runner.Output> pieces =
        new ArrayList<>(List.of(piece(0, MIB, false), piece(20L * MIB + 5, MIB - 5, false)));
    for (long mib = 21; mib <= 27; mib++) {
      pieces.add(piece(mib * MIB, mib < 27 ? MIB : 5, mib == 27));
    }
    var heir = new Stable("heir", null);
    var first =
        new Stable(
            "first", call -> heir.holder.serve(Credential.OF_POOL_KEY, (FileCall.HoldOutput) call));
    first.holder.serve(WORKER, call(77, pieces));

    var sender =
        new OutputCopies.Writer() {
          @Override
          public boolean serves() {
            return true;
          }

          @Override
          public OutputCopies.Try write(EndedStream stream, EndedStream.Source source) {
            return first.copies.write(stream, source);
          }
        };
    try (var queue = OutputCopies.start(sender, local.resolve("owed"), pool, false, log)) {
      queue.takeFrom(first.outputs.files());
      queue.leaveForGood();
      while (first.outputs.handOver(queue, Runnable::run) || queue.holdsExit()) {
        Thread.sleep(20);
      }
    }

    long offset = 0;
    for (Runner.Output sent : pieces) {
      Runner.Output read = heir.read("a", 77, offset);
      assertThat(read.offset()).isEqualTo(sent.offset());
      assertThat(read.bytes()).isEqualTo(sent.bytes());
      assertThat(read.ended()).isEqualTo(sent.ended());
      offset = read.offset() + read.bytes().length;
    }
    assertThat(first.holder.serve(WORKER, call(78, pieces)).hitch()).isNotNull();
  }

  @Test
  void aFileThatADrainFindsCountsOnlyIfItsAttemptRanOnThatDisk() throws IOException {
    var peer = new Stable("s", null);
    EndedStream found = EndedStream.handedOver("1", 1, STDOUT, "f", 9, null);
    List<Runner.Output> pieces = List.of(piece(0, 9, false));
    PeerId other = PeerId.draw(new Random(1), "another disk");

    peer.holder.serve(Credential.OF_POOL_KEY, new FileCall.HoldOutput(other, found, pieces));
    assertThat(peer.read("a", 77, 0)).isNull();
    var own = new FileCall.HoldOutput(LIFE, found, pieces);
    peer.holder.serve(WORKER, own);
    assertThat(peer.read("a", 77, 0).bytes()).hasSize(9);

    // Its end may be recorded only once its peer has left.
    task = waitingAfter("'started_at_ms': 70");
    peer.holder.serve(WORKER, own);
    assertThat(peer.read("a", 70, 0)).isNotNull();

    task = task("1", "waiting", "'attempts': 2, 'peers': ['%1$s', '%1$s']".formatted(LIFE));
    peer.holder.serve(WORKER, own);
    assertThat(peer.read("a", TaskName.UNLISTED, 0)).isNotNull();
  }

  @Test
  void anAttemptThatIsLostWithItsStoppingWorkerIsFoundByItsGrant() throws IOException {
    var peer = new Stable("s", null);
    task = waitingAfter("'started_at_ms': 70");

    peer.holder.serve(WORKER, call(77, List.of(piece(0, 9, true))));

    assertThat(peer.read("a", 70, 0)).isNotNull();
    assertThat(peer.read("a", 77, 0)).isNotNull();
  }

  @Test
  void thePeerThatHasTheFirstCopyDoesNotTakeTheSecond() throws IOException {
    self = LIFE.toString();
    var call =
        new FileCall.HoldOutput(
            PeerId.draw(new Random(1), "a holder's disk"),
            EndedStream.handedOver("1", 1, STDOUT, "f", 9, 77L),
            List.of(piece(0, 9, true)));

    assertThat(new Stable("s", null).holder.serve(Credential.OF_POOL_KEY, call).hitch())
        .isNotNull();
  }

  @Test
  void aCopyThatComesAgainLeavesTheFirstUnharmed() throws IOException {
    var peer = new Stable("s", null);
    peer.holder.serve(WORKER, call(77, List.of(piece(0, 9, true))));

    peer.holder.serve(WORKER, call(77, List.of(piece(0, 1, false))));

    assertThat(peer.read("a", 77, 0).bytes()).hasSize(9);
  }

  @Test
  void everyQueueReadsOnlyAsManyLargeStreamsAtOnceAsItsPartOfTheHeapHolds() throws Exception {
    var reading = new AtomicInteger();
    var most = new AtomicInteger();
    var writer =
        new OutputCopies.Writer() {
          @Override
          public boolean serves() {
            return true;
          }

          @Override
          public OutputCopies.Try write(EndedStream stream, EndedStream.Source source) {
            most.accumulateAndGet(reading.incrementAndGet(), Math::max);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
            reading.decrementAndGet();
            return OutputCopies.Try.STORED;
          }
        };

    var notes = new OwedNotes(local.resolve("owed"), pool::level, log);
    var heap = new HeapBudget(64 * MIB);
    try (var queue =
        new OutputCopies(
            writer,
            notes,
            Executors.newCachedThreadPool(),
            Ticker.systemTicker(),
            heap,
            false,
            log)) {
      queue.takeFrom((_, _, _) -> null);
      queue.keep(
          Collections.nCopies(16, EndedStream.handedOver("1", 1, STDOUT, "f", 8 * MIB, null)));
    }

    assertThat(most.get()).isBetween(1, 2);
  }

  @Test
  void anotherWorkersCopyAndOneOfCountlessPiecesAreRefused() throws IOException {
    var peer = new Stable("s", null);
    Runner.Output printed = piece(0, 1, true);

    assertThatThrownBy(
            () -> peer.holder.serve(new Credential("t", 1, "a", 2), call(77, List.of(printed))))
        .isInstanceOf(ApiException.class);
    assertThatThrownBy(() -> peer.holder.serve(WORKER, call(77, Collections.nCopies(99, printed))))
        .isInstanceOf(ApiException.class);
    assertThat(peer.read("a", 77, 0)).isNull();
  }
}
