package dev.allot.gateway.forecast;

import dev.allot.shard.model.QueueKey;
import dev.allot.shard.queue.QueueWork;
import java.util.Arrays;
import java.util.List;

/** The unfinished tasks of one kind in one job, over all shards. Work is in slot-milliseconds. */
final class Batch {
  /** Tasks as brief as this come and go too fast for a count of the running ones to mean much. */
  private static final double BRIEF_MS = 300;

  /** A stream has ended once no task has come for this long, or for two tasks' time. */
  private static final double STREAM_PAUSE_MS = 5_000;

  /** What the scheduler may give it: {@code width} slots a task, and {@code mostSlots} in all. */
  record Room(int width, double mostSlots, boolean confined) {}

  final QueueKey key;
  final Room room;
  final long waiting;
  final int running;
  final boolean held;
  final boolean timed;

  /** More tasks keep coming. */
  final boolean stream;

  /** The slots that it is given now. */
  final double slots;

  private final long[] doneMs;
  private final double leastMeanMs;
  private final double mostMeanMs;
  private final double longestMs;

  Batch(List<QueueWork> parts, Room room) {
    this.room = room;
    key = parts.getFirst().key();
    waiting = parts.stream().mapToLong(QueueWork::waiting).sum();
    held = parts.stream().anyMatch(QueueWork::held);
    doneMs =
        parts.stream()
            .flatMap(part -> part.doneMs().stream())
            .mapToLong(ms -> ms)
            .sorted()
            .toArray();
    running = doneMs.length;
    double ran = parts.stream().mapToDouble(QueueWork::ran).sum();
    double workMs = parts.stream().mapToDouble(part -> part.times().workMs()).sum();
    timed = ran > 0;
    double meanMs = timed ? workMs / ran : 0;
    // Short tasks end first, so the mean of those that have ended is too low by itself.
    long[] overdueMs = Arrays.stream(doneMs).filter(ms -> ms > meanMs).toArray();
    double allMs = workMs + (double) Arrays.stream(overdueMs).sum();
    leastMeanMs = allMs / Math.max(1, ran + overdueMs.length);
    mostMeanMs = timed ? allMs / ran : Forecast.NEVER_MS;
    longestMs = parts.stream().mapToDouble(part -> part.times().longestMs()).max().orElseThrow();
    double pauseMs = Math.max(STREAM_PAUSE_MS, 2 * leastMeanMs);
    stream = parts.stream().map(QueueWork::sinceAppendMs).anyMatch(ms -> ms >= 0 && ms < pauseMs);
    boolean brief = mostMeanMs < BRIEF_MS;
    slots =
        room.width()
            * parts.stream().mapToDouble(brief ? QueueWork::recentSpeed : QueueWork::speed).sum();
  }

  /** The work of its running tasks and of this many more. */
  double work(long more, boolean atWorst) {
    double meanMs = atWorst ? mostMeanMs : leastMeanMs;
    double runningMs =
        Arrays.stream(doneMs)
            .mapToDouble(ms -> ms <= meanMs ? meanMs - ms : atWorst ? leftAtWorstMs(ms) : 0)
            .sum();
    return room.width() * (runningMs + (double) more * meanMs);
  }

  /** How long its last task takes at full speed: from its start, or from now if none waits. */
  double lastTaskMs(boolean atWorst) {
    if (waiting > 0 || running == 0) {
      return atWorst ? Math.max(longestMs, mostMeanMs) : leastMeanMs;
    }
    return atWorst
        ? Math.max(leftAtWorstMs(doneMs[0]), leftAtWorstMs(doneMs[running - 1]))
        : Math.max(0, leastMeanMs - doneMs[0]);
  }

  /** Nothing is known of a task that has clearly outlasted all those that have ended. */
  private double leftAtWorstMs(long ms) {
    return ms > 1.1 * longestMs + BRIEF_MS ? Forecast.NEVER_MS : Math.max(0, longestMs - ms);
  }
}
