package dev.allot.gateway;

/** Runs an action once a number of things are done; at once if there are none. */
final class Countdown {
  private final Runnable action;
  private int left;

  Countdown(int count, Runnable action) {
    this.action = action;
    left = count;
    if (count == 0) {
      action.run();
    }
  }

  void done() {
    if (--left == 0) {
      action.run();
    }
  }
}
