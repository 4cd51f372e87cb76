package dev.allot.node.loop;

import static com.google.common.base.Preconditions.checkState;

import dev.allot.env.BulkLine;
import dev.allot.env.Loop;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;

/**
 * The protocol's thread, which also reads and writes the links to stable peers, so that their
 * messages cross no other thread.
 *
 * <p>A turn is: ready sockets, then handed-over work and due timers, then the end-of-turn actions,
 * then the turn's closers, which flush the links. Sockets come first, so after a pause the peer
 * hears what arrived before it acts on a timeout.
 */
public final class NettyLoop implements Loop, Executor, AutoCloseable {
  /** Long enough to use up a small cgroup quota several times. */
  private static final long CPU_TRIAL_MICROS = 40_000;

  private static final Path SCHEDULER_COUNTS = Path.of("/proc/thread-self/schedstat");

  private final EventLoopGroup group;
  private final SingleThreadEventLoop thread;
  private final long originNanos = System.nanoTime();
  private final Deque<Runnable> endOfTurn = new ArrayDeque<>();
  private final List<Runnable> closers = new ArrayList<>();
  private final List<LongConsumer> beforeTimers = new ArrayList<>();
  private final BulkLine bulk = new BulkLine(this, this::nowMicros);
  private final Consumer<Throwable> onFailure;
  private boolean turnOpen;
  private long shortestTurnMicros;
  private long turnOpenedMicros;
  private long turnEndedMicros;
  private long busyMicros;
  private volatile boolean stopped;

  /** After an action throws, {@code onFailure} is told and no other action ever runs. */
  public NettyLoop(Consumer<Throwable> onFailure) {
    this("protocol", onFailure);
  }

  public NettyLoop(String name, Consumer<Throwable> onFailure) {
    this.group = Threads.eventLoop(name);
    this.thread = (SingleThreadEventLoop) group.next();
    this.onFailure = onFailure;
  }

  public EventLoop eventLoop() {
    return thread;
  }

  @Override
  public long nowMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  @Override
  public long busyMicros() {
    return busyMicros;
  }

  @Override
  public long cpuMicros() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1000;
  }

  @Override
  public long coreWaitMicros() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_COUNTS).split(" ", 3)[1]) / 1000;
    } catch (IOException _) {
      return 0; // Some kernels are built without these counts.
    }
  }

  @Override
  public void tryCpu(DoubleConsumer onShare) {
    Thread.ofPlatform()
        .daemon()
        .name("cpu-trial")
        .start(
            () -> {
              long fromMicros = nowMicros();
              long untilCpuMicros = cpuMicros() + CPU_TRIAL_MICROS;
              while (cpuMicros() < untilCpuMicros) {
                Thread.onSpinWait();
              }
              double share = (double) CPU_TRIAL_MICROS / (nowMicros() - fromMicros);
              execute(() -> onShare.accept(share));
            });
  }

  @Override
  public long wallMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }

  @Override
  public Timer afterMicros(long delayMicros, Runnable action) {
    return new Alarm(delayMicros, action);
  }

  /** The action is told how late the timer is, and may still cancel it. Call it on the loop. */
  public void beforeEveryTimer(LongConsumer action) {
    beforeTimers.add(action);
  }

  /** Call it in a turn. */
  public long microsOfThisTurn() {
    return nowMicros() - turnOpenedMicros;
  }

  @Override
  public void inBulk(Object owner, double weight, Runnable step) {
    bulk.add(owner, weight, () -> guard(step));
  }

  @Override
  public void atEndOfTurn(Runnable action) {
    endOfTurn.add(action);
    openTurn();
  }

  /** Runs the action last in every turn. Call it on the loop. */
  public void closeEveryTurnWith(Runnable closer) {
    closers.add(closer);
  }

  /** A quicker turn ends with a rest, in which work gathers for the next. Call it on the loop. */
  public void setShortestTurnMicros(long micros) {
    shortestTurnMicros = micros;
  }

  /** Hands work to the loop from any thread. */
  @Override
  public void execute(Runnable action) {
    try {
      thread.execute(() -> run(action));
    } catch (RejectedExecutionException e) {
      checkState(stopped, "the loop refused work while running: %s", e);
    }
  }

  /** Runs protocol code now. Only for Netty's own callbacks, which would swallow a failure. */
  public void run(Runnable action) {
    if (!stopped) {
      openTurn();
      guard(action);
    }
  }

  private void openTurn() {
    if (!turnOpen) {
      turnOpen = true;
      turnOpenedMicros = nowMicros();
      thread.executeAfterEventLoopIteration(this::closeTurn);
    }
  }

  private void closeTurn() {
    do {
      while (!endOfTurn.isEmpty()) {
        guard(endOfTurn.remove());
      }
      closers.forEach(this::guard);
    } while (!endOfTurn.isEmpty());
    turnOpen = false;
    busyMicros += nowMicros() - turnOpenedMicros;
    restUntilTurnIsLongEnough();
  }

  private void restUntilTurnIsLongEnough() {
    if (shortestTurnMicros > 0) {
      LockSupport.parkNanos(1000 * (turnEndedMicros + shortestTurnMicros - nowMicros()));
      turnEndedMicros = nowMicros();
    }
  }

  private void guard(Runnable action) {
    if (stopped) {
      return;
    }
    try {
      action.run();
    } catch (Throwable failure) {
      fail(failure);
    }
  }

  /** Ends the loop's actions as if one had thrown. Any thread may call it. */
  public void fail(Throwable failure) {
    stopped = true;
    onFailure.accept(failure);
  }

  public boolean stopped() {
    return stopped;
  }

  /** Lets the action at hand finish, and runs no other. Sockets stay open until {@link #close}. */
  public void stopActions() {
    stopped = true;
    thread.submit(() -> {}).awaitUninterruptibly();
  }

  @Override
  public void close() {
    stopped = true;
    Threads.stop(group);
  }

  private final class Alarm implements Timer {
    private final long dueMicros;
    private final Runnable action;
    private final Future<?> scheduled;
    private boolean cancelled;

    Alarm(long delayMicros, Runnable action) {
      this.dueMicros = nowMicros() + delayMicros;
      this.action = action;
      this.scheduled = thread.schedule(() -> run(this::ring), delayMicros, TimeUnit.MICROSECONDS);
    }

    private void ring() {
      for (LongConsumer first : beforeTimers) {
        first.accept(nowMicros() - dueMicros);
      }
      if (!cancelled && !stopped) {
        action.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      scheduled.cancel(false);
    }
  }
}
