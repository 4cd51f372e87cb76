package dev.allot.workload.dues;

/**
 * Something that can run out before the pool's slots do.
 *
 * @param costs by kind of task, how much of the capacity one slot of such tasks takes
 */
@SuppressWarnings("ArrayRecordComponent") // It is read in the judge's innermost loop.
record Bottleneck(double capacity, double[] costs) {}
