package dev.allot.shard.job;

import java.util.List;

/**
 * The jobs that a new task waits for.
 *
 * @param tasks how many they had when it was sent. If they later have fewer, a failure may have
 *     been forgotten.
 */
public record After(List<JobRef> jobs, long tasks) {
  public static final After NOTHING = new After(List.of(), 0);
}
