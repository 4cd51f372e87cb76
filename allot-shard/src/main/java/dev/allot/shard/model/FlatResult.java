package dev.allot.shard.model;

import dev.allot.api.Attempt;
import dev.allot.api.Explanation;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.spec.FlatRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result as data formats 1 to 4 stored it. It is only read, and its components never change. */
public record FlatResult(
    String id,
    @Nullable String key,
    String lane,
    Task.State state,
    long acceptedAtMs,
    int attempts,
    @Nullable Result result,
    @Nullable String job,
    @Nullable List<String> peers,
    @Nullable FlatRequest request,
    @Nullable Boolean suspended,
    @Nullable Double speed,
    @Nullable String command,
    @Nullable String submitter,
    @Nullable String host,
    @Nullable Long startedAtMs,
    @Nullable List<Attempt> earlierAttempts,
    @Nullable String stdoutFile,
    @Nullable String stderrFile,
    Explanation.@Nullable Cause cause,
    @Nullable Long position) {

  StoredResult toStored() {
    Task task =
        new Task(
            id,
            key,
            lane,
            state,
            acceptedAtMs,
            attempts,
            result,
            job,
            peers,
            null,
            suspended,
            speed,
            command,
            submitter,
            host,
            startedAtMs,
            earlierAttempts,
            stdoutFile,
            stderrFile,
            cause,
            position,
            null,
            null,
            null,
            null,
            null,
            null);
    return request == null
        ? new StoredResult(task, null, null, null)
        : new StoredResult(task, request.toSpec(), request.firstSender(), null);
  }
}
