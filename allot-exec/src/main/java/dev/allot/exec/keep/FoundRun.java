package dev.allot.exec.keep;

import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.env.RecoveredRun;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.keep.RunSlots.Slot;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.output.OutputPipe;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A run, or only its outcome, as an earlier process left it with a {@link Holder}. */
public final class FoundRun {
  // The order in which a holder has them. The file of the RunSlots is the first.
  private static final int CELLS_ZYGOTE = 1;
  private static final int CELL = 2;
  private static final int STDOUT = 3;
  private static final int STDERR = STDOUT + OutputPipe.Kept.DESCRIPTORS;
  private static final int RELAYS = STDERR + OutputPipe.Kept.DESCRIPTORS;

  public final KeptRun kept;
  private final byte[] claim;
  private final byte @Nullable [] outcome;
  private final Holder earlier;
  private final List<Descriptor> held;
  private final @Nullable Alive alive;
  private @Nullable Cell cell;

  private record Alive(KeptRun.Parts parts, KeptRun.Gauges gauges, KeptRun.TimedProgress timed) {}

  /** Throws if it must not go on. */
  FoundRun(Holder.Reached reached, long frozenAtNanos, KeptRun kept) throws IOException {
    this.kept = kept;
    earlier = reached.holder();
    held = reached.held();
    var saved = new RunSlots(held.getFirst());
    claim = saved.require(Slot.CLAIM);
    outcome = saved.get(Slot.OUTCOME);
    alive = outcome == null ? read(saved, frozenAtNanos) : null;
  }

  private static Alive read(RunSlots saved, long frozenAtNanos) throws IOException {
    if (saved.get(Slot.BAR) != null || saved.get(Slot.DOUBT) != null) {
      throw new IOException("it was ending, or had steps or entered commands");
    }
    var timed = Codec.PLAIN.decode(saved.require(Slot.PROGRESS), KeptRun.TimedProgress.class);
    if (timed.frozenAtNanos() == 0) {
      long savedAtNanos = timed.savedAtNanos();
      timed =
          new KeptRun.TimedProgress(
              timed.progress(), savedAtNanos, Math.max(savedAtNanos, frozenAtNanos));
      saved.putRecord(Slot.PROGRESS, timed);
    }
    return new Alive(
        Codec.PLAIN.decode(saved.require(Slot.PARTS), KeptRun.Parts.class),
        Codec.PLAIN.decode(saved.require(Slot.GAUGES), KeptRun.Gauges.class),
        timed);
  }

  /** Null if it is over. */
  Cell.@Nullable Saved savedCell() {
    return alive == null ? null : alive.parts().cell();
  }

  /** From here on it ends with this launcher, and no longer with the earlier one. */
  void moveTo(CellMaker maker) throws IOException {
    try {
      if (alive == null) {
        kept.resume(maker.zygote(), earlier.socket(), held.subList(0, 1));
        held.subList(1, held.size()).forEach(Descriptor::close);
      } else {
        cell = maker.reattach(parts().cell(), held.get(CELL), stdout().spill(), stderr().spill());
        kept.resume(maker.zygote(), earlier.socket(), held);
        // Only holders have it, so the cell cannot outlive the janitor that holds its lease.
        held.get(CELLS_ZYGOTE).close();
      }
    } finally {
      earlier.dismiss();
    }
  }

  /** Kills it. It may wait for the disk. */
  public void destroy(@Nullable CellMaker maker) {
    earlier.dismiss();
    if (cell != null && maker != null) {
      maker.destroy(cell);
    }
    held.subList(kept.begun() ? 1 : 0, held.size()).forEach(Descriptor::close);
    kept.release();
  }

  public Cell cell() {
    return requireNonNull(cell);
  }

  public KeptRun.Parts parts() {
    return requireNonNull(alive).parts();
  }

  public KeptRun.Gauges gauges() {
    return requireNonNull(alive).gauges();
  }

  public OutputPipe.Kept stdout() {
    return OutputPipe.Kept.of(held.subList(STDOUT, STDERR));
  }

  public OutputPipe.Kept stderr() {
    return OutputPipe.Kept.of(held.subList(STDERR, RELAYS));
  }

  /** Where a Slurm job's relays tell of a failure. */
  public @Nullable Descriptor ofRelays() {
    return held.size() > RELAYS ? held.get(RELAYS) : null;
  }

  public RecoveredRun.Saved saved() {
    if (alive == null) {
      return new RecoveredRun.Saved(claim, outcome, new byte[0], 0, 0);
    }
    KeptRun.TimedProgress timed = alive.timed();
    return new RecoveredRun.Saved(
        claim,
        null,
        timed.progress(),
        TimeUnit.NANOSECONDS.toMicros(timed.frozenAtNanos() - timed.savedAtNanos()),
        TimeUnit.NANOSECONDS.toMicros(Math.max(0, System.nanoTime() - timed.frozenAtNanos())));
  }
}
