package dev.allot.exec.keep;

import static java.util.Objects.requireNonNull;

import dev.allot.env.RecoveredRun;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.host.Vigil;
import dev.allot.exec.image.ImageLease;
import dev.allot.exec.keep.RunSlots.Slot;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.output.OutputPipe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an earlier process left with a {@link Holder}: a run in its cell, or else how its command
 * ended, or only the outcome that the worker made of that.
 */
public final class FoundRun {
  // The order in which a holder has them. The file of the RunSlots is the first.
  private static final int CELLS_ZYGOTE = 1;
  private static final int CELL = 2;
  private static final int PID_RANGE = 3;
  private static final int STDOUT = 4;
  private static final int STDERR = STDOUT + OutputPipe.Kept.DESCRIPTORS;
  private static final int STEPS = STDERR + OutputPipe.Kept.DESCRIPTORS;

  public final KeptRun kept;
  private final Holder earlier;
  private final List<Descriptor> held;
  private final byte[] claim;
  private final byte @Nullable [] outcome;
  private final KeptRun.Parts parts;
  private final KeptRun.Gauges gauges;
  private final KeptRun.@Nullable Steps steps;
  private final KeptRun.@Nullable Ending ending;
  private final KeptRun.TimedProgress timed;
  private final List<byte[]> replies;
  private final boolean ended;
  private final boolean terminated;
  private @Nullable Cell cell;
  private volatile @Nullable ImageLease image;

  /** Throws if it must not go on. */
  FoundRun(Holder.Reached reached, Vigil vigil, KeptRun kept) throws IOException {
    this.kept = kept;
    earlier = reached.holder();
    held = reached.held();
    var saved = new RunSlots(held.getFirst());
    claim = saved.require(Slot.CLAIM);
    parts = saved.require(Slot.PARTS, KeptRun.Parts.class);
    gauges = saved.require(Slot.GAUGES, KeptRun.Gauges.class);
    outcome = saved.get(Slot.OUTCOME);
    ending = saved.get(Slot.ENDING, KeptRun.Ending.class);
    if (outcome == null && saved.get(Slot.PROGRESS) == null) {
      throw new IOException("it had been told to end");
    }
    byte[] bar = saved.get(Slot.BAR);
    if (outcome == null && ending == null && bar != null && !Arrays.equals(bar, KeptRun.HAS_GAP)) {
      throw new IOException("it was being killed");
    }
    if (outcome == null && ending == null && saved.get(Slot.BUSY) != null) {
      throw new IOException("it had a step running");
    }

    if (!Objects.equals(earlier.socket().getParent(), Path.of(parts.cell().folder()).getParent())) {
      throw new IOException("the data folder has moved");
    }
    steps = outcome == null ? saved.get(Slot.STEPS, KeptRun.Steps.class) : null;
    terminated = saved.get(Slot.TERMINATED) != null;
    ended = ending != null || saved.get(Slot.LAST_REPLY) != null;
    replies =
        Stream.of(saved.get(Slot.MAIN_REPLY), saved.get(Slot.LAST_REPLY))
            .filter(Objects::nonNull)
            .toList();
    timed = outcome == null ? stopClock(saved, vigil) : new KeptRun.TimedProgress(claim, 0, 0);
  }

  private static KeptRun.TimedProgress stopClock(RunSlots saved, Vigil vigil) throws IOException {
    var timed = saved.require(Slot.PROGRESS, KeptRun.TimedProgress.class);
    if (timed.frozenAtNanos() == 0) {
      long frozenAtNanos = Math.max(timed.savedAtNanos(), vigil.frozenAtNanos());
      timed = new KeptRun.TimedProgress(timed.progress(), timed.savedAtNanos(), frozenAtNanos);
      saved.putRecord(Slot.PROGRESS, timed);
    }
    return timed;
  }

  /** Null if it is over. */
  Cell.@Nullable Saved savedCell() {
    return outcome == null && ending == null ? parts.cell() : null;
  }

  /** From here on it ends with this launcher, and no longer with the earlier one. */
  void moveTo(CellMaker maker) throws IOException {
    if (savedCell() != null) {
      cell = maker.reattach(parts.cell(), held.get(CELL), stdout().spill(), stderr().spill());
    }
    kept.resume(maker, earlier.socket(), held);
    earlier.dismiss();
    // Only holders have it, so the cell cannot outlive the janitor that holds its lease.
    held.get(CELLS_ZYGOTE).close();
    held.get(PID_RANGE).close();
    if (outcome != null) {
      closeStreams();
    }
  }

  /** Kills it. It may wait for the disk. */
  public void destroy(@Nullable CellMaker maker) {
    earlier.dismiss();
    if (cell != null && maker != null) {
      maker.destroy(cell);
    }
    closeStreams();
    if (!kept.begun()) {
      held.getFirst().close();
    }
    ImageLease lease = takeImage();
    if (lease != null) {
      lease.close();
    }
    kept.release();
  }

  /** For one that no cell and no supervisor takes over. */
  public void closeStreams() {
    held.subList(1, held.size()).forEach(Descriptor::close);
  }

  public Cell cell() {
    return requireNonNull(cell);
  }

  public KeptRun.Parts parts() {
    return parts;
  }

  public KeptRun.Gauges gauges() {
    return gauges;
  }

  public KeptRun.@Nullable Steps steps() {
    return steps;
  }

  public KeptRun.@Nullable Ending ending() {
    return ending;
  }

  /** Whether it has had SIGTERM, so that all its processes are in their grace period. */
  public boolean terminated() {
    return terminated;
  }

  /** Those of its cell that told of an end. */
  public List<byte[]> replies() {
    return replies;
  }

  /** The image that its cell has mounted. */
  public KeptRun.@Nullable Image image() {
    return savedCell() == null ? null : parts.image();
  }

  public void holdImage(ImageLease lease) {
    image = lease;
  }

  public @Nullable ImageLease takeImage() {
    ImageLease lease = image;
    image = null;
    return lease;
  }

  public OutputPipe.Kept stdout() {
    return OutputPipe.Kept.of(held.subList(STDOUT, STDERR));
  }

  public OutputPipe.Kept stderr() {
    return OutputPipe.Kept.of(held.subList(STDERR, STEPS));
  }

  /** A Slurm job's listener, and then the connection of its relays, if it has any. */
  public List<Descriptor> ofSteps() {
    return held.subList(STEPS, held.size());
  }

  public RecoveredRun.Saved saved() {
    return new RecoveredRun.Saved(
        claim,
        outcome,
        timed.progress(),
        ended,
        TimeUnit.NANOSECONDS.toMicros(timed.frozenAtNanos() - timed.savedAtNanos()),
        TimeUnit.NANOSECONDS.toMicros(Math.max(0, System.nanoTime() - timed.frozenAtNanos())));
  }
}
