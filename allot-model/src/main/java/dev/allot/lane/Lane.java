package dev.allot.lane;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Built;
import dev.allot.api.KeyPlaces;
import dev.allot.api.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A node of the weight tree: a leaf, which holds tasks, or a group. Its id never changes while it
 * lives, and its shards are only added to. Once it has died, a new lane may get its id.
 *
 * @param cap the most slots in use under it, or {@link #NO_CAP}
 * @param capVersion the tree version that last changed the cap, or that a forced recovery made
 * @param shards where a leaf's tasks live; empty for a group
 * @param open false once it has left the lane file: it takes no tasks, but runs those that it has.
 *     It never opens again, unless it is {@link LaneTree#dormant}.
 * @param account its own setting; see {@link LaneTree#accountOf}
 * @param timeLimitMs its own setting; see {@link LaneTree#timeLimitMsOf}
 * @param serial counts the lanes that the pool has made, so no two ever share one
 * @param formerWidths the numbers of shards that it had before each time that it spread, rising
 * @param neverSlowed its own setting; see {@link LaneTree#slowable}
 * @param identity see {@link Identities}
 * @param capMint of its cap's permits; without a cap, it only outdates earlier ones
 * @param heldSince the serial of the first in the unbroken row of leaves and groups that have had
 *     its path
 * @param preemptible its own setting; see {@link LaneTree#preemptible}
 * @param fileQuota its own setting; see {@link LaneTree#fileQuotaBytesOf}
 * @param lostAfterMs its own setting; see {@link LaneTree#lostAfterMsOf}
 * @param jobsMaySubmit its own setting; see {@link LaneTree#jobsMaySubmit}
 */
@Value.Builder
@Built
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
    long serial,
    List<Integer> formerWidths,
    boolean neverSlowed,
    long identity,
    CapMint capMint,
    long heldSince,
    @Nullable Boolean preemptible,
    @Nullable String fileQuota,
    @Since(7) @Nullable Long lostAfterMs,
    @Since(7) @Nullable Boolean jobsMaySubmit) {

  public static final int ROOT = 0;
  public static final int DEFAULT_SHARDS = 4;
  public static final int NO_CAP = Integer.MAX_VALUE;
  public static final long DEFAULT_MAX_WAITING = 20_000_000;
  static final String DEFAULT_FILE_QUOTA = "100G";
  static final long DEFAULT_LOST_AFTER_MS = 300_000;

  /** Starts what is added to a removed lane's name when a new lane takes it. No name has one. */
  static final String FORMER = "~";

  private static final Pattern FORMER_MARKS = Pattern.compile(FORMER + "\\d+");

  /** A lane that was stored without a serial is from when ids never repeated. */
  public Lane {
    serial = serial == 0 ? id : serial;
    formerWidths = requireNonNullElse(formerWidths, List.of());
    heldSince = heldSince == 0 ? serial : heldSince;
    identity = identity == 0 ? serial : identity;
    capMint = requireNonNullElse(capMint, CapMint.byId(capVersion));
  }

  /** What stands for an id that no lane has now. It outdates the permits of every earlier cap. */
  static Lane vacant(int id, long treeVersion) {
    return new Lane(
        id,
        ROOT,
        FORMER + id,
        1,
        NO_CAP,
        treeVersion,
        false,
        List.of(),
        0,
        false,
        null,
        null,
        -1,
        List.of(),
        false,
        -1,
        CapMint.byId(treeVersion),
        -1,
        null,
        null,
        null,
        null);
  }

  Lane closed(int newParent, String newPath, boolean nowPaused) {
    return copy().parent(newParent).path(newPath).paused(nowPaused).open(false).build();
  }

  /** With new permits, minted where the last were. */
  Lane withCapVersion(long version) {
    return copy().capVersion(version).capMint(new CapMint(version, capMint.shard())).build();
  }

  Lane withIdentity(long number) {
    return copy().identity(number).build();
  }

  Lane withCapMint(CapMint mint) {
    return copy().capMint(mint).build();
  }

  Lane succeeding(Lane earlier) {
    return copy().heldSince(earlier.heldSince).build();
  }

  /** This group, closed, with the settings of the lane that has or last had its path. */
  Lane closedLike(Lane heir, long treeVersion) {
    return new Lane(
        id,
        parent,
        path,
        weight,
        heir.cap,
        treeVersion,
        heir.paused,
        shards,
        maxWaiting,
        false,
        heir.account,
        heir.timeLimitMs,
        serial,
        formerWidths,
        heir.neverSlowed,
        identity,
        heir.cap == NO_CAP ? CapMint.byId(treeVersion) : capMint,
        heldSince,
        heir.preemptible,
        heir.fileQuota,
        heir.lostAfterMs,
        heir.jobsMaySubmit);
  }

  /** This leaf under a group of its own path, from which it inherits every setting. */
  Lane dormantUnder(Lane group, double newWeight, long treeVersion) {
    return new Lane(
        id,
        group.id(),
        path,
        newWeight,
        NO_CAP,
        cap == NO_CAP ? capVersion : treeVersion,
        false,
        shards,
        maxWaiting,
        false,
        null,
        null,
        serial,
        formerWidths,
        false,
        identity,
        cap == NO_CAP ? capMint : CapMint.byId(treeVersion),
        heldSince,
        null,
        null,
        null,
        null);
  }

  /**
   * The lane on its shards and those that follow them. The width must be a multiple of the present
   * one, so that a key stays where it is or moves to a new shard, and never between old ones.
   */
  public Lane spreadTo(int width, int shardCount) {
    checkArgument(width > shards.size() && width % shards.size() == 0 && width <= shardCount);
    List<Integer> wider =
        IntStream.range(0, width).mapToObj(i -> (shards.getFirst() + i) % shardCount).toList();
    checkState(wider.subList(0, shards.size()).equals(shards), "a lane's shards are consecutive");
    return copy().shards(wider).formerWidths(widths()).build();
  }

  /** Every number of shards that it has had, rising. */
  List<Integer> widths() {
    return Stream.concat(formerWidths.stream(), Stream.of(shards.size())).toList();
  }

  /** The path that its tasks were sent to, even if that has since passed to another lane. */
  public String sentTo() {
    return FORMER_MARKS.matcher(path).replaceAll("");
  }

  /** Whether a later lane has taken the name of the lane with this path, or of one above it. */
  public static boolean isFormer(String path) {
    return path.contains(FORMER);
  }

  public boolean leaf() {
    return !shards.isEmpty();
  }

  /** The shards that it had before it ever spread. */
  public List<Integer> firstShards() {
    return formerWidths.isEmpty() ? shards : shards.subList(0, formerWidths.getFirst());
  }

  /** The only shard that takes a new task with this key. The task then stays there for good. */
  public int shardOf(String key) {
    return shards.get(placeOf(key));
  }

  /** The shards that may hold this key: those that took it before the lane spread, then its own. */
  public List<Integer> shardsOf(String key) {
    int place = placeOf(key);
    List<Integer> holders = new ArrayList<>(formerWidths.size() + 1);
    for (int width : formerWidths) {
      if (place >= width && !holders.contains(shards.get(place % width))) {
        holders.add(shards.get(place % width));
      }
    }
    holders.add(shards.get(place));
    return holders;
  }

  private int placeOf(String key) {
    return KeyPlaces.of(key, shards.size());
  }

  /** A shard's part of the lane's limit. */
  public long maxWaitingOn(int shard) {
    int width = widthWith(shard);
    long extra = shards.indexOf(shard) < maxWaiting % width ? 1 : 0;
    return maxWaiting / width + extra;
  }

  /**
   * The width at which the lane came to this shard. Limits are divided by it, as what waits there
   * does not move when the lane spreads further.
   */
  public int widthWith(int shard) {
    for (int width : formerWidths) {
      if (shards.indexOf(shard) < width) {
        return width;
      }
    }
    return shards.size();
  }

  /** Whether {@code path} is {@code subtree} or lies under it. The empty path is the root. */
  public static boolean within(String path, String subtree) {
    if (subtree.isEmpty() || path.equals(subtree)) {
      return true;
    }
    return path.startsWith(subtree) && path.charAt(subtree.length()) == '/';
  }

  private LaneBuilder copy() {
    return new LaneBuilder().from(this);
  }
}
