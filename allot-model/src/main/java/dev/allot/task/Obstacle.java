package dev.allot.task;

/** What keeps a lane's task from starting, though the lane is under its share. */
public enum Obstacle {
  /** Other tasks hold the memory that it needs. */
  MEMORY,
  /** Other tasks hold the devices that it needs. */
  DEVICE,
  /** The slots are with tasks that cannot be slowed, or not by enough. */
  SLOTS,
  /** Other tasks hold the permits of a cap. */
  CAP,
  /** The peers have no CPU to start its tasks any faster. */
  STARTS
}
