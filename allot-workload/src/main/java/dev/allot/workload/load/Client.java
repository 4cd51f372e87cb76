package dev.allot.workload.load;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.workload.driver.Driver;
import dev.allot.workload.driver.Machines;
import dev.allot.workload.driver.PeerEndpoint;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.TaskLog;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** What the parts of a run share. */
record Client(
    Driver driver,
    Clock clock,
    CallTargets targets,
    Calls calls,
    ClientPaths paths,
    History history) {
  Workload workload() {
    return history.workload();
  }

  TaskLog tasks() {
    return history.tasks();
  }

  Machines machines() {
    return driver.machines();
  }

  /** Calls a peer with the usual time limit. */
  <T> void call(
      int peer,
      BiConsumer<PeerEndpoint, Reply<T>> call,
      Consumer<T> onValue,
      Consumer<ApiError> onError) {
    calls.call(peer, Calls.USUAL_LIMIT_MS, call, onValue, onError);
  }

  void recordLiveness(int peer, boolean live) {
    history
        .liveness()
        .add(
            new History.Liveness(
                clock.now(), driver.address(peer), workload().groupOf(peer), live));
  }
}
