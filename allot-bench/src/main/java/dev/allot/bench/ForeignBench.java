package dev.allot.bench;

import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.bench.http.HttpDriver;
import dev.allot.bench.http.HttpPeer;
import dev.allot.bench.http.LoadThread;
import dev.allot.bench.http.Pinger;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.LanePaths;
import dev.allot.workload.format.Workload;
import dev.allot.workload.load.WorkloadRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Puts a workload's load on a pool that others started, and whose faults others make. */
public final class ForeignBench {
  private static final long LAST_ANSWERS_MICROS = 1_000_000;

  private ForeignBench() {}

  /**
   * Runs the load to its end.
   *
   * @param maySetLanes the pool's weight tree may be replaced by the workload's
   */
  public static SavedRun run(
      Workload workload, AllotClient client, boolean maySetLanes, Consumer<String> progress) {
    check(workload, maySetLanes);
    setUpLanes(workload, client, maySetLanes);
    ClientConfig pool = client.config();

    LoadThread thread = new LoadThread();
    Map<String, Integer> urlByIncarnation = new HashMap<>();
    Pinger pinger;
    WorkloadRun run;
    try (thread) {
      List<HttpPeer> peers = HttpPeer.allOf(pool, thread);
      List<String> names = pool.urls().stream().map(Object::toString).toList();
      var driver = HttpDriver.withoutMachines(thread, peers, names);
      String keyPrefix = "bench-" + Long.toString(thread.nowMicros(), Character.MAX_RADIX) + "-";
      run = new WorkloadRun(workload, driver, new WorkloadRun.Options(keyPrefix, peers.size()));
      pinger = new Pinger(thread, peers);
      IntConsumer askWhoItIs =
          peer ->
              peers.get(peer).status(Reply.of(s -> urlByIncarnation.put(s.peer(), peer), _ -> {}));
      thread.execute(pinger::start);
      run.whenLoading(() -> pinger.visitAll(askWhoItIs));
      driver.runToEnd(run, progress);

      progress.accept("reading the peers' clocks");
      CompletableFuture<Void> read = new CompletableFuture<>();
      thread.execute(
          () -> {
            pinger.visitAll(askWhoItIs);
            thread.afterMicros(pinger.pingAll() + LAST_ANSWERS_MICROS, () -> read.complete(null));
          });
      driver.await(read);
    }
    Map<String, List<Pinger.Reading>> clocks = new TreeMap<>();
    urlByIncarnation.forEach((id, peer) -> clocks.put(id, pinger.readings(peer)));
    return new SavedRun(SavedRun.VERSION, run.history(), clocks);
  }

  private static void check(Workload workload, boolean maySetLanes) {
    for (Fault fault : workload.faults()) {
      if (fault.kind() != Fault.Kind.REWEIGHT) {
        throw ApiException.invalid(
            "the bench cannot make a "
                + fault.kind()
                + " on a pool that it did not start; take it out of the workload, and make it from outside");
      }
      if (!maySetLanes) {
        throw ApiException.invalid(
            "a reweight replaces the pool's lanes; allow it with --set-lanes");
      }
    }
  }

  private static void setUpLanes(Workload workload, AllotClient client, boolean maySetLanes) {
    Map<String, Double> present = LanePaths.toPaths(client.lanes());
    if (present.entrySet().containsAll(workload.lanes().entrySet())) {
      return;
    }
    if (!maySetLanes) {
      throw ApiException.invalid(
          "the pool lacks the workload's lanes or weights; --set-lanes replaces its tree with them");
    }
    client.setLanes(workload.initialLanes());
  }
}
