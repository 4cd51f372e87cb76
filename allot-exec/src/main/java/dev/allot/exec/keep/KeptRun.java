package dev.allot.exec.keep;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.env.RunHandle;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.cell.Spawn;
import dev.allot.exec.host.Zygote;
import dev.allot.exec.keep.RunSlots.Slot;
import dev.allot.exec.linux.Descriptor;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One run's {@link RunSlots} and {@link Holder}. It does nothing until the worker asks, so a brief
 * run costs nothing. If anything fails, the run merely ends with its peer.
 */
public final class KeptRun implements RunHandle {
  private static final byte[] SET = {1};
  private static final byte[] EMPTY = {};

  private final Executor background;
  private final Log log;

  /** Guards the descriptors on their way to a holder. It may be held while a disk hangs. */
  private final Object holding = new Object();

  private volatile @Nullable RunSlots saved;
  private volatile @Nullable Holder holder;
  private volatile boolean barred;
  private volatile boolean ending;
  private boolean hasProgress;
  private boolean detached;

  /** What never changes of a run. The times are the host's monotonic clock's. */
  @Since(7)
  public record Parts(
      Cell.Saved cell,
      Spawn.Saved spawn,
      long earlierCpuMicros,
      long goAtNanos,
      long beganAtNanos,
      long inputBytes) {}

  /** What its time limit, charge and result need of its past. */
  @Since(7)
  public record Gauges(
      long keptFromCpuMs, long unsureMs, long peakBytes, long heldBackMs, long heldUpMicros) {
    public static final Gauges NONE = new Gauges(0, 0, 0, 0, 0);
  }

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
      put(Slot.CLAIM, claim);
    } catch (IOException e) {
      failed(e);
    }
  }

  /** Has a holder of this process take over from an earlier one's. */
  void resume(Zygote zygote, Path socket, List<Descriptor> held) throws IOException {
    holder = Holder.start(zygote, socket, held);
    synchronized (this) {
      saved = new RunSlots(held.getFirst());
      hasProgress = true;
    }
  }

  public boolean begun() {
    return saved != null;
  }

  /** Starts the holder in the background, with what {@code streams} answers there. */
  public void hold(CellMaker maker, Cell cell, Parts parts, Callable<List<Descriptor>> streams) {
    put(Slot.PARTS, Codec.PLAIN.encode(parts));
    background.execute(
        () -> {
          synchronized (holding) {
            RunSlots file = saved;
            if (!detached && !barred && file != null) {
              startHolder(maker, cell, file, streams);
            }
          }
        });
  }

  private void startHolder(
      CellMaker maker, Cell cell, RunSlots file, Callable<List<Descriptor>> streams) {
    try {
      List<Descriptor> held = new ArrayList<>();
      held.addAll(List.of(file.file(), maker.zygote().connection(), cell.first().connection()));
      held.addAll(streams.call());
      holder = Holder.start(maker.zygote(), Path.of(cell.files().onHost() + Holder.SUFFIX), held);
    } catch (Exception e) {
      failed(e);
    }
  }

  /** Call it before any descriptor of the run is closed. */
  public void detach() {
    ending = true;
    synchronized (holding) {
      detached = true;
    }
  }

  /** For good, as it has something that only this process can serve. Its outcome is still kept. */
  public synchronized void bar() {
    barred = true;
    put(Slot.BAR, SET);
  }

  /** A cell says only once how its task ended, so a crash just after that is read loses the run. */
  public void beforeReply() {
    put(Slot.DOUBT, SET);
  }

  public void afterReply(boolean toldOfEnd) {
    if (toldOfEnd) {
      ending = true;
    } else {
      put(Slot.DOUBT, EMPTY);
    }
  }

  public void saveGauges(Gauges gauges) {
    put(Slot.GAUGES, Codec.PLAIN.encode(gauges));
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
    return holder != null && hasProgress && !barred && !ending;
  }

  @Override
  public synchronized void release() {
    bar();
    put(Slot.OUTCOME, EMPTY);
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

  /** Stale progress must not be recovered, and a file that is cut to nothing has none. */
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
