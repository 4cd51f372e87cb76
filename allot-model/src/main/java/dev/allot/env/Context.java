package dev.allot.env;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What one incarnation's parts share. Its timers and disk callbacks end when it does. */
public record Context(
    PeerId self,
    Loop loop,
    Network network,
    Store store,
    StateFile stateFile,
    RandomGenerator random,
    Trace trace,
    LongSupplier pool,
    Sealer sealer,
    @Nullable Notifier notifier) {
  /** For a part that runs outside any pool. */
  public Context(
      PeerId self,
      Loop loop,
      Network network,
      Store store,
      StateFile stateFile,
      RandomGenerator random,
      Trace trace) {
    this(self, loop, network, store, stateFile, random, trace, () -> 0, Sealer.NONE, null);
  }

  public Context on(Loop other) {
    return new Context(
        self, other, network, store, stateFile, random, trace, pool, sealer, notifier);
  }

  public Context notifyingBy(Notifier other) {
    return new Context(self, loop, network, store, stateFile, random, trace, pool, sealer, other);
  }

  /** Sends over a direct link. */
  public void send(Address address, PeerId to, Message message) {
    network.send(address, new Envelope(self, to, message, pool.getAsLong()));
  }
}
