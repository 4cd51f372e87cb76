package dev.allot.exec.keep;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Since;
import dev.allot.api.Step;
import dev.allot.codec.Codec;
import dev.allot.env.RunHandle;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.cell.Spawn;
import dev.allot.exec.keep.RunSlots.Slot;
import dev.allot.exec.linux.Descriptor;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run's {@link RunSlots} and {@link Holder}. It does nothing until the worker asks, so a brief
 * run costs nothing. If anything fails, the run merely ends with its peer.
 */
public final class KeptRun implements RunHandle {
  private static final byte[] SET = {1};
  private static final byte[] EMPTY = {};

  /** A bar for 0.9.0 alone, which would hang at a gap in the output, or pass it off as zeros. */
  static final byte[] HAS_GAP = {2};

  private final Executor background;
  private final Log log;

  /** Guards the descriptors on their way to a holder. It may be held while a disk hangs. */
  private final Object holding = new Object();

  private volatile @Nullable RunSlots saved;
  private volatile @Nullable Holder holder;
  private volatile boolean barred;
  private volatile boolean ending;
  private volatile boolean awaitsStore;
  private volatile BooleanSupplier left = () -> false;
  private volatile BooleanSupplier visited = () -> false;
  private @Nullable CellMaker maker;
  private @Nullable Gauges gauges;
  private @Nullable Steps steps;
  private byte[] mainReply = EMPTY;
  private int calls;
  private boolean hasGap;
  private boolean sealed;
  private boolean hasProgress;
  private boolean detached;

  /** What never changes of a run. The times are the host's monotonic clock's. */
  @Since(7)
  public record Parts(
      List<String> groups,
      Cell.Saved cell,
      Spawn.Saved spawn,
      @Nullable Image image,
      long earlierCpuMicros,
      long goAtNanos,
      long beganAtNanos,
      long inputBytes) {}

  @Since(7)
  public record Image(String root, Map<String, String> variables, long bytes) {}

  /** What its time limit, charge and result need of its past. */
  @Since(7)
  public record Gauges(
      long keptFromCpuMs,
      long unsureMs,
      long peakBytes,
      long heldBackMs,
      long heldUpMicros,
      long enteredCpuMs) {
    public static final Gauges NONE = new Gauges(0, 0, 0, 0, 0, 0);
  }

  /** A Slurm job between two calls of its srun. */
  @Since(7)
  public record Steps(
      String secret,
      int nextNumber,
      List<Step> ended,
      List<Long> relayPids,
      @Nullable String outputFailure) {}

  /** All of its end that needed its cell. */
  @Since(7)
  public record Ending(
      int code,
      @Nullable String reason,
      long cpuMs,
      long peakMemoryMb,
      @Nullable String collected,
      @Nullable String uncollected,
      long atNanos) {}

  /**
   * @param frozenAtNanos 0 unless a process has recovered the run since, and not yet resumed it
   */
  @Since(7)
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record TimedProgress(byte[] progress, long savedAtNanos, long frozenAtNanos) {}

  public KeptRun(Executor background, Log log) {
    this.background = background;
    this.log = log;
  }

  public synchronized void begin(byte[] claim) {
    try {
      saved = barred ? null : new RunSlots(Descriptor.inMemory("allot-run"));
      put(Slot.BAR, hasGap ? HAS_GAP : EMPTY);
      put(Slot.CLAIM, claim);
      put(Slot.MAIN_REPLY, mainReply);
      put(Slot.BUSY, calls > 0 ? SET : EMPTY);
      put(Slot.STEPS, steps == null ? EMPTY : Codec.PLAIN.encode(steps));
    } catch (IOException e) {
      failed(e);
    }
  }

  /** Has a holder of this process take over from an earlier one's. */
  void resume(CellMaker heir, Path socket, List<Descriptor> held) throws IOException {
    holder = Holder.start(heir, socket, held);
    maker = heir;
    synchronized (this) {
      saved = new RunSlots(held.getFirst());
      hasProgress = true;
    }
  }

  public boolean begun() {
    return saved != null;
  }

  /** Starts the holder in the background, with what {@code streams} answers there. */
  public void hold(CellMaker owner, Cell cell, Parts parts, Callable<List<Descriptor>> streams) {
    put(Slot.PARTS, Codec.PLAIN.encode(parts));
    background.execute(
        () -> {
          synchronized (holding) {
            RunSlots file = saved;
            if (!detached && !barred && file != null) {
              maker = owner;
              startHolder(owner, cell, file, streams);
            }
          }
        });
  }

  private void startHolder(
      CellMaker owner, Cell cell, RunSlots file, Callable<List<Descriptor>> streams) {
    try {
      List<Descriptor> held = new ArrayList<>(List.of(file.file(), owner.zygote().connection()));
      held.addAll(cell.toHold());
      held.addAll(streams.call());
      Path socket = owner.cellsFolder().resolve(UUID.randomUUID() + Holder.SUFFIX);
      holder = Holder.start(owner, socket, held);
    } catch (Exception e) {
      failed(e);
    }
  }

  /** Adds to what its holder has, if {@code publish} answers that a later one will find it. */
  public boolean holdAlso(Descriptor more, BooleanSupplier publish) {
    synchronized (holding) {
      Holder last = holder;
      boolean wanted = publish.getAsBoolean();
      try {
        if (wanted && last != null) {
          holder = last.withMore(requireNonNull(maker), more);
        }
      } catch (IOException e) {
        failed(e);
      }
      return wanted;
    }
  }

  /** Call it before any descriptor of the run is closed. */
  public void detach() {
    ending = true;
    seal(false);
    synchronized (holding) {
      detached = true;
    }
  }

  /** Its processes have ended, and the next process can store its files as well as this one. */
  public void awaitsStore() {
    awaitsStore = true;
  }

  /** Says how to know that this process is about to end, and leaves its runs to the next. */
  public void setLeft(BooleanSupplier test) {
    left = test;
  }

  /** What fails as the process ends is not the run's end, so its thread must go no further. */
  private void stopIfLeft() {
    while (begun() && left.getAsBoolean()) {
      LockSupport.park();
    }
  }

  /** Its cell can serve no later process. Its ending and its outcome are still kept. */
  public void bar() {
    stopIfLeft();
    barred = true;
    put(Slot.BAR, SET);
  }

  /** Comes before any file says so. */
  public synchronized void mayHaveGap() {
    hasGap = true;
    if (!barred) {
      put(Slot.BAR, HAS_GAP);
    }
  }

  /** Until {@link #endCall}, it depends on what only this process knows. It waits while sealed. */
  public synchronized void beginCall() throws InterruptedException {
    while (sealed) {
      wait();
    }
    calls++;
    put(Slot.BUSY, SET);
  }

  public synchronized void endCall(Steps now) {
    saveSteps(now);
    put(Slot.BUSY, --calls > 0 ? SET : EMPTY);
  }

  public synchronized void saveSteps(Steps now) {
    steps = now;
    if (begun()) {
      put(Slot.STEPS, Codec.PLAIN.encode(now));
    }
  }

  /** Says how to know of commands that have entered it, which end with this process. */
  public void setVisited(BooleanSupplier test) {
    visited = test;
  }

  /** A cell tells of each end once, so this comes before the reply leaves the connection. */
  public synchronized void saveReply(byte[] reply, boolean last) {
    mainReply = last ? mainReply : reply;
    put(last ? Slot.LAST_REPLY : Slot.MAIN_REPLY, reply);
  }

  public synchronized void saveGauges(Gauges now) {
    if (!now.equals(gauges)) {
      gauges = now;
      put(Slot.GAUGES, Codec.PLAIN.encode(now));
    }
  }

  public void saveTerminated() {
    put(Slot.TERMINATED, SET);
  }

  public void saveEnding(Ending end) {
    stopIfLeft();
    put(Slot.ENDING, Codec.PLAIN.encode(end));
  }

  @Override
  public synchronized void save(byte @Nullable [] progress) {
    hasProgress = progress != null;
    put(
        Slot.PROGRESS,
        progress == null
            ? EMPTY
            : Codec.PLAIN.encode(new TimedProgress(progress, System.nanoTime(), 0)));
  }

  @Override
  public void saveOutcome(byte[] outcome) {
    put(Slot.OUTCOME, outcome);
  }

  @Override
  public synchronized boolean holds() {
    return holder != null && hasProgress && !barred && (!ending || awaitsStore) && calls == 0;
  }

  @Override
  public boolean visited() {
    return visited.getAsBoolean();
  }

  @Override
  public synchronized void seal(boolean wanted) {
    sealed = wanted && !ending;
    notifyAll();
  }

  @Override
  public synchronized void release() {
    barred = true;
    put(Slot.CLAIM, EMPTY);
    background.execute(this::dismiss);
  }

  private void dismiss() {
    synchronized (holding) {
      Holder last = holder;
      holder = null;
      if (last != null) {
        last.dismiss();
        var _ = last.socket().toFile().delete();
      }
      synchronized (this) {
        if (saved != null) {
          requireNonNull(saved).file().close();
          saved = null;
        }
      }
    }
  }

  private synchronized void put(Slot slot, byte[] content) {
    RunSlots file = saved;
    try {
      if (file != null) {
        file.put(slot, content);
      }
    } catch (IOException e) {
      failed(e);
    }
  }

  /** Stale progress must not be recovered, and a file that is cut to nothing has no claim. */
  private synchronized void failed(Exception cause) {
    log.sayRarely("keep", "a task will not outlive this peer's process: " + cause);
    barred = true;
    RunSlots file = saved;
    try {
      if (file != null) {
        file.file().truncate();
      }
    } catch (IOException _) {
      // It takes no memory, so it does not fail.
    }
  }
}
