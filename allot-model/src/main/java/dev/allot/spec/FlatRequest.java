package dev.allot.spec;

import dev.allot.api.FirstSender;
import dev.allot.api.Sender;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A task as data formats 1 to 4 stored it. It is only read, and its components never change. */
public record FlatRequest(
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
    @Nullable String job,
    @Nullable String script,
    @Nullable String stdout,
    @Nullable String stderr,
    @Nullable String stdinBase64,
    @Nullable Integer memoryMb,
    @Nullable Boolean suspend,
    @Nullable String near,
    @Nullable Boolean followed,
    @Nullable Sender sender,
    @Nullable Map<String, Integer> devices,
    @Nullable Long graceMs,
    @Nullable List<String> after,
    @Nullable Integer maxRunning,
    @Nullable Integer jobSize,
    @Nullable Integer jobLanes,
    @Nullable FirstSender firstSender,
    @Nullable Long position,
    @Nullable String jobLastKey) {

  public TaskSpec toSpec() {
    return new TaskSpec(
        lane,
        key,
        sender,
        new ProcessSpec(
            command,
            script,
            sleepMs,
            env,
            cwd,
            stdin,
            stdinBase64,
            stdout,
            stderr,
            null,
            followed,
            null,
            null,
            null,
            null),
        new Resources(slots, memoryMb, devices, needs, near, suspend, null, null, null),
        new RunPolicy(
            priority,
            timeLimitMs,
            graceMs,
            retries,
            atMostOnce,
            null,
            null,
            null,
            null,
            null,
            null),
        new JobLink(
            job,
            position,
            after,
            maxRunning,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null),
        null);
  }
}
