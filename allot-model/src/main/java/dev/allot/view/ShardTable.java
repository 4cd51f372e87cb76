package dev.allot.view;

import static java.util.Objects.requireNonNullElse;

import dev.allot.env.PeerId;
import dev.allot.env.Room;
import java.util.List;

/**
 * Which peers hold each shard.
 *
 * @param sidelined members that are slow or whose disks are full, which hold shards only if no
 *     others can
 * @param tightDisks members that say that their disks are short of room
 */
public record ShardTable(
    List<ReplicaSet> sets, List<PeerId> sidelined, List<TightDisk> tightDisks) {
  public static final int USUAL_COUNT = 64;

  private static final int MOST_SIDELINED = 8;

  /** What a member has last said of its disk. */
  public record TightDisk(PeerId member, Room room) {}

  public ShardTable {
    tightDisks = requireNonNullElse(tightDisks, List.of());
  }

  public ShardTable(List<ReplicaSet> sets, List<PeerId> sidelined) {
    this(sets, sidelined, List.of());
  }

  /**
   * When the whole pool is slow, crowding the shards onto fewer peers makes it worse. So those that
   * are sidelined for slowness are a minority: a quarter, but two of five, and never many.
   */
  public static int mostSidelined(int members) {
    return Math.clamp(members / 4, members < ReplicaSet.COPIES + 2 ? 1 : 2, MOST_SIDELINED);
  }

  public Room room(PeerId member) {
    for (TightDisk disk : tightDisks) {
      if (disk.member().equals(member)) {
        return disk.room();
      }
    }
    return Room.AMPLE;
  }

  public ShardTable forgetting(long disk) {
    return new ShardTable(
        sets.stream().map(set -> set.forgetting(disk)).toList(), sidelined, tightDisks);
  }

  public int count() {
    return sets.size();
  }

  public ReplicaSet set(int shard) {
    return sets.get(shard);
  }
}
