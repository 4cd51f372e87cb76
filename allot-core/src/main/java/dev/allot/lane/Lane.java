package dev.allot.lane;

import com.google.common.hash.Hashing;
import java.util.List;

/**
 * A node of the weight tree: a leaf, which holds tasks, or a group. Its id and shards never change.
 *
 * @param cap the most slots in use under it, or {@link #NO_CAP}
 * @param capVersion the tree version that last changed the cap
 * @param shards where a leaf's tasks live; empty for a group
 * @param open false once it has left the lane file: it takes no tasks, but runs those that it has
 */
public record Lane(
    int id,
    int parent,
    String path,
    double weight,
    int cap,
    long capVersion,
    boolean paused,
    List<Integer> shards,
    long maxWaiting,
    boolean open) {

  public static final int ROOT = 0;
  public static final int NO_CAP = Integer.MAX_VALUE;
  public static final long DEFAULT_MAX_WAITING = 20_000_000;

  public boolean leaf() {
    return !shards.isEmpty();
  }

  /** The shard that holds the task with this key, for as long as the pool exists. */
  public int shardOf(String key) {
    int hash = Hashing.murmur3_32_fixed().hashUnencodedChars(key).asInt();
    return shards.get(Math.floorMod(hash, shards.size()));
  }

  /**
   * A shard's part of the lane's limit. Every shard takes one task at least, or some keys never
   * could.
   */
  public long maxWaitingOn(int shard) {
    long extra = shards.indexOf(shard) < maxWaiting % shards.size() ? 1 : 0;
    return Math.max(1, maxWaiting / shards.size() + extra);
  }

  /** Whether {@code path} is {@code subtree} or lies under it. The empty path is the root. */
  public static boolean within(String path, String subtree) {
    if (subtree.isEmpty() || path.equals(subtree)) {
      return true;
    }
    return path.startsWith(subtree) && path.charAt(subtree.length()) == '/';
  }
}
