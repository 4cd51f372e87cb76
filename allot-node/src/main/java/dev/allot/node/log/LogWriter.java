package dev.allot.node.log;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Writes the log on a thread of its own, as a peer must go on while its log's disk or pipe hangs.
 */
public final class LogWriter implements Consumer<String> {
  static final int MOST_WAITING = 10_000;

  private static final Duration FLUSH_PATIENCE = Duration.ofSeconds(2);

  private final Executor thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log").daemon().factory());
  private final Semaphore room = new Semaphore(MOST_WAITING);
  private final AtomicLong dropped = new AtomicLong();
  private final Consumer<String> out;

  public LogWriter(Consumer<String> out) {
    this.out = out;
  }

  @Override
  public void accept(String line) {
    if (!room.tryAcquire()) {
      dropped.incrementAndGet();
      return;
    }
    long gap = dropped.getAndSet(0);
    thread.execute(
        () -> {
          if (gap > 0) {
            out.accept("(" + gap + " lines were dropped here, as the log could not be written)");
          }
          out.accept(line);
          room.release();
        });
  }

  /** Waits a little for the lines so far. */
  public void flush() {
    var written = new CountDownLatch(1);
    thread.execute(written::countDown);
    var _ = Uninterruptibles.awaitUninterruptibly(written, FLUSH_PATIENCE);
  }
}
