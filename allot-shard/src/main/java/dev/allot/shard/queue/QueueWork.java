package dev.allot.shard.queue;

import dev.allot.shard.model.QueueKey;
import dev.allot.shard.model.QueueTimes;
import java.util.List;

/**
 * What one shard knows of the work that is left in a queue. Times are those at full speed.
 *
 * @param held its waiting tasks wait for other jobs, a release or their time
 * @param ran the tasks that {@code times} has the work of
 * @param sinceAppendMs how long ago its latest task came, if tasks have kept coming; or negative
 * @param speed the sum of its running tasks' speeds
 * @param recentSpeed the same, as a mean over the last few seconds of tasks that have ended
 * @param doneMs the time that each of its running tasks has had
 * @param laneDue the share of its lane
 */
public record QueueWork(
    QueueKey key,
    long waiting,
    boolean held,
    long ran,
    QueueTimes times,
    long sinceAppendMs,
    double speed,
    double recentSpeed,
    List<Long> doneMs,
    double laneDue) {}
