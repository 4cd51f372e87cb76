package dev.allot.testkit;

import dev.allot.env.BulkLine;
import dev.allot.env.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.DoubleConsumer;

/** A loop whose time passes only when a test says so. */
public final class ManualLoop implements Loop {
  private final PriorityQueue<Due> timers =
      new PriorityQueue<>(Comparator.comparingLong(Due::atMicros).thenComparingLong(Due::order));
  private final BulkLine bulk = new BulkLine(this, this::nowMicros);
  public double cpuShare = 1;

  private long cpuMicros;
  private long waitedMicros;
  private long nowMicros;
  private long scheduled;

  private record Due(long atMicros, long order, Runnable action) {}

  public void runForMs(long ms) {
    long untilMicros = nowMicros + ms * 1000;
    while (!timers.isEmpty() && timers.element().atMicros() <= untilMicros) {
      Due due = timers.remove();
      nowMicros = Math.max(nowMicros, due.atMicros());
      due.action().run();
    }
    nowMicros = untilMicros;
  }

  @Override
  public long nowMicros() {
    return nowMicros;
  }

  /** Moves the clock, and runs no timer. */
  public void stallMs(long ms) {
    nowMicros += 1000 * ms;
  }

  /** Counts as work, and moves no clock. */
  public void spendCpuMs(long ms) {
    cpuMicros += 1000 * ms;
  }

  /** Counts as time with work in which the thread had no core. */
  public void waitForCoreMs(long ms) {
    waitedMicros += ms * 1_000;
  }

  @Override
  public long busyMicros() {
    return cpuMicros + waitedMicros;
  }

  @Override
  public long cpuMicros() {
    return cpuMicros;
  }

  @Override
  public void tryCpu(DoubleConsumer onShare) {
    onShare.accept(cpuShare);
  }

  @Override
  public long wallMicros() {
    return nowMicros;
  }

  @Override
  public Timer afterMicros(long delayMicros, Runnable action) {
    Due due = new Due(nowMicros + delayMicros, scheduled++, action);
    timers.add(due);
    return () -> timers.remove(due);
  }

  @Override
  public void inBulk(Object owner, double weight, Runnable step) {
    bulk.add(owner, weight, step);
  }

  @Override
  public void atEndOfTurn(Runnable action) {
    afterMicros(0, action);
  }
}
