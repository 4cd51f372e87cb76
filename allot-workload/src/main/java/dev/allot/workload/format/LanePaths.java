package dev.allot.workload.format;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.allot.api.Lanes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Converts between a weight tree and its nodes listed by path. */
public final class LanePaths {
  private LanePaths() {}

  /** The parent's path, which is empty for a child of the root. */
  public static String parent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  /** Whether the path is that of the node, or lies under it. */
  public static boolean within(String path, String node) {
    return path.equals(node) || path.startsWith(node + "/");
  }

  public static Lanes toTree(Map<String, Double> weights) {
    return nest(Maps.transformValues(weights, Lanes.Node::of));
  }

  /** Gives each node the children that the paths name. */
  public static Lanes nest(Map<String, Lanes.Node> nodeByPath) {
    Map<String, List<String>> children =
        nodeByPath.keySet().stream().collect(Collectors.groupingBy(LanePaths::parent));
    return new Lanes(nodesUnder("", children, nodeByPath));
  }

  public static Map<String, Double> toPaths(Lanes tree) {
    Map<String, Double> weights = new LinkedHashMap<>();
    addPaths("", tree.lanes(), weights);
    return weights;
  }

  private static Map<String, Lanes.Node> nodesUnder(
      String parent, Map<String, List<String>> children, Map<String, Lanes.Node> nodeByPath) {
    Map<String, Lanes.Node> nodes = new LinkedHashMap<>();
    for (String path : children.getOrDefault(parent, List.of())) {
      Map<String, Lanes.Node> below = nodesUnder(path, children, nodeByPath);
      String name = path.substring(path.lastIndexOf('/') + 1);
      nodes.put(name, requireNonNull(nodeByPath.get(path)).withChildren(below));
    }
    return nodes;
  }

  private static void addPaths(
      String prefix, Map<String, Lanes.Node> nodes, Map<String, Double> weights) {
    nodes.forEach(
        (name, node) -> {
          weights.put(prefix + name, node.weight());
          addPaths(prefix + name + "/", node.children(), weights);
        });
  }
}
