package dev.allot.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A task as its team sends it. It has either a command or a sleep; null means the default.
 *
 * @param key makes a resend harmless: a lane accepts each key once
 * @param priority higher starts first, within the lane only
 * @param needs labels that the task's peer must have
 * @param retries how often a failed command is run again; a lost machine uses none
 * @param atMostOnce end as lost, rather than run again, if the peer dies
 * @param job groups tasks of one lane so that they can be counted, listed and cancelled together
 */
public record TaskRequest(
    String lane,
    @Nullable String key,
    @Nullable List<String> command,
    @Nullable Long sleepMs,
    @Nullable Map<String, String> env,
    @Nullable String cwd,
    @Nullable String stdin,
    @Nullable Long timeLimitMs,
    @Nullable Integer priority,
    @Nullable Integer slots,
    @Nullable List<String> needs,
    @Nullable Integer retries,
    @Nullable Boolean atMostOnce,
    @Nullable String job) {

  public static TaskRequest sleep(String lane, @Nullable String key, long sleepMs) {
    return new TaskRequest(
        lane, key, null, sleepMs, null, null, null, null, null, null, null, null, null, null);
  }

  public static TaskRequest command(String lane, @Nullable String key, List<String> command) {
    return new TaskRequest(
        lane, key, command, null, null, null, null, null, null, null, null, null, null, null);
  }

  public TaskRequest withKey(String newKey) {
    return new TaskRequest(
        lane,
        newKey,
        command,
        sleepMs,
        env,
        cwd,
        stdin,
        timeLimitMs,
        priority,
        slots,
        needs,
        retries,
        atMostOnce,
        job);
  }

  public int slotsOrDefault() {
    return slots == null ? 1 : slots;
  }
}
