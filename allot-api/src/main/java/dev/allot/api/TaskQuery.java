package dev.allot.api;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which tasks to list. Null, and an empty set, leave a filter out.
 *
 * @param lane this lane and those under it
 * @param host the machine that a task runs on, or that gave its result
 * @param key at most one task of each lane has it
 */
public record TaskQuery(
    @Nullable String lane,
    @Nullable String job,
    Set<Task.State> states,
    @Nullable String host,
    @Nullable String key) {
  public static final int DEFAULT_LIMIT = 100;
  public static final int MAX_LIMIT = 1_000;

  public static final TaskQuery ALL = new TaskQuery(null, null, Set.of(), null, null);

  public TaskQuery inLane(@Nullable String path) {
    return new TaskQuery(path, job, states, host, key);
  }

  public TaskQuery ofJob(@Nullable String name) {
    return new TaskQuery(lane, name, states, host, key);
  }

  public TaskQuery inStates(Set<Task.State> wanted) {
    return new TaskQuery(lane, job, wanted, host, key);
  }

  public TaskQuery onHost(@Nullable String name) {
    return new TaskQuery(lane, job, states, name, key);
  }

  public TaskQuery withKey(@Nullable String wanted) {
    return new TaskQuery(lane, job, states, host, wanted);
  }

  public boolean wants(Task.State state) {
    return states.isEmpty() || states.contains(state);
  }
}
