package dev.allot.sim.check;

/** A checker's finding, with its evidence. */
public final class BrokenPromise extends RuntimeException {

  BrokenPromise(Promise promise, String evidence) {
    super(promise + ": " + evidence);
  }
}
