package dev.allot.peer;

import dev.allot.env.Loop;

/** The process's loop, whose timers outlive an incarnation, with that incarnation's date. */
record LastingLoop(Loop process, Loop dated) implements Loop {
  @Override
  public long nowMicros() {
    return process.nowMicros();
  }

  @Override
  public long wallMicros() {
    return dated.wallMicros();
  }

  @Override
  public long cpuMicros() {
    return process.cpuMicros();
  }

  @Override
  public Timer afterMicros(long delayMicros, Runnable action) {
    return process.afterMicros(delayMicros, action);
  }

  @Override
  public void atEndOfTurn(Runnable action) {
    process.atEndOfTurn(action);
  }

  @Override
  public void inBulk(Object source, double weight, Runnable action) {
    process.inBulk(source, weight, action);
  }
}
