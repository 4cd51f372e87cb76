package dev.allot.shard;

/** How many of a lane's tasks have no result yet. */
public record Unfinished(int lane, long waiting, long running) {
  static Unfinished of(Holder holder) {
    long running = holder.waiting().all().stream().mapToLong(queue -> queue.running).sum();
    return new Unfinished(holder.lane(), holder.waiting().waitingTasks(), running);
  }

  public Unfinished plus(Unfinished other) {
    return new Unfinished(lane, waiting + other.waiting, running + other.running);
  }
}
