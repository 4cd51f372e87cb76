package dev.allot.api;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A task's state at one moment. It has a result exactly when its state is final.
 *
 * @param peers the peer of each attempt; left out when the result's peer says it all
 * @param request what was submitted; kept for a task that did not succeed, so that it can be rerun
 * @param suspended true while a running task is suspended; otherwise null
 * @param speed the part of its slots that a running task is given now, from 0 to 1
 * @param command one line for people, cut short if it is long
 * @param submitter the name of the token that submitted it
 * @param host the machine of a running task; a finished one's is in its result
 * @param startedAtMs when a running task's present attempt began
 * @param earlierAttempts the last few attempts that ended and gave no result, oldest first
 * @param stdoutFile the file on the peer that takes its standard output, if it named one
 * @param cause why a task waits, given only in a listing; or that a running one waits for its peer
 * @param position its place in its job, if its sender gave one
 * @param jobId the id of its job; null if it has none, or was accepted before data format 5
 * @param send as in its request, and the set that holds its image, while it is unfinished
 * @param inputFrom as in its request, while it is unfinished
 * @param cpuMs this and the next four are a running task's {@link Use}, where it is read by itself
 * @param timeLimitMs set if a {@link JobChange} has replaced its own
 * @param maxRunning the same
 * @param members the peers of a task that runs on several machines, in the order of its {@code
 *     host}
 */
@Value.Builder
@Built
public record Task(
    String id,
    @Nullable String key,
    String lane,
    State state,
    long acceptedAtMs,
    int attempts,
    @Nullable Result result,
    @Nullable String job,
    @Nullable List<String> peers,
    @Nullable TaskRequest request,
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
    @Nullable Long position,
    @Nullable Long jobId,
    @Nullable Map<String, String> tags,
    @Nullable List<String> send,
    @Nullable List<JobInput> inputFrom,
    @Since(7) @Nullable Long cpuMs,
    @Since(7) @Nullable Long memoryMb,
    @Since(7) @Nullable Long peakMemoryMb,
    @Since(7) @Nullable Integer slots,
    @Since(7) @Nullable Long memoryLimitMb,
    @Since(7) @Nullable List<Step> steps,
    @Since(7) @Nullable Long timeLimitMs,
    @Since(7) @Nullable Integer maxRunning,
    @Since(7) @Nullable List<String> members) {
  /** Starts the reason of a task that was not needed. */
  public static final String SKIPPED = "skipped: ";

  private static final Pattern ITEM = Pattern.compile("[0-9]{1,18}");

  /**
   * What a running attempt has used, beside what it was given.
   *
   * @param memoryMb all that it holds but the caches
   */
  @Since(7)
  public record Use(
      long cpuMs,
      long memoryMb,
      long peakMemoryMb,
      int slots,
      long memoryLimitMb,
      @Nullable List<Step> steps) {}

  /** As a shard knows it. */
  public Task(
      String id,
      @Nullable String key,
      String lane,
      State state,
      long acceptedAtMs,
      int attempts,
      @Nullable Result result,
      @Nullable String job,
      @Nullable List<String> peers,
      @Nullable TaskRequest request,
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
      @Nullable Long position,
      @Nullable Long jobId,
      @Nullable Map<String, String> tags,
      @Nullable List<String> send,
      @Nullable List<JobInput> inputFrom,
      @Nullable Long timeLimitMs,
      @Nullable Integer maxRunning) {
    this(
        id,
        key,
        lane,
        state,
        acceptedAtMs,
        attempts,
        result,
        job,
        peers,
        request,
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
        jobId,
        tags,
        send,
        inputFrom,
        null,
        null,
        null,
        null,
        null,
        null,
        timeLimitMs,
        maxRunning,
        null);
  }

  public Task(
      String id,
      @Nullable String key,
      String lane,
      State state,
      long acceptedAtMs,
      int attempts,
      @Nullable Result result,
      @Nullable String job) {
    this(
        id,
        key,
        lane,
        state,
        acceptedAtMs,
        attempts,
        result,
        job,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /**
   * Its number in its job, if it has a position or its key is {@code JOB:NUMBER}, as an array's
   * keys are.
   */
  public @Nullable Long item() {
    return itemOf(job, key, position);
  }

  public static @Nullable Long itemOf(
      @Nullable String job, @Nullable String key, @Nullable Long position) {
    if (position != null) {
      return position;
    }
    if (job == null || key == null || !key.startsWith(job + ":")) {
      return null;
    }
    String number = key.substring(job.length() + 1);
    return ITEM.matcher(number).matches() ? Long.valueOf(number) : null;
  }

  /** Whether it was cancelled as it was not needed, which is no failure. */
  public boolean wasSkipped() {
    return state == State.CANCELLED
        && result != null
        && result.reason() != null
        && result.reason().startsWith(SKIPPED);
  }

  /** The last one that had this attempt. Null if there was no such attempt. */
  public @Nullable String peerOf(int attempt) {
    if (attempt == attempts && result != null && result.peer() != null) {
      return result.peer();
    }
    return peers == null || attempt < 1 || attempt > peers.size() ? null : peers.get(attempt - 1);
  }

  /** It tells apart two runs that a restore gave one number. Null unless the attempt is listed. */
  public @Nullable Long startOf(int attempt) {
    return (earlierAttempts == null ? Stream.<Attempt>empty() : earlierAttempts.stream())
        .filter(earlier -> earlier.attempt() == attempt)
        .map(Attempt::startedAtMs)
        .findFirst()
        .orElse(attempt == attempts && result != null ? result.startedAtMs() : null);
  }

  /** Whether that peer has this running task, or a part of it. */
  public boolean runsOn(String peer) {
    return members != null ? members.contains(peer) : peers != null && peers.getLast().equals(peer);
  }

  public Task withRequest(@Nullable TaskRequest shown) {
    return withRequest(shown, tags);
  }

  public Task withRequest(@Nullable TaskRequest shown, @Nullable Map<String, String> otherTags) {
    return copy().request(shown).tags(otherTags).build();
  }

  public Task withCause(Explanation.Cause why) {
    return copy().cause(why).build();
  }

  public Task withUse(Use use) {
    return copy()
        .cpuMs(use.cpuMs())
        .memoryMb(use.memoryMb())
        .peakMemoryMb(use.peakMemoryMb())
        .slots(use.slots())
        .memoryLimitMb(use.memoryLimitMb())
        .steps(use.steps())
        .build();
  }

  public Task withMembers(List<String> all) {
    return copy().members(all).build();
  }

  /** Every state but waiting and running is final. */
  public enum State {
    WAITING,
    RUNNING,
    SUCCEEDED,
    FAILED,
    CANCELLED,
    LOST
  }

  private TaskBuilder copy() {
    return new TaskBuilder().from(this);
  }
}
