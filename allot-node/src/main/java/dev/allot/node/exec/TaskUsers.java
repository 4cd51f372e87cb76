package dev.allot.node.exec;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The names of the accounts that a root peer runs tasks under.
 *
 * @param bySubtree by the path of a lane or group; the empty path stands for all other lanes
 */
public record TaskUsers(Map<String, String> bySubtree) {
  public static final TaskUsers DEFAULT = parse(List.of());

  /** Reads words of the form {@code NAME} or {@code LANE=NAME}. The last for a lane counts. */
  public static TaskUsers parse(List<String> words) {
    Map<String, String> names = new HashMap<>(Map.of("", "nobody"));
    for (String word : words) {
      int equals = word.indexOf('=');
      String lane = word.substring(0, Math.max(0, equals));
      String name = word.substring(equals + 1);
      checkArgument(
          !name.isEmpty() && !lane.startsWith("/") && !lane.endsWith("/"),
          "'%s' is not NAME or LANE=NAME",
          word);
      names.put(lane, name);
    }
    return new TaskUsers(Map.copyOf(names));
  }

  /** The account of the nearest subtree that has one. */
  String nameFor(String lane) {
    String name = bySubtree.get(lane);
    return name != null ? name : nameFor(lane.substring(0, Math.max(0, lane.lastIndexOf('/'))));
  }

  boolean differByLane() {
    return bySubtree.size() > 1;
  }
}
