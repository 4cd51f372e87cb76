package dev.allot.task;

import dev.allot.env.Message;
import java.util.List;

/** What a worker is told. */
public sealed interface WorkerMessage extends Message {
  /**
   * Sent by a shard's owner once all that it says is committed.
   *
   * @param recorded claims whose outcomes the worker may forget
   */
  record Orders(int shard, List<Assignment> assignments, List<Long> recorded, List<Check> checks)
      implements WorkerMessage {}

  /**
   * Asks whether the worker has a claim, whose assignment may have been lost, or tells it to stop.
   */
  record Check(TaskRef task, long claim, boolean stop) {}

  /** The sender still holds these loans. */
  record KeepSlots(List<Long> serials) implements WorkerMessage {}
}
