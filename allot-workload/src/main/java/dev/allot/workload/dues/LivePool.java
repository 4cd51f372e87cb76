package dev.allot.workload.dues;

import dev.allot.workload.format.Workload.Group;
import dev.allot.workload.history.History;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The live peers and the weights, as they stand while the judge walks through a run. */
public final class LivePool {
  private final Layout layout;
  private final Deque<History.Liveness> liveness;
  private final Deque<History.Weights> reweights;
  private final WeightTree tree;
  private final Map<String, Group> peers = new LinkedHashMap<>();
  private Dues dues;

  LivePool(Layout layout, List<History.Liveness> liveness, List<History.Weights> reweights) {
    this.layout = layout;
    this.liveness = new ArrayDeque<>(liveness);
    this.reweights = new ArrayDeque<>(reweights);
    tree = new WeightTree(layout.workload);
    dues = new Dues(layout, tree, List.of());
  }

  public void advanceTo(long micros) {
    int left = liveness.size() + reweights.size();
    while (!liveness.isEmpty() && liveness.getFirst().atMicros() <= micros) {
      History.Liveness change = liveness.removeFirst();
      peers.compute(change.address(), (_, _) -> change.live() ? change.group() : null);
    }
    while (!reweights.isEmpty() && reweights.getFirst().atMicros() <= micros) {
      tree.reweight(reweights.removeFirst().lanes());
    }
    if (liveness.size() + reweights.size() < left) {
      dues = new Dues(layout, tree, peers.values());
    }
  }

  /** By address. */
  public Map<String, Group> peers() {
    return peers;
  }

  public Dues dues() {
    return dues;
  }
}
