package dev.allot.workload.history;

/** How far a run has come, as its speed changes and it is paused and resumed. */
public final class Odometer {
  private double speed = 1;
  private boolean paused;
  private long sinceMicros;
  private double ranMicros;

  public Odometer(long startMicros) {
    sinceMicros = startMicros;
  }

  public void setSpeed(long nowMicros, double newSpeed) {
    settle(nowMicros);
    speed = newSpeed;
  }

  public void setPaused(long nowMicros, boolean nowPaused) {
    settle(nowMicros);
    paused = nowPaused;
  }

  private void settle(long nowMicros) {
    ranMicros = ranMicrosAt(nowMicros);
    sinceMicros = nowMicros;
  }

  public boolean paused() {
    return paused;
  }

  /** The part of its slots that it is given now: none while it is paused. */
  public double given() {
    return paused ? 0 : speed;
  }

  /** The time that it would have taken to come this far at full speed. */
  public double ranMicrosAt(long nowMicros) {
    return ranMicros + given() * (double) (nowMicros - sinceMicros);
  }
}
