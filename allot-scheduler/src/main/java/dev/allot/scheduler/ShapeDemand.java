package dev.allot.scheduler;

import dev.allot.task.Shape;

/** The slots that a lane could use with tasks of one shape, and those of them that it holds. */
public record ShapeDemand(Shape shape, long slots, long held) {
  public ShapeDemand plus(ShapeDemand other) {
    return new ShapeDemand(shape, slots + other.slots, held + other.held);
  }
}
