package dev.allot.exec.run;

import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.Spawn;
import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.keep.KeptRun;
import dev.allot.exec.limit.CellGroups;
import dev.allot.exec.limit.CpuShare;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Looks at a task's use of the CPU now and then, and gives its cgroup the weight that follows. */
public final class CpuWatch {
  /** A task has its full weight this long. The period doubles, so brief tasks are seen too. */
  private static final long FIRST_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long USUAL_PERIOD_NANOS =
      TimeUnit.MILLISECONDS.toNanos(CpuShare.USUAL_SPAN_MS);
  private static final long LONGEST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int REST_PER_LOOK = 50;

  /** A task that sleeps is left alone for this part of the time that it has slept. */
  private static final int IDLE_PER_REST = 4;

  private final Cell cell;
  private final Spawn spawn;
  private final CpuShare share;
  private long lookedAtNanos;
  private long periodNanos = FIRST_PERIOD_NANOS;
  private long lastLookNanos;
  private long earlierCpuMicros;
  private long cpuMs;
  private int runnable;
  private volatile long keptFromCpuMs;
  private volatile long unsureMs;
  private volatile long usedMs;
  private long countedAtNanos;
  private long idleNanos;
  private KeptRun.Gauges earlier = KeptRun.Gauges.NONE;

  public CpuWatch(Cell cell, Spawn spawn, CpuShare share) {
    this.cell = cell;
    this.spawn = spawn;
    this.share = share;
  }

  public void prepare() throws IOException {
    hurry();
    earlierCpuMicros = cell.groups().cpuMicros();
  }

  /** In place of that, for a task that an earlier process launched. */
  void resume(KeptRun.Parts parts, KeptRun.Gauges gauges) throws IOException {
    hurry();
    earlierCpuMicros = parts.earlierCpuMicros();
    earlier = gauges;
    keptFromCpuMs = gauges.keptFromCpuMs();
    unsureMs = gauges.unsureMs();
    cpuMs = look(1).cpuMs();
    usedMs = cpuMs;
  }

  long earlierCpuMicros() {
    return earlierCpuMicros;
  }

  public void begin() {
    lookedAtNanos = System.nanoTime();
    countedAtNanos = lookedAtNanos;
  }

  /** Returns how long it can be left alone. */
  public long follow(double speed, boolean atOnce) throws IOException {
    if (!cell.groups().hasWeight()) {
      return count(speed);
    }
    long now = System.nanoTime();
    if (atOnce || now - lookedAtNanos >= periodNanos) {
      ProcessTree.Load load = look(speed);
      runnable = load.runnable();
      long tookNanos = System.nanoTime() - now;
      now += tookNanos;
      observe(now, load.cpuMs(), speed);
      share.allowFor(tookNanos / 1e9);
      // One slow look only shows that the peer was held up.
      long restNanos =
          Math.clamp(
              REST_PER_LOOK * Math.min(tookNanos, lastLookNanos),
              Math.min(idleNanos / IDLE_PER_REST, LONGEST_PERIOD_NANOS),
              LONGEST_PERIOD_NANOS);
      lastLookNanos = tookNanos;
      periodNanos = Math.max(Math.min(2 * periodNanos, USUAL_PERIOD_NANOS), restNanos);
    }
    share.hasSpeed(speed);
    if (periodNanos > FIRST_PERIOD_NANOS) {
      cell.groups().setWeight(share.weight(speed));
      cell.groups().setIdle(!share.comesFirst(speed));
    }
    return lookedAtNanos + periodNanos - now;
  }

  /** With no weight to set, it looks only for {@link #usedMs}. */
  private long count(double speed) throws IOException {
    long now = System.nanoTime();
    if (now - countedAtNanos >= LONGEST_PERIOD_NANOS) {
      usedMs = Math.max(usedMs, look(speed).cpuMs());
      countedAtNanos = now;
    }
    return countedAtNanos + LONGEST_PERIOD_NANOS - now;
  }

  /** A walk of its processes costs as much as a launch, and most tasks need none. */
  private ProcessTree.Load look(double speed) throws IOException {
    CellGroups groups = cell.groups();
    if (!groups.countsLoad()) {
      ProcessTree.Load living = walk();
      return new ProcessTree.Load(living.cpuMs() + spawn.cpuMs(), living.runnable());
    }
    int wanting = share.dependsOnRunnable(groups.threads(), speed) ? walk().runnable() : 0;
    return new ProcessTree.Load((groups.cpuMicros() - earlierCpuMicros) / 1000, wanting);
  }

  private ProcessTree.Load walk() {
    return ProcessTree.load(cell.processes().list());
  }

  public void hurry() throws IOException {
    cell.groups().setWeight(share.fullWeight());
    cell.groups().setIdle(false);
  }

  public void toldToEnd() {
    share.toldToEnd();
  }

  /** The last span is long only if the peer was stopped. It is taken to be like the one before. */
  public void end(long endedAtNanos, double speed) {
    if (endedAtNanos - lookedAtNanos > 0) {
      observe(endedAtNanos, spawn.cpuMs(), speed);
    }
  }

  private void observe(long atNanos, long totalCpuMs, double speed) {
    share.observe(
        (atNanos - lookedAtNanos) / 1e9, Math.max(0, totalCpuMs - cpuMs) / 1e3, runnable, speed);
    idleNanos = totalCpuMs == cpuMs && runnable == 0 ? idleNanos + atNanos - lookedAtNanos : 0;
    lookedAtNanos = atNanos;
    cpuMs = totalCpuMs;
    usedMs = Math.max(usedMs, totalCpuMs);
    keptFromCpuMs = earlier.keptFromCpuMs() + share.keptFromCpuMs();
    unsureMs = earlier.unsureMs() + share.unsureMs();
  }

  /** Whether it used no CPU between the last two looks. */
  public boolean asleep() {
    return idleNanos > 0;
  }

  /** Any thread may ask. */
  public long keptFromCpuMs() {
    return keptFromCpuMs;
  }

  /** The same. */
  public long usedMs() {
    return usedMs;
  }

  /** The same. */
  public long unsureMs() {
    return unsureMs;
  }
}
