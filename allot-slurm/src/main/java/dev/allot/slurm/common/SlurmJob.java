package dev.allot.slurm.common;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ArrayIndexes;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Result;
import dev.allot.api.Step;
import dev.allot.api.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A task as Slurm shows it: a job, or an element of an array. It keeps none of the task's output,
 * so that many fit in memory.
 *
 * @param poolName the name of its job in the pool
 * @param indexes its index in its array, if it has one; several if it stands for those that wait
 * @param end null until it has ended
 */
public record SlurmJob(
    long job,
    String lane,
    String poolName,
    String task,
    List<Long> indexes,
    SlurmState state,
    String reason,
    String user,
    Map<String, String> tags,
    String host,
    int restarts,
    long submittedAtMs,
    @Nullable Long startedAtMs,
    @Nullable End end) {

  public static final Comparator<SlurmJob> BY_SUBMISSION =
      Comparator.comparingLong(SlurmJob::submittedAtMs).thenComparingLong(SlurmJob::job);

  private static final Pattern KILLED = Pattern.compile("killed by signal (\\d+)");
  private static final int SIGTERM = 15;
  private static final int SLURMS_MEMORY_SIGNAL = 125;

  /** Slurm shows the first two as {@code code:signal}. */
  public record End(
      int code, int signal, long atMs, long cpuMs, long peakMemoryMb, List<Step> steps) {
    static End of(Result result, SlurmState state) {
      Matcher killed = KILLED.matcher(requireNonNullElse(result.reason(), ""));
      int signal =
          switch (state) {
            case TIMEOUT, CANCELLED -> result.startedAtMs() == null ? 0 : SIGTERM;
            case OUT_OF_MEMORY -> SLURMS_MEMORY_SIGNAL;
            default -> killed.matches() ? Integer.parseInt(killed.group(1)) : 0;
          };
      int code =
          signal != 0 || state == SlurmState.CANCELLED
              ? 0
              : requireNonNullElse(result.exitCode(), 1);
      return new End(
          code,
          signal,
          result.finishedAtMs(),
          requireNonNullElse(result.cpuMs(), 0L),
          requireNonNullElse(result.peakMemoryMb(), 0L),
          requireNonNullElse(result.steps(), List.of()));
    }
  }

  public static SlurmJob of(Task task, long job, Map<String, String> tags) {
    Result result = task.result();
    SlurmState state = SlurmState.of(task);
    boolean inArray =
        tags.containsKey(SlurmTag.ARRAY.key()) || !tags.containsKey(SlurmTag.NAME.key());
    Long item = task.item();
    return new SlurmJob(
        job,
        task.lane().intern(),
        requireNonNull(task.job()).intern(),
        task.id(),
        inArray && item != null ? List.of(item) : List.of(),
        state,
        task.cause() == null ? "None" : reasonOf(task.cause()),
        tags.getOrDefault(SlurmTag.USER.key(), requireNonNullElse(task.submitter(), "").intern()),
        withChanges(tags, task),
        requireNonNullElse(result == null ? task.host() : result.host(), "").intern(),
        Math.max(0, task.attempts() - (state == SlurmState.PENDING ? 0 : 1)),
        task.acceptedAtMs(),
        result == null ? task.startedAtMs() : result.startedAtMs(),
        result == null ? null : End.of(result, state));
  }

  public List<String> hosts() {
    return SlurmOptions.split(host);
  }

  /** The one that runs its script, or empty. */
  public String firstHost() {
    return host.replaceFirst(",.*", "");
  }

  public long nodes() {
    return Math.max(number(SlurmTag.NODES, 1), hosts().size());
  }

  public boolean awaitsJobs() {
    return reason.equals(reasonOf(Explanation.Cause.AFTER_JOB));
  }

  public boolean awaitsItsNode() {
    return reason.equals(reasonOf(Explanation.Cause.SUSPENDED));
  }

  private static Map<String, String> withChanges(Map<String, String> asSent, Task task) {
    if (task.timeLimitMs() == null && task.maxRunning() == null) {
      return asSent;
    }
    Map<String, String> tags = new HashMap<>(asSent);
    if (task.timeLimitMs() != null) {
      tags.put(SlurmTag.MINUTES.key(), Long.toString(Math.ceilDiv(task.timeLimitMs(), 60_000)));
    }
    if (task.maxRunning() != null) {
      tags.replace(SlurmTag.ARRAY.key(), task.maxRunning() == 0 ? "" : "%" + task.maxRunning());
    }
    return tags;
  }

  private static String reasonOf(Explanation.Cause cause) {
    return switch (cause) {
      case HELD -> "JobHeldUser";
      case PAUSED -> "JobHeldAdmin";
      case BEGIN_TIME, RETRY_PAUSE -> "BeginTime";
      case AFTER_JOB -> "Dependency";
      case JOB_LIMIT -> "JobArrayTaskLimit";
      case NO_ELIGIBLE_PEER -> "BadConstraints";
      case SUSPENDED -> "NodeDown";
      case CAPPED -> "AssocGrpCpuLimit";
      case OVER_SHARE, BEHIND_OTHERS -> "Priority";
      default -> "Resources";
    };
  }

  /** Puts jobs in order of submission, and each one's elements in order of index. */
  public static List<SlurmJob> inOrder(List<SlurmJob> jobs) {
    Map<Long, List<SlurmJob>> byJob =
        jobs.stream()
            .sorted(BY_SUBMISSION)
            .collect(Collectors.groupingBy(SlurmJob::job, LinkedHashMap::new, Collectors.toList()));
    return byJob.values().stream()
        .flatMap(
            elements -> elements.stream().sorted(Comparator.comparingLong(SlurmJob::firstIndex)))
        .toList();
  }

  /** Lets one line stand for all the waiting elements of each array. They must be in order. */
  public static List<SlurmJob> foldWaiting(List<SlurmJob> jobs) {
    List<SlurmJob> lines = new ArrayList<>();
    Map<Long, List<List<Long>>> waiting = new HashMap<>();
    Map<Long, Integer> places = new HashMap<>();
    for (SlurmJob each : jobs) {
      if (each.state != SlurmState.PENDING || !each.inArray()) {
        lines.add(each);
        continue;
      }
      waiting.computeIfAbsent(each.job, _ -> new ArrayList<>()).add(each.indexes);
      if (places.putIfAbsent(each.job, lines.size()) == null) {
        lines.add(each);
      }
    }
    places.forEach(
        (job, at) ->
            lines.set(
                at,
                lines.get(at).standingFor(ArrayIndexes.union(requireNonNull(waiting.get(job))))));
    return lines;
  }

  SlurmJob standingFor(List<Long> all) {
    return new SlurmJob(
        job,
        lane,
        poolName,
        task,
        all,
        state,
        reason,
        user,
        tags,
        host,
        restarts,
        submittedAtMs,
        startedAtMs,
        end);
  }

  /** A line for this element's whole array, which itself never starts. */
  public SlurmJob asItsArray(Job array) {
    SlurmState whole =
        switch (array.state()) {
          case UNFINISHED, INCOMPLETE ->
              array.waiting() == array.total() ? SlurmState.PENDING : SlurmState.RUNNING;
          case SUCCEEDED -> array.skipped() > 0 ? SlurmState.CANCELLED : SlurmState.COMPLETED;
          case FAILED, UNKNOWN ->
              array.failed() + array.lost() == 0 ? SlurmState.CANCELLED : SlurmState.FAILED;
        };
    int code = whole == SlurmState.FAILED ? 1 : 0;
    long endedAtMs = requireNonNullElse(array.finishedAtMs(), submittedAtMs);
    End ending = whole.hasEnded() ? new End(code, 0, endedAtMs, 0, 0, List.of()) : null;
    return new SlurmJob(
        job,
        lane,
        poolName,
        task,
        List.of(),
        whole,
        "None",
        user,
        tags,
        "",
        0,
        submittedAtMs,
        null,
        ending);
  }

  public boolean inArray() {
    return !indexes.isEmpty();
  }

  private long firstIndex() {
    return inArray() ? indexes.getFirst() : 0;
  }

  /** As {@code 3} or {@code 3-9%2}. */
  public String indexText() {
    return ArrayIndexes.format(indexes) + (indexes.size() > 1 ? tag(SlurmTag.ARRAY, "") : "");
  }

  public String id() {
    return job
        + (indexes.size() > 1 ? "_[" + indexText() + "]" : inArray() ? "_" + indexText() : "");
  }

  /** Its SLURM_JOB_ID. */
  public String rawId() {
    return indexes.size() == 1
        ? ElementIds.of(this)
            .map(ids -> Long.toString(ids.idOf(job, firstIndex())))
            .orElseGet(() -> ElementIds.LONG_FORMAT.formatted(job, firstIndex()))
        : Long.toString(job);
  }

  public String tag(SlurmTag tag, String otherwise) {
    return tags.getOrDefault(tag.key(), otherwise);
  }

  /** Anyone can send any tags, and a bad one must not spoil a listing. */
  public long number(SlurmTag tag, long otherwise) {
    String text = tag(tag, "");
    try {
      return text.isEmpty() ? otherwise : Math.max(0, Integer.parseInt(text));
    } catch (NumberFormatException _) {
      return otherwise;
    }
  }

  /** Whether sbatch or srun sent it. Its elements then share their user, name and partition. */
  public boolean isFromSlurm() {
    return tags.containsKey(SlurmTag.NAME.key());
  }

  /** The path of its {@code STDOUT} or {@code STDERR}. */
  public String file(SlurmTag stream) {
    String name = new FilePattern(tag(stream, tag(SlurmTag.STDOUT, ""))).of(this);
    return name.isEmpty() || name.startsWith("/") ? name : tag(SlurmTag.FOLDER, "") + "/" + name;
  }

  public String name() {
    return tag(SlurmTag.NAME, poolName);
  }

  public String partition() {
    return tag(SlurmTag.PARTITION, SlurmCluster.DEFAULT_PARTITION);
  }

  public long cpus() {
    return number(SlurmTag.CPUS, 1);
  }

  /** Zero if it has the default. */
  public String memory() {
    long mb = number(SlurmTag.MEMORY_MB, 0);
    return mb == 0 ? "0" : mb % 1024 == 0 ? mb / 1024 + "G" : mb + "M";
  }

  public String resources() {
    String gres = tag(SlurmTag.GRES, "").replaceAll("(\\w+):(\\d+),?", "gres/$1=$2,");
    return "cpu="
        + cpus()
        + ","
        + gres
        + (memory().equals("0") ? "" : "mem=" + memory() + ",")
        + "node="
        + nodes();
  }

  public Optional<Long> limitSeconds() {
    return Optional.of(60 * number(SlurmTag.MINUTES, 0)).filter(seconds -> seconds > 0);
  }

  public long elapsedSeconds() {
    long untilMs = end == null ? System.currentTimeMillis() : end.atMs();
    return startedAtMs == null ? 0 : Math.max(0, untilMs - startedAtMs) / 1000;
  }

  public @Nullable Long endedAtMs() {
    return end == null ? null : end.atMs();
  }

  /** When it ended, or will reach its limit at full speed. */
  public @Nullable Long endsAtMs() {
    Long start = startedAtMs;
    return end != null || start == null
        ? endedAtMs()
        : limitSeconds().map(limit -> start + 1000 * limit).orElse(null);
  }

  public String exitCode() {
    return end == null ? "0:0" : end.code() + ":" + end.signal();
  }
}
