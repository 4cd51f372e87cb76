package dev.allot.dispatch;

import dev.allot.fair.Standing;
import dev.allot.task.Shape;

/**
 * How many slots of one shape an owner could use, and the best standing of those who wait.
 *
 * @param rate their shares, in slots: a measure of how many more they could take without harm
 */
public record Want(Shape shape, Standing standing, long count, double rate) {}
