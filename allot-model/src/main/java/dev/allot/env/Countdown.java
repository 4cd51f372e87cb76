package dev.allot.env;

/** Runs an action one time, when a number of things are done; at once if there are none. */
public final class Countdown {
  private final Runnable action;
  private int left;

  public Countdown(int count, Runnable action) {
    this.action = action;
    left = count;
    if (count == 0) {
      action.run();
    }
  }

  public void done() {
    if (--left == 0) {
      action.run();
    }
  }
}
