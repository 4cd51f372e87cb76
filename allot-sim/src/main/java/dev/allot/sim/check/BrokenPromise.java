package dev.allot.sim.check;

/** A checker's finding, with its evidence. */
public final class BrokenPromise extends RuntimeException {
  private final Promise promise;

  BrokenPromise(Promise promise, String evidence) {
    super(promise + ": " + evidence);
    this.promise = promise;
  }

  public Promise promise() {
    return promise;
  }
}
