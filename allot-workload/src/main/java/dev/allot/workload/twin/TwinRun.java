package dev.allot.workload.twin;

import static dev.allot.workload.twin.TwinPool.TRACE;

/** One attempt of a task, on its peer. */
final class TwinRun {
  final int task;
  final int attempt;
  final TwinLine line;
  final TwinLane lane;
  final TwinPeer peer;
  final int slots;
  final long startedAt;

  double speed = 1;

  /** When it will end at this speed. Only the clock may read it. */
  long endsAt;

  private double doneS;
  private long doneAt;

  TwinRun(int task, int attempt, TwinLine line, TwinPeer peer, long now) {
    this.task = task;
    this.attempt = attempt;
    this.line = line;
    this.peer = peer;
    lane = line.lane;
    slots = peer.widthOf(line);
    startedAt = now;
    doneAt = now;
  }

  double given() {
    return slots * speed;
  }

  double doneS(long now) {
    return doneS + speed * (double) (now - doneAt) / 1e6;
  }

  void setSpeed(double newSpeed, long now) {
    doneS = doneS(now);
    doneAt = now;
    speed = newSpeed;
  }

  /** It may not be slowed. */
  boolean guaranteed() {
    return line.rigid || lane.withinSureShare();
  }

  /** A guess. A task that has outlived its kind's mean is taken to run half as long again. */
  double likelyLeftS(long now) {
    double done = doneS(now);
    return Math.max(line.meanLengthS - done, done / 2 + 1) / Math.max(speed, 0.1);
  }

  /** Lenders count for their limits, and borrowers for the most that they use. */
  double memoryMb() {
    boolean borrows = !line.rigid && (speed < 1 || lane.got > lane.due + TRACE);
    return borrows ? line.kind.lastMb() : line.needs.limitMbOn(peer.group);
  }
}
