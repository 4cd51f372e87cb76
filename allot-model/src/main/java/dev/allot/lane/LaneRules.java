package dev.allot.lane;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import dev.allot.api.ApiException;
import dev.allot.api.ByteSizes;
import dev.allot.api.Lanes;
import dev.allot.api.Times;
import java.text.Normalizer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The limits on a weight tree. */
public final class LaneRules {
  /** Counts the removed lanes that have not died yet, as every view carries them. */
  static final int MAX_LIVING = 60_000;

  private static final int MAX_LANES = 5_000;
  private static final int MAX_DEPTH = 8;
  private static final int MAX_SHARDS = 64;
  private static final double MIN_WEIGHT = 0.001;
  private static final double MAX_WEIGHT = 1_000_000;
  private static final Pattern NAME =
      Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{M}\\p{N}_.-]{0,63}");
  private static final Pattern ACCOUNT = Pattern.compile("\\w[\\w.@-]{0,63}\\$?");
  private static final Duration MAX_TIME_LIMIT = Duration.ofDays(365);
  private static final Duration MIN_RETENTION = Duration.ofSeconds(10);
  private static final Duration MAX_RETENTION = Duration.ofDays(3650);

  private int count;

  private LaneRules() {}

  public static boolean isAccountName(String name) {
    return ACCOUNT.matcher(name).matches();
  }

  static void check(Lanes lanes) {
    if (lanes.lanes() == null || lanes.lanes().isEmpty()) {
      throw ApiException.invalid("lanes: name at least one lane");
    }
    require(
        !Boolean.TRUE.equals(lanes.partial()),
        "partial",
        "this is one team's part of the tree; applying it would remove all the other lanes");
    require(
        lanes.retention() == null
            || timeMs(lanes.retention(), MIN_RETENTION, MAX_RETENTION) != null,
        "retention",
        "must be a time from 10s to 3650d, with its unit, such as 12h or 7d");
    new LaneRules().check(lanes.lanes(), "", 1);
  }

  static List<String> warnings(Lanes lanes) {
    List<String> warnings = new ArrayList<>();
    warnOfCaps(lanes.lanes(), "", Lane.NO_CAP, "", warnings);
    return warnings;
  }

  private static void warnOfCaps(
      Map<String, Lanes.Node> nodes,
      String parent,
      int least,
      String leastAt,
      List<String> warnings) {
    nodes.forEach(
        (name, node) -> {
          String path = join(parent, name);
          int cap = requireNonNullElse(node.cap(), least);
          if (cap > least) {
            warnings.add(
                "%s: its cap of %d has no effect, as it is above the cap of %d on %s"
                    .formatted(path, cap, least, leastAt));
          }
          warnOfCaps(
              node.children(), path, Math.min(cap, least), cap < least ? path : leastAt, warnings);
        });
  }

  static void checkOutcome(Lanes asked, LaneTree tree, int shardCount) {
    require(
        tree.all().size() <= MAX_LIVING,
        "lanes",
        "a pool holds at most "
            + MAX_LIVING
            + " lanes, counting removed ones until their results expire");
    checkShardsKept(asked.lanes(), "", tree, shardCount);
  }

  private static void checkShardsKept(
      Map<String, Lanes.Node> nodes, String parent, LaneTree tree, int shardCount) {
    nodes.forEach(
        (name, node) -> {
          String path = join(parent, name);
          List<Integer> widths = requireNonNull(tree.open(path)).widths();
          require(
              node.shards() == null
                  || Range.encloseAll(widths).contains(Math.min(node.shards(), shardCount)),
              path,
              "shards is "
                  + widths.getLast()
                  + ", and can only grow to a multiple of that, since its keys are placed by it;"
                  + " for another number, make a lane with a new name");
          checkShardsKept(node.children(), path, tree, shardCount);
        });
  }

  /** Null if the node has none, or none that is valid. */
  static @Nullable Long timeLimitMs(Lanes.Node node) {
    return timeMs(node.timeLimit(), Duration.ofMillis(1), MAX_TIME_LIMIT);
  }

  /** Null if the node has none, or none that is valid. */
  static @Nullable Long lostAfterMs(Lanes.Node node) {
    return timeMs(node.lostAfter(), Duration.ZERO, MAX_TIME_LIMIT);
  }

  private static @Nullable Long timeMs(@Nullable String text, Duration least, Duration most) {
    Duration time = text == null ? null : Times.parse(text);
    boolean valid = time != null && time.compareTo(least) >= 0 && time.compareTo(most) <= 0;
    return valid ? requireNonNull(time).toMillis() : null;
  }

  static String join(String parent, String name) {
    return parent.isEmpty() ? name : parent + "/" + name;
  }

  private void check(Map<String, Lanes.Node> nodes, String parent, int depth) {
    Set<String> looks = new HashSet<>();
    nodes.forEach(
        (name, node) -> {
          String path = join(parent, name);
          require(
              NAME.matcher(name).matches(),
              path,
              "a name is 1 to 64 letters, digits, '_', '.' or '-', and starts with none of the last two");
          require(
              looks.add(Normalizer.normalize(name, Normalizer.Form.NFC)),
              path,
              "another lane has the same name, with its accents encoded another way");
          require(node != null, path, "needs a weight");
          require(depth <= MAX_DEPTH, path, "lanes nest at most " + MAX_DEPTH + " deep");
          require(++count <= MAX_LANES, path, "a tree has at most " + MAX_LANES + " lanes");
          checkNode(path, node);
          check(node.children(), path, depth + 1);
        });
  }

  private static void checkNode(String path, Lanes.Node node) {
    require(
        node.weight() >= MIN_WEIGHT && node.weight() <= MAX_WEIGHT,
        path,
        "weight must be between 0.001 and 1000000, not " + node.weight());
    require(
        node.cap() == null || node.cap() >= 1,
        path,
        "cap must be at least 1 slot; to stop a lane, set paused");
    require(
        node.shards() == null || (node.shards() >= 1 && node.shards() <= MAX_SHARDS),
        path,
        "shards must be between 1 and " + MAX_SHARDS);
    require(
        node.maxWaiting() == null || node.maxWaiting() >= 1,
        path,
        "max_waiting must be at least 1");
    require(
        node.fileQuota() == null || ByteSizes.parse(node.fileQuota()) != null,
        path,
        "file_quota must be a size with its unit, such as 500G or 2T");
    require(
        node.account() == null || isAccountName(node.account()),
        path,
        "account must be the name of a Unix account");
    require(
        node.timeLimit() == null || timeLimitMs(node) != null,
        path,
        "time_limit must be a time from 1ms to 365d, with its unit, such as 90s or 1h30m");
    require(
        node.lostAfter() == null || lostAfterMs(node) != null,
        path,
        "lost_after must be 0, or a time up to 365d with its unit, such as 90s or 1h30m");
    require(
        node.isLeaf() || (node.shards() == null && node.maxWaiting() == null),
        path,
        "shards and max_waiting apply only to a lane with no lanes under it");
  }

  private static void require(boolean holds, String path, String rule) {
    if (!holds) {
      throw ApiException.invalid(path + ": " + rule);
    }
  }
}
