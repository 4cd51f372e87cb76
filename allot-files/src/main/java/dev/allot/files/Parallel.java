package dev.allot.files;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Does one thing to many items, a few at a time, and stops at the first failure. */
public final class Parallel {
  private static final int WIDTH = 12;
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("allot-files-", 1).factory());

  /** Bounds the pieces that the whole process has in memory. */
  private static final Semaphore PIECES = new Semaphore(2 * WIDTH, true);

  /** What is done to each item. */
  public interface Step<T> {
    void take(T item) throws IOException;
  }

  private Parallel() {}

  /** For steps that each hold a piece of a file. */
  static <T> void forEachPiece(List<T> items, Step<T> step) throws IOException {
    forEach(
        items,
        item -> {
          PIECES.acquireUninterruptibly();
          try {
            step.take(item);
          } finally {
            PIECES.release();
          }
        });
  }

  /** No step is under way when it returns or throws. An interrupt lets no further one begin. */
  public static <T> void forEach(List<T> items, Step<T> step) throws IOException {
    var next = new AtomicInteger();
    var failure = new AtomicReference<@Nullable Exception>();
    Thread caller = Thread.currentThread();
    Runnable work =
        () -> {
          try {
            for (int i; failure.get() == null && (i = next.getAndIncrement()) < items.size(); ) {
              if (caller.isInterrupted()) {
                throw new InterruptedIOException("interrupted");
              }
              step.take(items.get(i));
            }
          } catch (IOException | RuntimeException e) {
            failure.compareAndSet(null, e);
          }
        };
    var helpers =
        IntStream.range(1, Math.min(WIDTH, items.size()))
            .mapToObj(_ -> CompletableFuture.runAsync(work, THREADS))
            .toList();
    work.run();
    helpers.forEach(CompletableFuture::join);
    if (failure.get() instanceof IOException e) {
      throw e;
    } else if (failure.get() instanceof RuntimeException e) {
      throw e;
    }
  }
}
