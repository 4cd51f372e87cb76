package dev.allot.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of the slots that its lane may fill with tasks that are never suspended. All
 * siblings divide the lane's sure share alike, from the same gossip.
 */
final class PinnedQuota {
  /** A part grows only once the siblings have had this long to hear that theirs shrank. */
  private static final long NOTICE_MS = 1_000;

  private long slots = -1;
  private long raisedTo;
  private long raisedAtMs;

  private record Sibling(int index, PartitionLoad.Pinned pinned) {}

  long slots() {
    return slots;
  }

  void follow(PoolLoad load, int lane, List<Integer> shards, int shard, double sure, long nowMs) {
    long part =
        divide(load, lane, shards, shards.indexOf(shard), Math.max(1, (long) (sure + 1e-6)));
    if (slots < 0 || part <= slots) {
      slots = part;
      raisedTo = part;
    } else if (raisedTo == slots) {
      raisedTo = part;
      raisedAtMs = nowMs;
    } else {
      raisedTo = Math.min(raisedTo, part);
      slots = nowMs - raisedAtMs >= NOTICE_MS ? raisedTo : slots;
    }
  }

  /** Each keeps what it runs. The rest goes to those that wait, and then evenly ahead of need. */
  private static long divide(PoolLoad load, int lane, List<Integer> shards, int own, long quota) {
    List<Sibling> siblings = new ArrayList<>();
    long left = quota;
    for (int index = 0; load.total(lane).anyPinned && index < shards.size(); index++) {
      PartitionLoad.Pinned pinned = pinnedOf(load.of(shards.get(index), lane));
      if (pinned != null) {
        siblings.add(new Sibling(index, pinned));
        left -= pinned.claimed();
      }
    }
    siblings.sort(Comparator.comparingLong(sibling -> sibling.pinned().claimed()));
    long part = 0;
    for (Sibling sibling : siblings) {
      PartitionLoad.Pinned pinned = sibling.pinned();
      // A task that is wider than the whole quota runs alone, or it never would.
      long fitting = left == quota ? Math.max(left, pinned.width()) : Math.max(0, left);
      long more = fitting < pinned.width() ? 0 : Math.min(fitting, pinned.waiting());
      left -= more;
      part += sibling.index() == own ? pinned.claimed() + more : 0;
    }
    return part + (Math.max(0, left) + own) / Math.max(1, shards.size());
  }

  private static PartitionLoad.@Nullable Pinned pinnedOf(@Nullable PartitionLoad load) {
    return load == null ? null : load.pinned();
  }
}
