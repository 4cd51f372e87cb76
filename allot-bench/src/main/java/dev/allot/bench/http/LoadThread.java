package dev.allot.bench.http;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The thread on which the load runs, its clock, and the threads that carry its large calls. */
public final class LoadThread implements Executor, AutoCloseable {
  private static final int MOST_CARRIERS = 8;

  private final EventLoopGroup own = group("load", 1);
  private final EventLoop loop = own.next();
  private final EventLoopGroup carriers =
      group(
          "load-io", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST_CARRIERS));
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final long wallMinusNanoTimeMicros = wallMinusNanoTimeMicros();

  /** Time of day as it stood at the start, carried on by a clock that cannot jump. */
  public long nowMicros() {
    return wallMinusNanoTimeMicros + System.nanoTime() / 1000;
  }

  public void afterMicros(long delayMicros, Runnable action) {
    var _ = loop.schedule(() -> guard(action), delayMicros, TimeUnit.MICROSECONDS);
  }

  @Override
  public void execute(Runnable action) {
    if (!loop.isShuttingDown()) {
      loop.execute(() -> guard(action));
    }
  }

  /** Runs the action here and now. If it throws, the run fails. */
  public void guard(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      failure.completeExceptionally(e);
    }
  }

  /** Never completes, unless an action throws. */
  public CompletableFuture<Void> failure() {
    return failure;
  }

  EventLoop loop() {
    return loop;
  }

  EventLoop nextCarrier() {
    return carriers.next();
  }

  @Override
  public void close() {
    own.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    carriers.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** The thread may be held up between its two readings, which only ever lowers the difference. */
  private static long wallMinusNanoTimeMicros() {
    return LongStream.generate(
            () ->
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000)
        .limit(100)
        .max()
        .orElseThrow();
  }

  private static EventLoopGroup group(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory());
  }
}
