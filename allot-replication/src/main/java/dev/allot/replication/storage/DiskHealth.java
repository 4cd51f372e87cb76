package dev.allot.replication.storage;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Context;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
import dev.allot.replication.state.Lapses;
import dev.allot.view.Member;
import dev.allot.view.ShardOverview;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The health of this peer's disk. A damaged store heals from the other replicas, and its files are
 * kept until it has. One that is short of room or failing keeps its data, and gives up its duties.
 */
public final class DiskHealth {
  private static final long PROBE_PERIOD_MS = 1000;
  private static final long MIN_SIDELINED_MS = 10_000;
  private static final long MAX_SIDELINED_MS = 640_000;
  private static final byte[] PROBE_KEY = {-1, -1};

  /** Enough that a disk with a few free blocks does not pass. */
  private static final int PROBE_BYTES = 256 << 10;

  private final Context context;
  private final GroupCommit disk;
  private final PoolMark mark;
  private @Nullable String failure;
  private @Nullable Damage damage;
  private boolean damageRead;
  private Lapses lapses = new Lapses(0, 0, 0);
  private long nextProbeMs;
  private long sidelinedMs = MIN_SIDELINED_MS / 2;
  private long sidelinedUntilMs;
  private boolean sidelined;
  private boolean roomMade;

  public DiskHealth(Context context, GroupCommit disk, PoolMark mark) {
    this.mark = mark;
    this.context = context;
    this.disk = disk;
  }

  public Lapses lapses() {
    readDamage();
    return lapses;
  }

  public boolean failing() {
    return failure != null;
  }

  public Room room() {
    return failing() ? Room.NONE : context.store().room();
  }

  public void faulted(DiskException cause, long epoch) {
    lapses = new Lapses(lapses.damagedEpoch(), lapses.reopenedEpoch(), epoch);
    if (!cause.damaged()) {
      noteFailure(cause);
      return;
    }
    remember(
        new Damage(epoch, String.valueOf(cause.getMessage()), damage != null && damage.forced()));
    context
        .trace()
        .log("the store is damaged (" + cause.getMessage() + "); it heals from the others");
    attempt(
        () -> {
          context.store().salvage();
          requireNonNull(damage).write(disk);
        });
  }

  /** Lets go of a damaged store's files once no shard can need them. */
  public void followHealing(ShardOverview shards, Member self) {
    if (!failing()) {
      readDamage();
    }
    if (damage == null) {
      return;
    }
    if (shards.anyForced() && !damage.forced()) {
      damage = new Damage(damage.epoch(), damage.cause(), true);
      damage.write(disk);
    } else if (shards.wholeSince(damage.epoch(), self)) {
      healed(damage.forced());
    }
  }

  private void healed(boolean byForce) {
    damage = null;
    if (byForce) {
      context.trace().log("recovery was forced, so the folder `damaged` stays until you delete it");
    } else {
      context.trace().log("every shard is whole again; deleting the damaged store");
      attempt(context.store()::discardDamaged);
    }
    if (!failing()) {
      Damage.delete(disk);
    }
  }

  private void readDamage() {
    Damage stored = damageRead ? null : Damage.read(disk);
    damageRead = true;
    if (stored != null) {
      remember(stored);
    }
  }

  private void remember(Damage found) {
    damage = found;
    damageRead = true;
    lapses = new Lapses(found.epoch(), lapses.reopenedEpoch(), lapses.faultedEpoch());
  }

  /** A full store cannot even write deletions, so the only way to make room is to erase it. */
  public boolean makeRoom() {
    if (failure == null || roomMade || mark.foreign() != null) {
      return false;
    }
    roomMade = true;
    attempt(context.store()::erase);
    mark.forget();
    return true;
  }

  /** Tries a failing disk now and then. Reopening it also lets other peers read from it. */
  public void probe(long epoch, Runnable onReopened, Runnable onRecovered) {
    if (failure == null || context.loop().nowMs() < nextProbeMs) {
      return;
    }
    nextProbeMs = context.loop().nowMs() + PROBE_PERIOD_MS;
    if (context.store().reopen()) {
      mark.forget();
      lapses = new Lapses(lapses.damagedEpoch(), epoch, lapses.faultedEpoch());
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

  /** A peer that is sidelined again soon sits out twice as long, so that duties do not flap. */
  public void setSidelined(boolean nowSidelined) {
    long nowMs = context.loop().nowMs();
    if (nowSidelined && !sidelined) {
      boolean relapse = nowMs < sidelinedUntilMs + 2 * sidelinedMs && sidelinedUntilMs > 0;
      sidelinedMs = relapse ? Math.min(2 * sidelinedMs, MAX_SIDELINED_MS) : MIN_SIDELINED_MS;
      sidelinedUntilMs = nowMs + sidelinedMs;
      context
          .trace()
          .log(
              "other peers take over this one's part of the task store for a while, as its disk or network is slow, or its disk is full");
    }
    sidelined = nowSidelined;
  }

  public boolean sidelined() {
    return sidelined;
  }

  public boolean mayReturn() {
    return sidelined && room() == Room.AMPLE && context.loop().nowMs() >= sidelinedUntilMs;
  }

  public List<String> complaints() {
    List<String> complaints = new ArrayList<>();
    if (mark.foreign() != null) {
      complaints.add(
          "This peer's store holds %s, so it keeps no part of this pool's task store. Stop the peer, and move `store` out of its data folder."
              .formatted(mark.foreign()));
    } else if (failure != null) {
      complaints.add(
          "This peer's disk cannot be written ("
              + failure
              + "), so it keeps no part of the task store. Free some space, or repair the disk.");
    }
    if (damage != null) {
      complaints.add(
          "This peer's store was damaged ("
              + damage.cause()
              + "), and is being copied back from other peers. Check its disk.");
    }
    return complaints;
  }

  private void attempt(Runnable onFiles) {
    try {
      onFiles.run();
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
