package dev.allot.bench.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.allot.workload.driver.Driver;
import dev.allot.workload.driver.Machines;
import dev.allot.workload.driver.PeerEndpoint;
import dev.allot.workload.load.WorkloadRun;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives real peers in real time.
 *
 * @param ownMachines null for a pool that others started
 */
public record HttpDriver(
    LoadThread thread, List<HttpPeer> peers, List<String> addresses, @Nullable Machines ownMachines)
    implements Driver {

  private static final long TICK_MICROS = 250_000;

  /** For a workload whose only faults are reweights. */
  public static HttpDriver withoutMachines(
      LoadThread thread, List<HttpPeer> peers, List<String> addresses) {
    return new HttpDriver(thread, peers, addresses, null);
  }

  @Override
  public long nowMicros() {
    return thread.nowMicros();
  }

  @Override
  public void afterMicros(long delayMicros, Runnable action) {
    thread.afterMicros(delayMicros, action);
  }

  @Override
  public PeerEndpoint peer(int peer) {
    return peers.get(peer);
  }

  @Override
  public String address(int peer) {
    return addresses.get(peer);
  }

  @Override
  public Machines machines() {
    return requireNonNull(ownMachines, "the pool's machines are not the bench's to harm");
  }

  /** Blocks until the run is finished, and throws whatever broke it. */
  public void runToEnd(WorkloadRun run, Consumer<String> progress) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    thread.execute(
        () -> {
          run.start();
          watch(run, progress, finished);
        });
    await(finished);
  }

  /** Blocks until the load's thread has completed the future, or has failed. */
  public void await(CompletableFuture<?> done) {
    try {
      CompletableFuture.anyOf(done, thread.failure()).join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  private void watch(WorkloadRun run, Consumer<String> progress, CompletableFuture<Void> finished) {
    if (run.finished()) {
      finished.complete(null);
    } else {
      progress.accept(run.progress());
      afterMicros(TICK_MICROS, () -> watch(run, progress, finished));
    }
  }
}
