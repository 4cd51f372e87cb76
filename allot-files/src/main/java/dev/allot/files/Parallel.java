package dev.allot.files;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Does one thing to many items, a few at a time, and stops at the first failure. */
public final class Parallel {
  private static final int WIDTH = 12;
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("allot-files-", 1).factory());

  /** What is done to each item. */
  public interface Step<T> {
    void take(T item) throws IOException;
  }

  private Parallel() {}

  /** For long work on one thread, which must end when its task does. */
  static void checkInterrupt() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted");
    }
  }

  /** No step is under way when it returns or throws. An interrupt lets no further one begin. */
  public static <T> void forEach(List<T> items, Step<T> step) throws IOException {
    var next = new AtomicInteger();
    var failure = new AtomicReference<@Nullable Throwable>();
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
          } catch (IOException | RuntimeException | Error e) {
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
    } else if (failure.get() instanceof Error e) {
      throw e;
    }
  }
}
