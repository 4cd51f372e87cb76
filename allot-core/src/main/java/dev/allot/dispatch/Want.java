package dev.allot.dispatch;

import dev.allot.fair.Standing;
import dev.allot.task.Shape;

/** How many slots of one shape an owner could use, and the best standing of those who wait. */
public record Want(Shape shape, Standing standing, long count) {}
