package dev.allot.files;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows symbolic links within a tree, so that a link does not travel without its file. */
final class Links {
  /** As in Linux. */
  private static final int MOST_HOPS = 40;

  /** A tree of entries that keep the {@link dev.allot.api.FileRules}. */
  interface Tree {
    /** Null unless that path is a link. No folder above it is one. */
    @Nullable String targetOf(String path);
  }

  private Links() {}

  /**
   * The paths that a link leads through, and the one that it ends at. One that ends at a folder
   * above itself is a way back, and brings nothing of that.
   */
  static List<String> neededBy(String link, Tree tree) {
    List<String> needed = new ArrayList<>();
    List<String> at = new ArrayList<>();
    Deque<String> ahead = new ArrayDeque<>(List.of(link.split("/", -1)));
    while (!ahead.isEmpty() && needed.size() < MOST_HOPS) {
      String name = ahead.pop();
      if (name.equals("..")) {
        at.removeLast();
      } else if (!name.isEmpty() && !name.equals(".")) {
        at.add(name);
        String target = tree.targetOf(String.join("/", at));
        if (target != null) {
          needed.add(String.join("/", at));
          at.removeLast();
          List.of(target.split("/", -1)).reversed().forEach(ahead::push);
        }
      }
    }
    String end = String.join("/", at);
    if (ahead.isEmpty() && !end.isEmpty() && !link.startsWith(end + "/")) {
      needed.add(end);
    }
    return needed;
  }
}
