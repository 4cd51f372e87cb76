package dev.allot.shard;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import dev.allot.task.Shape;

/**
 * What the tasks of one queue have in common. Tasks that need different peers are in different
 * queues, so those that cannot start block none that can.
 *
 * @param job empty for tasks of no job
 */
public record QueueKey(int lane, String job, int priority, Shape shape) {
  private static final int BYTES_PER_QUEUE = 800;
  private static final int BYTES_PER_LABEL = 50;

  /** About what an open queue with this key takes in memory. */
  int heapBytes() {
    int bytes = BYTES_PER_QUEUE + 2 * job.length();
    for (String label : shape.labels()) {
      bytes += BYTES_PER_LABEL + 2 * label.length();
    }
    return bytes;
  }

  static QueueKey of(int lane, TaskRequest request) {
    return new QueueKey(
        lane,
        requireNonNullElse(request.job(), ""),
        requireNonNullElse(request.priority(), 0),
        Shape.of(request));
  }
}
