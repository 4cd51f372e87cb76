package dev.allot.env;

import java.util.random.RandomGenerator;

/** One process's world. It outlives the incarnations that run in it. */
public record Environment(
    Loop loop,
    Network network,
    Store store,
    StateFile stateFile,
    Runner runner,
    RandomGenerator random,
    Trace trace,
    Sealer sealer) {
  /** For a world that has no keys. */
  public Environment(
      Loop loop,
      Network network,
      Store store,
      StateFile stateFile,
      Runner runner,
      RandomGenerator random,
      Trace trace) {
    this(loop, network, store, stateFile, runner, random, trace, Sealer.NONE);
  }
}
