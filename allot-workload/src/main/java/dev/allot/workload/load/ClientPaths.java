package dev.allot.workload.load;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.workload.driver.Driver;
import dev.allot.workload.driver.PeerEndpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The network as an {@link UnwarnedClient} meets it, from the larger side of any split. */
final class ClientPaths {
  /** Linux's least timeout, after which TCP sends a packet again. */
  private static final long FIRST_RESEND_MS = 200;

  private static final long LONGEST_RESEND_MS = 120_000;

  private final Driver driver;
  private final Clock clock;
  private final CallTargets targets;
  private final SplittableRandom random;
  private final Map<Integer, Double> losses = new HashMap<>();

  ClientPaths(Driver driver, Clock clock, CallTargets targets, SplittableRandom random) {
    this.driver = driver;
    this.clock = clock;
    this.targets = targets;
    this.random = random;
  }

  void setLoss(int peer, double loss) {
    losses.put(peer, loss);
  }

  /** The answer may come late, or never. */
  <T> void call(
      int peer,
      BiConsumer<PeerEndpoint, Reply<T>> call,
      Consumer<T> onValue,
      Consumer<ApiError> onError) {
    if (targets.onLargerSide(peer)) {
      call.accept(
          driver.peer(peer),
          Reply.of(
              value -> deliver(peer, () -> onValue.accept(value)),
              error -> deliver(peer, () -> onError.accept(error))));
    }
  }

  private void deliver(int peer, Runnable answer) {
    long delayMs = 0;
    while (random.nextDouble() < losses.getOrDefault(peer, 0.0)) {
      delayMs += Math.min(LONGEST_RESEND_MS, delayMs + FIRST_RESEND_MS);
    }
    if (targets.onLargerSide(peer)) {
      clock.afterMs(delayMs, answer);
    }
  }
}
