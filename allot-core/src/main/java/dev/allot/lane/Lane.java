package dev.allot.lane;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node of the weight tree: a leaf, which holds tasks, or a group. Its id and shards never change
 * while it lives. Once it has died, a new lane may get its id.
 *
 * @param cap the most slots in use under it, or {@link #NO_CAP}
 * @param capVersion the tree version that last changed the cap
 * @param shards where a leaf's tasks live; empty for a group
 * @param open false once it has left the lane file: it takes no tasks, but runs those that it has.
 *     It never opens again.
 * @param account its own setting; see {@link LaneTree#accountOf}
 * @param timeLimitMs its own setting; see {@link LaneTree#timeLimitMsOf}
 * @param serial counts the lanes that the pool has made, so no two ever share one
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
    boolean open,
    @Nullable String account,
    @Nullable Long timeLimitMs,
    long serial) {

  public static final int ROOT = 0;
  public static final int NO_CAP = Integer.MAX_VALUE;
  public static final long DEFAULT_MAX_WAITING = 20_000_000;

  /** Starts what is added to a removed lane's name when a new lane takes it. No name has one. */
  static final String FORMER = "~";

  private static final Pattern FORMER_MARKS = Pattern.compile(FORMER + "\\d+");

  /** A lane that was stored without a serial is from when ids never repeated. */
  public Lane {
    serial = serial == 0 ? id : serial;
  }

  /** What stands for an id that no lane has now. It outdates the permits of every earlier cap. */
  static Lane vacant(int id, long treeVersion) {
    return new Lane(
        id, ROOT, FORMER + id, 1, NO_CAP, treeVersion, false, List.of(), 0, false, null, null, -1);
  }

  Lane closed(int newParent, String newPath, boolean nowPaused) {
    return new Lane(
        id,
        newParent,
        newPath,
        weight,
        cap,
        capVersion,
        nowPaused,
        shards,
        maxWaiting,
        false,
        account,
        timeLimitMs,
        serial);
  }

  /** The path that its tasks were sent to, even if that has since passed to another lane. */
  public String sentTo() {
    return FORMER_MARKS.matcher(path).replaceAll("");
  }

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
