package dev.allot.shard.queue;

/** How many of a lane's tasks have no result yet. */
public record Unfinished(int lane, long waiting, long running) {
  public static Unfinished of(LanePart lanePart) {
    long running = lanePart.waiting().all().stream().mapToLong(queue -> queue.running).sum();
    return new Unfinished(lanePart.lane(), lanePart.waiting().waitingTasks(), running);
  }

  public Unfinished plus(Unfinished other) {
    return new Unfinished(lane, waiting + other.waiting, running + other.running);
  }
}
