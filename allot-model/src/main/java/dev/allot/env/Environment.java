package dev.allot.env;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process's world. It outlives the incarnations that run in it. */
public record Environment(
    Loop loop,
    Network network,
    Store store,
    StateFile stateFile,
    Runner runner,
    RandomGenerator random,
    Trace trace,
    Sealer sealer,
    @Nullable Notifier notifier) {
  /** For a world that has no keys, and sends no notices. */
  public Environment(
      Loop loop,
      Network network,
      Store store,
      StateFile stateFile,
      Runner runner,
      RandomGenerator random,
      Trace trace) {
    this(loop, network, store, stateFile, runner, random, trace, Sealer.NONE, null);
  }
}
