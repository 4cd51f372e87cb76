package dev.allot.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.log.Log;
import dev.allot.node.loop.NettyLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A real loop and log for tests, with ways to wait for what happens on them. */
public final class TestLoop implements AutoCloseable {
  private static final long PATIENCE_SECONDS = 60;

  public final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  public final BlockingQueue<String> logged = new LinkedBlockingQueue<>();
  public final NettyLoop loop = new NettyLoop(failures::add);
  public final Log log = new Log(logged::add);

  public <T> T call(Callable<T> action) {
    var outcome = new CompletableFuture<T>();
    loop.execute(
        () -> {
          try {
            outcome.complete(action.call());
          } catch (Throwable e) {
            outcome.completeExceptionally(e);
          }
        });
    try {
      return outcome.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  public void run(Runnable action) {
    call(Executors.callable(action));
  }

  public static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
    assertThat(item).as("the awaited event").isNotNull();
    return item;
  }

  public static void eventually(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("patience for a condition").isPositive();
      Thread.sleep(5);
    }
  }

  public static Address freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  @Override
  public void close() {
    loop.close();
    assertThat(failures).isEmpty();
  }
}
