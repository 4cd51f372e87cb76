package dev.allot.workload.dues;

import static java.util.Objects.requireNonNull;

import dev.allot.workload.format.LanePaths;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A workload's lanes as numbered nodes. The root is 0, and a parent comes before its children. */
public final class WeightTree {
  public static final int ROOT = 0;

  private final List<String> paths = new ArrayList<>();
  private final Map<String, Integer> numbers = new HashMap<>();
  private final int[] parent;
  private final int[][] children;
  private final double[] weight;
  private final double[] cap;
  private final int[][] capped;

  WeightTree(Workload workload) {
    paths.add("");
    paths.addAll(workload.allLanes());
    IntStream.range(0, paths.size()).forEach(node -> numbers.put(paths.get(node), node));
    parent = paths.stream().mapToInt(path -> numberOf(LanePaths.parent(path))).toArray();
    children = new int[size()][];
    for (int node = 0; node < size(); node++) {
      int above = node;
      children[node] = IntStream.range(1, size()).filter(n -> parent[n] == above).toArray();
    }
    weight = new double[size()];
    cap = new double[size()];
    Arrays.fill(cap, Double.POSITIVE_INFINITY);
    workload.caps().forEach((path, slots) -> cap[numberOf(path)] = slots);
    capped = new int[size()][];
    Arrays.setAll(
        capped,
        node ->
            IntStream.iterate(node, n -> n != ROOT, n -> parent[n])
                .filter(n -> Double.isFinite(cap[n]))
                .toArray());
    reweight(workload.lanes());
  }

  void reweight(Map<String, Double> weights) {
    weights.forEach((path, newWeight) -> weight[numberOf(path)] = newWeight);
  }

  public int size() {
    return paths.size();
  }

  public int numberOf(String path) {
    return requireNonNull(numbers.get(path));
  }

  public String path(int node) {
    return paths.get(node);
  }

  public double cap(int node) {
    return cap[node];
  }

  /** The node and those above it that have a cap. */
  public int[] cappedOver(int node) {
    return capped[node];
  }

  /**
   * Shares out the total by weighted max-min at every level, within caps and the leaves' demand.
   */
  double[] dues(double[] leafDemand, double total) {
    double[] demand = leafDemand.clone();
    for (int node = size() - 1; node > ROOT; node--) {
      // A lane that a reweight has yet to create has no weight.
      demand[node] = weight[node] == 0 ? 0 : Math.min(demand[node], cap[node]);
      demand[parent[node]] += demand[node];
    }
    double[] due = new double[size()];
    due[ROOT] = Math.min(total, demand[ROOT]);
    for (int node = ROOT; node < size(); node++) {
      if (children[node].length > 0) {
        double level = waterLevel(children[node], demand, due[node]);
        for (int child : children[node]) {
          due[child] = Math.min(demand[child], level * weight[child]);
        }
      }
    }
    return due;
  }

  /** What each node is due when every lane is busy. */
  double[] sureShares(double total) {
    double[] demand = new double[size()];
    Arrays.setAll(demand, node -> children[node].length == 0 ? total : 0);
    return dues(demand, total);
  }

  /** What a unit of weight gets, once the siblings that want less have taken only that. */
  private double waterLevel(int[] siblings, double[] demand, double total) {
    double level = 0;
    while (true) {
      double left = total;
      double hungryWeight = 0;
      for (int node : siblings) {
        if (demand[node] <= level * weight[node]) {
          left -= demand[node];
        } else {
          hungryWeight += weight[node];
        }
      }
      if (hungryWeight == 0 || left / hungryWeight <= level) {
        return level;
      }
      level = left / hungryWeight;
    }
  }
}
