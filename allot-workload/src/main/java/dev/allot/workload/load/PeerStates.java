package dev.allot.workload.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Starts and stops peers in an order that makes sense, and records which are live. */
final class PeerStates {
  private static final long READY_POLL_MS = 250;

  private final Client client;

  /** The acts that wait for a peer's clean leave to end, which takes as long as its tasks do. */
  private final Map<Integer, List<Runnable>> afterLeave = new HashMap<>();

  /** Counts each peer's stops, so that a wait for readiness ends with the process it was for. */
  private final Map<Integer, Integer> stops = new HashMap<>();

  PeerStates(Client client) {
    this.client = client;
  }

  /** Does the act now, or once the peer has left if it is leaving. */
  void inTurn(int peer, Runnable act) {
    List<Runnable> waiting = afterLeave.get(peer);
    if (waiting == null) {
      act.run();
    } else {
      waiting.add(act);
    }
  }

  boolean anyLeaving() {
    return !afterLeave.isEmpty();
  }

  void start(int peer) {
    client.machines().start(peer);
    client.targets().setDown(peer, true);
    revive(peer);
  }

  void resume(int peer) {
    client.machines().resume(peer);
    revive(peer);
  }

  void kill(int peer) {
    client.machines().kill(peer);
    stopAtOnce(peer);
  }

  void pause(int peer) {
    client.machines().pause(peer);
    stopAtOnce(peer);
  }

  void leave(int peer) {
    avoid(peer);
    afterLeave.put(peer, new ArrayList<>());
    client.machines().leave(peer, () -> client.clock().runUnlessStopped(() -> left(peer)));
  }

  private void left(int peer) {
    stopAtOnce(peer);
    requireNonNull(afterLeave.remove(peer)).forEach(act -> inTurn(peer, act));
  }

  private void stopAtOnce(int peer) {
    avoid(peer);
    client.recordLiveness(peer, false);
    client.calls().abandon(peer);
  }

  private void avoid(int peer) {
    stops.merge(peer, 1, Integer::sum);
    client.targets().setDown(peer, true);
  }

  private void revive(int peer) {
    client.recordLiveness(peer, true);
    awaitReady(peer, stops.getOrDefault(peer, 0));
  }

  private void awaitReady(int peer, int stopsBefore) {
    client.clock().afterMs(READY_POLL_MS, () -> askIfReady(peer, stopsBefore));
  }

  private void askIfReady(int peer, int stopsBefore) {
    Consumer<Boolean> onAnswer =
        ready -> {
          if (stops.getOrDefault(peer, 0) != stopsBefore) {
            return;
          }
          if (ready) {
            client.targets().setDown(peer, false);
          } else {
            awaitReady(peer, stopsBefore);
          }
        };
    client.calls().askIfReady(peer, onAnswer);
  }
}
