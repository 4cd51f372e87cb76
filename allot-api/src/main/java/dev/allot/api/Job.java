package dev.allot.api;

/** How many of a job's tasks are in each state. */
public record Job(
    String lane,
    String job,
    long waiting,
    long running,
    long succeeded,
    long failed,
    long cancelled,
    long lost) {

  public long count(Task.State state) {
    return switch (state) {
      case WAITING -> waiting;
      case RUNNING -> running;
      case SUCCEEDED -> succeeded;
      case FAILED -> failed;
      case CANCELLED -> cancelled;
      case LOST -> lost;
    };
  }

  public long unfinished() {
    return waiting + running;
  }

  public long total() {
    return unfinished() + succeeded + failed + cancelled + lost;
  }

  public Job plus(Job other) {
    return new Job(
        lane,
        job,
        waiting + other.waiting,
        running + other.running,
        succeeded + other.succeeded,
        failed + other.failed,
        cancelled + other.cancelled,
        lost + other.lost);
  }
}
