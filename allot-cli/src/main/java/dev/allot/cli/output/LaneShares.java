package dev.allot.cli.output;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Lanes;
import dev.allot.api.Times;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Each node's part of the whole pool when every lane has work, before caps and pauses. */
public final class LaneShares {
  /** One node of the tree. Its fraction is NaN in a team's part, which lacks others' weights. */
  public record Share(String path, Lanes.Node node, double fraction) {

    /** Its weight, limits and pause in a few words. */
    String settings() {
      return "weight "
          + Text.weight(node.weight())
          + (node.cap() == null ? "" : ", cap " + node.cap())
          + (node.maxWaiting() == null ? "" : ", max_waiting " + node.maxWaiting())
          + (node.timeLimit() == null ? "" : ", time_limit " + node.timeLimit())
          + (node.account() == null ? "" : ", account " + node.account())
          + (isNeverSlowed() ? ", never slowed" : "")
          + (isPreemptible() ? ", preemptible" : "")
          + (Boolean.FALSE.equals(node.preemptible()) ? ", not preemptible" : "")
          + (isPaused() ? ", paused" : "");
    }

    public String percent() {
      return Double.isNaN(fraction) ? "-" : Text.percent(fraction);
    }

    public boolean isNeverSlowed() {
      return Boolean.FALSE.equals(node.suspend());
    }

    public boolean isPreemptible() {
      return Boolean.TRUE.equals(node.preemptible());
    }

    /** How its tasks give way to others, if not as usual. */
    public String yielding() {
      if (isNeverSlowed()) {
        return isPreemptible() ? "never slowed, preemptible" : "never slowed";
      }
      return isPreemptible() ? "preemptible" : "";
    }

    public boolean isPaused() {
      return Boolean.TRUE.equals(node.paused());
    }
  }

  private LaneShares() {}

  /** By path, with each group just before its lanes. */
  public static Map<String, Share> of(Lanes lanes) {
    var shares = new LinkedHashMap<String, Share>();
    divide(Boolean.TRUE.equals(lanes.partial()) ? Double.NaN : 1.0, "", lanes.lanes(), shares);
    return shares;
  }

  /** The paths of the lanes that take tasks. */
  public static List<String> leaves(Lanes lanes) {
    return of(lanes).values().stream()
        .filter(share -> share.node().isLeaf())
        .map(Share::path)
        .toList();
  }

  /** How long a pool that gave this tree keeps results. */
  public static String retention(Lanes lanes) {
    return requireNonNullElse(lanes.retention(), Times.format(Lanes.DEFAULT_RETENTION.toMillis()));
  }

  /** Prints the lanes whose settings or share differ. */
  public static void printChange(Lanes before, Lanes after, PrintWriter out) {
    if (!retention(before).equals(retention(after))) {
      out.println(
          "Results will be kept for "
              + retention(after)
              + ", in place of "
              + retention(before)
              + ".");
    }
    Map<String, Share> old = of(before);
    Map<String, Share> next = of(after);
    var paths = new TreeSet<>(old.keySet());
    paths.addAll(next.keySet());
    List<String> changed =
        paths.stream().filter(path -> !cells(old.get(path)).equals(cells(next.get(path)))).toList();
    if (changed.isEmpty()) {
      out.println("No weight, limit or pause changes.");
      return;
    }
    var table = new Table("LANE", ">SHARE NOW", ">SHARE AFTER", "NOW", "AFTER");
    for (String path : changed) {
      List<String> was = cells(old.get(path));
      List<String> becomes = cells(next.get(path));
      table.add(path, was.getFirst(), becomes.getFirst(), was.getLast(), becomes.getLast());
    }
    table.print(out);
  }

  private static List<String> cells(@Nullable Share share) {
    return share == null ? List.of("-", "absent") : List.of(share.percent(), share.settings());
  }

  private static void divide(
      double fraction, String prefix, Map<String, Lanes.Node> siblings, Map<String, Share> shares) {
    double total = siblings.values().stream().mapToDouble(Lanes.Node::weight).sum();
    new TreeMap<>(siblings)
        .forEach(
            (name, node) -> {
              var share = new Share(prefix + name, node, fraction * node.weight() / total);
              shares.put(share.path(), share);
              divide(share.fraction(), share.path() + "/", node.children(), shares);
            });
  }
}
