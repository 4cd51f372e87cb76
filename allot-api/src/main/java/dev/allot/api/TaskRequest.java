package dev.allot.api;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A task as its team sends it. It has a command, a script or a sleep; null means the default. The
 * pool stores it in another form, so its components may change from release to release.
 *
 * @param key makes a resend harmless: a lane accepts each key once
 * @param priority higher starts first, within the lane only
 * @param needs labels that the task's peer must have
 * @param retries how often a failed command is run again; a lost machine uses none
 * @param atMostOnce end as lost, rather than run again, if the peer dies
 * @param job groups tasks of one lane so that they can be counted, listed and cancelled together
 * @param script the text of a file to run by its {@code #!} line, with {@code command} as its
 *     arguments
 * @param stdout a file on the peer that takes the whole stream; absolute, or under {@code cwd}
 * @param stdinBase64 standard input that is not text, in place of {@code stdin}
 * @param memoryMb its memory limit in MiB; by default, 3/4 of its slots' part of the peer's memory
 * @param suspend false if it must never be suspended
 * @param near tasks with the same text prefer the same peers
 * @param followed its sender reads the output as it comes, so the task waits for that reader where
 *     its peer would otherwise drop unread bytes
 * @param devices how many of its peer's devices of each kind it has to itself
 * @param graceMs when it is stopped, the time from SIGTERM to SIGKILL
 * @param after it starts once every task of these jobs has succeeded, and is cancelled if one does
 *     not
 * @param maxRunning the most tasks of its job that run at once
 * @param jobSize how many tasks its job has in this lane; no task starts after a job that has fewer
 * @param spareIds how many more ids its job takes if it is new, for its sender to give out
 * @param firstSender set in the request of a task that may be rerun, so that the rerun keeps its
 *     rights
 * @param position its place in its job, for a task whose key does not give that
 * @param killLeftovers processes that outlive the main one are killed at once, and the task still
 *     succeeds
 * @param append the files of {@code stdout} and {@code stderr} are appended to
 * @param afterAny it starts once these jobs have ended, in any way
 * @param afterFailure it starts once these jobs have ended and failed, and is skipped if one
 *     succeeds
 * @param hold it waits until its job is released
 * @param beginAtMs it waits until this time, by the pool's date
 * @param afterEach it starts once the same item of this job has succeeded, and is cancelled if that
 *     does not, or does not exist
 * @param exclusive it takes every slot of its peer, however many that has
 * @param warnSignal it gets this {@link TaskSignal}, {@code warnBeforeMs} before its time limit, in
 *     the processes that {@code warnTo} names
 * @param requeueable its team may stop a running attempt, to have it start again
 * @param tags its sender's own notes, which are shown with the task and its result
 * @param preemptible it may be evicted, and run again, while its lane borrows. In a lane that is
 *     preemptible, it is so whatever this says.
 * @param forkServer its program can stay on its peer, and fork later tasks that have this same text
 * @param send the digests of {@link FileSet}s that its lane has stored, which appear in its scratch
 *     folder
 * @param collect globs for the files of its scratch folder that are stored when it ends
 * @param inputFrom jobs whose collected files appear in its scratch folder
 * @param mayCollect as {@code collect}, for files that it seldom makes, so that it starts even
 *     while the file store is away
 * @param image the OCI image that it runs in, as {@code HOST/NAME[:TAG][@DIGEST]}, or as {@code
 *     oci:DIGEST[:TAG]} for a layout that its lane has stored
 * @param mounts its peer's paths that it sees in its image, each as {@code SRC:DST[:ro]}
 * @param hosts it runs only on a machine with one of these names
 * @param excludeHosts it runs on no machine with one of these names
 * @param surviveOom at its memory limit, only the process that the kernel picks is killed. It still
 *     fails.
 * @param notifyTo who is told of its job, by the operator's program
 * @param notifyOn when: any of {@link #NOTIFY_EVENTS}; by default when the job has ended
 * @param machines it runs on so many at once. Its slots, memory and devices are for each.
 * @param singleton it starts once the earlier jobs with this same text have ended, if their tokens
 *     are for the same lane or group
 */
@Value.Builder
@Built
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
    @Nullable String job,
    @Nullable String script,
    @Nullable String stdout,
    @Nullable String stderr,
    @Nullable String stdinBase64,
    @Nullable Integer memoryMb,
    @Nullable Boolean suspend,
    @Nullable String near,
    @Nullable Boolean followed,
    @Nullable Map<String, Integer> devices,
    @Nullable Long graceMs,
    @Nullable List<String> after,
    @Nullable Integer maxRunning,
    @Nullable Integer jobSize,
    @Nullable FirstSender firstSender,
    @Nullable Long position,
    @Nullable Boolean killLeftovers,
    @Nullable Boolean append,
    @Nullable List<String> afterAny,
    @Nullable List<String> afterFailure,
    @Nullable Boolean hold,
    @Nullable Long beginAtMs,
    @Nullable String afterEach,
    @Nullable Boolean exclusive,
    @Nullable String warnSignal,
    @Nullable Long warnBeforeMs,
    @Nullable String warnTo,
    @Nullable Boolean requeueable,
    @Nullable Map<String, String> tags,
    @Nullable Boolean preemptible,
    @Nullable String forkServer,
    @Nullable List<String> send,
    @Nullable List<String> collect,
    @Nullable List<JobInput> inputFrom,
    @Nullable List<String> mayCollect,
    @Nullable String image,
    @Nullable List<String> mounts,
    @Since(6) @Nullable Integer spareIds,
    @Since(7) @Nullable List<String> hosts,
    @Since(7) @Nullable List<String> excludeHosts,
    @Since(7) @Nullable Boolean surviveOom,
    @Since(7) @Nullable String notifyTo,
    @Since(7) @Nullable List<String> notifyOn,
    @Since(7) @Nullable Integer machines,
    @Since(8) @Nullable String singleton) {
  public static final int MOST_MACHINES = 64;
  public static final long DEFAULT_GRACE_MS = 10_000;

  public static final List<String> NOTIFY_EVENTS = List.of("started", "failed", "ended");

  /** Stands for {@code spareIds} in a request that has passed through a client that lacks it. */
  public static final String SPARE_IDS_TAG = "spare_ids";

  /** Names a descriptor of the main process, to which its peer appends why it killed the task. */
  public static final String KILL_NOTE_VARIABLE = "ALLOT_KILL_NOTE_FD";

  public TaskRequest {
    command = command == null ? null : PackedWords.of(command);
  }

  /** Starts a task of this lane, with every other field at its default. */
  public static Builder builder(String lane) {
    return new Builder().lane(lane);
  }

  public static TaskRequest sleep(String lane, @Nullable String key, long sleepMs) {
    return builder(lane).key(key).sleepMs(sleepMs).build();
  }

  public static TaskRequest command(String lane, @Nullable String key, List<String> command) {
    return builder(lane).key(key).command(command).build();
  }

  public Builder toBuilder() {
    return new Builder().from(this);
  }

  public TaskRequest withKey(String newKey) {
    return toBuilder().key(newKey).build();
  }

  public int slotsOrDefault() {
    return slots == null ? 1 : slots;
  }

  /** In order of kind. */
  public Map<String, Integer> devicesOrDefault() {
    return devices == null ? Map.of() : new TreeMap<>(devices);
  }

  public long graceMsOrDefault() {
    return graceMs == null ? DEFAULT_GRACE_MS : graceMs;
  }

  /** Every job that it waits for, in whatever way. */
  public List<String> awaitedJobs() {
    return Stream.of(after, afterAny, afterFailure, afterEach == null ? null : List.of(afterEach))
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .toList();
  }

  public boolean hasRetries() {
    return retries != null && retries > 0;
  }

  public boolean maySuspend() {
    return !Boolean.FALSE.equals(suspend);
  }

  /** Sets a task's fields by name. Null puts a field back to its default. */
  public static final class Builder extends TaskRequestBuilder {
    Builder() {}
  }
}
