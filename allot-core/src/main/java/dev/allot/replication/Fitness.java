package dev.allot.replication;

import dev.allot.env.Context;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The health of this peer's disk. A damaged store is erased, and heals from the other replicas. A
 * full or failing one keeps its data, and gives up its duties until it can be written again.
 */
final class Fitness {
  private static final long PROBE_PERIOD_MS = 1000;
  private static final long MIN_BENCHED_MS = 10_000;
  private static final long MAX_BENCHED_MS = 640_000;
  private static final byte[] PROBE_KEY = {-1, -1};

  /** Enough that a disk with a few free blocks does not pass. */
  private static final int PROBE_BYTES = 256 << 10;

  private final Context context;
  private @Nullable String failure;
  private @Nullable String damage;
  private Lapses lapses = new Lapses(0, 0);
  private long nextProbeMs;
  private long benchedMs = MIN_BENCHED_MS / 2;
  private long benchedUntilMs;
  private boolean benched;
  private boolean roomMade;

  Fitness(Context context) {
    this.context = context;
  }

  Lapses lapses() {
    return lapses;
  }

  boolean failing() {
    return failure != null;
  }

  void faulted(DiskException cause, long epoch) {
    if (!cause.damaged()) {
      noteFailure(cause);
      return;
    }
    damage = cause.getMessage();
    lapses = new Lapses(epoch, lapses.reopenedEpoch());
    context.trace().log("the store is damaged (" + damage + "); erasing it to copy it afresh");
    erase();
  }

  /** A full store cannot even write deletions, so the only way to make room is to erase it. */
  boolean makeRoom() {
    if (failure == null || roomMade) {
      return false;
    }
    roomMade = true;
    erase();
    return true;
  }

  /** Tries a failing disk now and then. Reopening it also lets other peers read from it. */
  void probe(GroupCommit disk, long epoch, Runnable onReopened, Runnable onRecovered) {
    if (failure == null || context.loop().nowMs() < nextProbeMs) {
      return;
    }
    nextProbeMs = context.loop().nowMs() + PROBE_PERIOD_MS;
    if (context.store().reopen()) {
      lapses = new Lapses(lapses.erasedEpoch(), epoch);
      onReopened.run();
    }
    disk.add(Mutation.put(PROBE_KEY, new byte[PROBE_BYTES]));
    disk.add(Mutation.delete(PROBE_KEY));
    disk.afterSync(
        () -> {
          if (failure != null) {
            failure = null;
            context.trace().log("the disk can be written again");
            onRecovered.run();
          }
        });
  }

  /** A peer that is benched again soon sits out twice as long, so that duties do not flap. */
  void setBenched(boolean nowBenched) {
    long nowMs = context.loop().nowMs();
    if (nowBenched && !benched) {
      boolean relapse = nowMs < benchedUntilMs + 2 * benchedMs && benchedUntilMs > 0;
      benchedMs = relapse ? Math.min(2 * benchedMs, MAX_BENCHED_MS) : MIN_BENCHED_MS;
      benchedUntilMs = nowMs + benchedMs;
      context.trace().log("giving up shard duties for a while, as this peer holds them up");
    }
    benched = nowBenched;
  }

  boolean benched() {
    return benched;
  }

  boolean mayReturn() {
    return benched && failure == null && context.loop().nowMs() >= benchedUntilMs;
  }

  void healed() {
    damage = null;
  }

  List<String> complaints() {
    List<String> complaints = new ArrayList<>();
    if (failure != null) {
      complaints.add(
          "This peer's disk cannot be written (" + failure + "), so it holds no shards.");
    }
    if (damage != null) {
      complaints.add("This peer's store was damaged (" + damage + ") and heals from the others.");
    }
    return complaints;
  }

  private void erase() {
    try {
      context.store().erase();
    } catch (DiskException e) {
      noteFailure(e);
    }
  }

  private void noteFailure(DiskException cause) {
    if (failure == null) {
      roomMade = false;
      context.trace().log("the disk cannot be written (" + cause.getMessage() + ")");
      nextProbeMs = context.loop().nowMs() + PROBE_PERIOD_MS;
    }
    failure = String.valueOf(cause.getMessage());
  }
}
