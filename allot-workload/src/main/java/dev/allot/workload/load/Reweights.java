package dev.allot.workload.load;

import dev.allot.api.ApiError;
import dev.allot.api.Lanes;
import dev.allot.workload.format.Fault;
import dev.allot.workload.history.History;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps the pool's lanes in line with the reweights in force. */
final class Reweights {
  private static final long RETRY_MS = 100;

  private final Client client;
  private final Map<String, Double> baseWeights;
  private List<Fault> inForce = List.of();
  private int changesOwed;

  Reweights(Client client) {
    this.client = client;
    this.baseWeights = new LinkedHashMap<>(client.workload().lanes());
  }

  /** Where two name one lane, the later wins. */
  void enforce(List<Fault> reweights) {
    inForce = reweights;
    // A lane that a reweight created stays when it is undone, as it may hold tasks.
    reweights.forEach(reweight -> reweight.lanes().forEach(baseWeights::putIfAbsent));
    if (changesOwed++ == 0) {
      send();
    }
  }

  /** One change is on its way at a time, so that an older one cannot overtake a newer. */
  private void send() {
    int covered = changesOwed;
    Map<String, Double> weights = new LinkedHashMap<>(baseWeights);
    inForce.forEach(reweight -> weights.putAll(reweight.lanes()));
    client.<Lanes>call(
        client.targets().steady(),
        (calls, answer) -> calls.setLanes(client.workload().lanesWith(weights), answer),
        _ -> applied(weights, covered),
        this::failed);
  }

  private void applied(Map<String, Double> weights, int covered) {
    client.history().weights().add(new History.Weights(client.clock().now(), weights));
    changesOwed -= covered;
    if (changesOwed > 0) {
      send();
    }
  }

  private void failed(ApiError error) {
    if (error.code() == ApiError.Code.UNAVAILABLE) {
      client.clock().afterMs(RETRY_MS, this::send);
    } else {
      client.history().failures().add("a reweight was refused: " + error.message());
      changesOwed = 0;
    }
  }
}
