package dev.allot.shard.queue;

import dev.allot.shard.model.QueueRow;
import dev.allot.task.Shape;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums up a lane's queues on one shard that {@code Parking} has moved out of memory. */
public final class ParkedCounts {
  private final Map<Shape, Line> lines = new LinkedHashMap<>();
  private long tasks;
  private long bytes;
  private long awaitingJobs;

  /**
   * The parked queues of one shape.
   *
   * @param number stands for the shape in the keys of rows
   * @param readyQueues those that wait only for their turn
   * @param startableTasks how many of their tasks could start, given slots
   */
  public record Line(
      Shape shape, long number, long queues, long readyQueues, long startableTasks) {}

  public record Row(long tasks, long bytes, long awaitingJobs, List<Line> lines) {}

  public void restore(Row row) {
    tasks = row.tasks();
    bytes = row.bytes();
    awaitingJobs = row.awaitingJobs();
    row.lines().forEach(line -> lines.put(line.shape(), line));
  }

  public Row row() {
    return new Row(tasks, bytes, awaitingJobs, List.copyOf(lines.values()));
  }

  public boolean isEmpty() {
    return lines.isEmpty();
  }

  long tasks() {
    return tasks;
  }

  long bytes() {
    return bytes;
  }

  long awaitingJobs() {
    return awaitingJobs;
  }

  public Map<Shape, Line> lines() {
    return lines;
  }

  public long startableTasks(Shape shape) {
    Line line = lines.get(shape);
    return line == null ? 0 : line.startableTasks();
  }

  /** Counts a queue in or, with -1, out. Gives the number of its line. */
  public long count(QueueRow queue, int sign) {
    long waiting = queue.unfinished();
    int limit = queue.maxRunning();
    long startable = limit == 0 ? queue.ready() : Math.min(queue.ready(), limit);
    tasks += sign * waiting;
    bytes += sign * queue.waitingBytes();
    awaitingJobs += sign * queue.awaitingJobs();
    Shape shape = queue.key().shape();
    Line before = lines.getOrDefault(shape, new Line(shape, queue.id(), 0, 0, 0));
    if (before.queues() + sign == 0) {
      lines.remove(shape);
    } else {
      lines.put(
          shape,
          new Line(
              shape,
              before.number(),
              before.queues() + sign,
              before.readyQueues() + (queue.ready() == 0 ? 0 : sign),
              before.startableTasks() + sign * startable));
    }
    return before.number();
  }
}
