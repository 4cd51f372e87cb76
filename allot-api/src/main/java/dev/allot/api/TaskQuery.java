package dev.allot.api;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which tasks to list. Null, and an empty set, leave a filter out.
 *
 * @param lane this lane and those under it
 * @param host the machine that a task runs on, or that gave its result
 * @param key at most one task of each lane has it
 * @param tag as {@code NAME=VALUE}
 * @param finishedSinceMs leaves out the tasks that finished before this time
 * @param fold whether one task may stand for a job's other waiting items; see {@link TaskPage}
 * @param brief whether results come without their requests, which may be large
 */
public record TaskQuery(
    @Nullable String lane,
    @Nullable String job,
    Set<Task.State> states,
    @Nullable String host,
    @Nullable String key,
    @Nullable String tag,
    long finishedSinceMs,
    @Since(7) @Nullable Boolean fold,
    @Since(8) @Nullable Boolean brief) {
  public static final int DEFAULT_LIMIT = 100;
  public static final int MAX_LIMIT = 1_000;

  public static final TaskQuery ALL =
      new TaskQuery(null, null, Set.of(), null, null, null, 0, null, null);

  public TaskQuery inLane(@Nullable String path) {
    return new TaskQuery(path, job, states, host, key, tag, finishedSinceMs, fold, brief);
  }

  public TaskQuery ofJob(@Nullable String name) {
    return new TaskQuery(lane, name, states, host, key, tag, finishedSinceMs, fold, brief);
  }

  public TaskQuery inStates(Set<Task.State> wanted) {
    return new TaskQuery(lane, job, wanted, host, key, tag, finishedSinceMs, fold, brief);
  }

  public TaskQuery onHost(@Nullable String name) {
    return new TaskQuery(lane, job, states, name, key, tag, finishedSinceMs, fold, brief);
  }

  public TaskQuery withKey(@Nullable String wanted) {
    return new TaskQuery(lane, job, states, host, wanted, tag, finishedSinceMs, fold, brief);
  }

  public TaskQuery withTag(String name, String value) {
    return new TaskQuery(
        lane, job, states, host, key, name + "=" + value, finishedSinceMs, fold, brief);
  }

  public TaskQuery finishedSince(long atMs) {
    return new TaskQuery(lane, job, states, host, key, tag, atMs, fold, brief);
  }

  public TaskQuery folding(boolean on) {
    return new TaskQuery(
        lane, job, states, host, key, tag, finishedSinceMs, on ? true : null, brief);
  }

  public TaskQuery briefly(boolean on) {
    return new TaskQuery(
        lane, job, states, host, key, tag, finishedSinceMs, fold, on ? true : null);
  }

  public boolean folds() {
    return Boolean.TRUE.equals(fold);
  }

  public boolean wantsTagsOf(Task task) {
    if (tag == null) {
      return true;
    }
    String[] parts = tag.split("=", 2);
    return parts.length == 2 && task.tags() != null && parts[1].equals(task.tags().get(parts[0]));
  }

  public boolean wants(Task.State state) {
    return states.isEmpty() || states.contains(state);
  }
}
