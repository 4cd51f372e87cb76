package dev.allot.workload.judge;

/** A time in which a run was given the same part of its slots: none, if it was paused. */
record Leg(long fromMicros, long toMicros, double speed, boolean paused) {
  double ranMicros() {
    return speed * (double) (toMicros - fromMicros);
  }
}
