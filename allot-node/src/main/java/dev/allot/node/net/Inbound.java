package dev.allot.node.net;

import static java.util.Objects.requireNonNull;

import dev.allot.node.loop.Doorbell;
import dev.allot.node.loop.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Brings what another thread reads to the protocol's loop, in batches, and keeps the two threads as
 * close as if they were one: the reader waits for a loop that has fallen behind, so that TCP holds
 * the senders back, and the loop's timers wait for a reader that has, so that no sender is blamed
 * for this peer's own pause.
 */
final class Inbound {
  static final int MOST_WAITING_BYTES = 4 << 20;
  private static final int BYTES_OF_AN_EVENT = 128;

  /** A long turn of the reader hands over several batches. */
  private static final int BYTES_OF_A_BATCH = 16 * BYTES_OF_AN_EVENT;

  /** A timer that is this late may follow a pause of the whole process. */
  private static final long LATE_MICROS = 2_000;

  /** How long the sockets may have gone unread as such a timer runs, and as any other does. */
  private static final long UNREAD_IF_LATE_MICROS = 10_000;

  private static final long UNREAD_MICROS = 250_000;

  private static final long LOOK_AGAIN_NANOS = 1_000_000;

  private record Batch(List<Runnable> events, long bytes) {}

  private final NettyLoop reader;
  private final NettyLoop loop;
  private final Doorbell bell;
  private final BlockingQueue<Batch> waiting = new LinkedBlockingQueue<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private volatile boolean closed;

  /** What had reached the sockets by this time, on the loop's clock, has been handed over. */
  private volatile long readUntilMicros;

  // These are for the reader.
  private List<Runnable> events = new ArrayList<>();
  private long bytes;

  // These are for the loop.
  private long heardUntilMicros;
  private boolean caughtUpInThisTurn;

  Inbound(NettyLoop reader, NettyLoop loop) {
    this.reader = reader;
    this.loop = loop;
    bell = new Doorbell(loop, this::hearWaiting, () -> !waiting.isEmpty());
    reader.execute(() -> reader.closeEveryTurnWith(this::endReadersTurn));
    loop.execute(() -> loop.beforeEveryTimer(this::catchUp));
  }

  /** Call it on the reader. */
  void add(Runnable event, int heldBytes) {
    reader.run(
        () -> {
          events.add(event);
          bytes += BYTES_OF_AN_EVENT + heldBytes;
          if (bytes >= BYTES_OF_A_BATCH) {
            handOver();
          }
        });
  }

  private void endReadersTurn() {
    handOver();
    readUntilMicros = loop.nowMicros() - reader.microsOfThisTurn();
  }

  private void handOver() {
    if (events.isEmpty()) {
      return;
    }
    waitingBytes.addAndGet(bytes);
    waiting.add(new Batch(events, bytes));
    events = new ArrayList<>();
    bytes = 0;
    bell.ring();
    while (waitingBytes.get() > MOST_WAITING_BYTES && !closed) {
      LockSupport.parkNanos(LOOK_AGAIN_NANOS);
    }
  }

  private void hearWaiting() {
    for (int count = waiting.size(); count > 0; count--) {
      hear(requireNonNull(waiting.poll()));
    }
  }

  private void hear(Batch batch) {
    batch.events().forEach(loop::run);
    waitingBytes.addAndGet(-batch.bytes());
  }

  private void catchUp(long lateMicros) {
    long dueMicros =
        loop.nowMicros() - (lateMicros > LATE_MICROS ? UNREAD_IF_LATE_MICROS : UNREAD_MICROS);
    if (heardUntilMicros >= dueMicros || caughtUpInThisTurn) {
      return;
    }
    caughtUpInThisTurn = true;
    loop.atEndOfTurn(() -> caughtUpInThisTurn = false);
    long readUntil = readUntilMicros;
    if (readUntil >= dueMicros) {
      hearWaiting();
      heardUntilMicros = readUntil;
    } else {
      hearAllSockets();
    }
  }

  /** The reader looks at its sockets between any two of its turns. */
  private void hearAllSockets() {
    long askedMicros = loop.nowMicros();
    Runnable answer = () -> add(() -> heardUntilMicros = askedMicros, 0);
    reader.execute(() -> reader.atEndOfTurn(() -> reader.execute(answer)));
    while (heardUntilMicros != askedMicros && !closed && !loop.stopped()) {
      Batch batch = next();
      if (batch != null) {
        hear(batch);
      }
    }
  }

  private @Nullable Batch next() {
    try {
      return waiting.poll(LOOK_AGAIN_NANOS, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Neither thread waits for the other any more. */
  void close() {
    closed = true;
  }
}
