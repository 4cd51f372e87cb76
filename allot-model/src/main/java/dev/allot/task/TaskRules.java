package dev.allot.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import dev.allot.api.ApiException;
import dev.allot.api.ExecRequest;
import dev.allot.api.JobChange;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.spec.FileSpec;
import dev.allot.spec.Hosts;
import dev.allot.spec.ImageSpec;
import dev.allot.spec.JobLink;
import dev.allot.spec.ProcessSpec;
import dev.allot.spec.TaskDigest;
import dev.allot.spec.TaskSpec;
import dev.allot.spec.WaitKind;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The limits on a task. */
public final class TaskRules {
  private static final int MAX_SPARE_IDS = 1_000_000;
  public static final int MAX_TASKS_PER_CALL = 10_000;

  /** Of the parts that can be large. */
  public static final int MAX_CHARS = 256 << 10;

  private static final int MAX_VARIABLES = 10_000;

  /** In any encoding, this is within what clients' JSON readers take for a name. */
  private static final int MAX_VARIABLE_NAME_CHARS = 4_096;

  // Beside their text, in memory and in work.
  private static final int BYTES_PER_WORD = 16;
  private static final int BYTES_PER_VARIABLE = 128;

  private static final int MAX_NAME_CHARS = 200;
  private static final int MAX_SLOTS = 65_536;
  private static final int MAX_MEMORY_MB = 64 << 20;
  private static final int MAX_PATH_CHARS = 4_095;
  private static final int MAX_LABELS = 16;

  /** They are part of a shape, which owners tell each other often. */
  private static final int MAX_HOSTS = 256;

  /**
   * It is an argument of the operator's program, which must take it for no option, file or pipe.
   */
  private static final Pattern NOTIFY_TARGET = Pattern.compile("(,?[\\w#@][\\w.@+%:#=-]*+)++");

  /** They are kept with every result. */
  private static final int MAX_TAG_CHARS = 4_096;

  private static final int MAX_RETRIES = 100;
  private static final long MAX_MS = Duration.ofDays(30).toMillis();

  /** A task holds its slots through its grace period, beyond any time limit of its lane. */
  private static final long MAX_GRACE_MS = Duration.ofMinutes(5).toMillis();

  /** The end of the year 9999. */
  private static final long LATEST_BEGIN_MS = 253_402_300_799_999L;

  private static final int MAX_DEVICE_KINDS = 8;
  private static final int MAX_DEVICES = 1_024;
  private static final int MAX_AWAITED_JOBS = 1_000;

  /** In capitals, it is part of a variable's name. */
  private static final Pattern DEVICE_KIND = Pattern.compile("[a-z][a-z0-9_]{0,31}");

  private static final CharMatcher ASCII = CharMatcher.ascii();

  private TaskRules() {}

  /** Throws {@link ApiException} if one request may not hold this many tasks. */
  public static void checkCount(int tasks) {
    if (tasks > MAX_TASKS_PER_CALL) {
      throw ApiException.invalid(
          "tasks: a request takes at most %d, not %d".formatted(MAX_TASKS_PER_CALL, tasks));
    }
  }

  /**
   * The cause, starting with the field, or null if the task is valid. Its lane is not looked up.
   */
  public static @Nullable String problem(TaskRequest task) {
    String problem = fieldProblem(task);
    if (problem != null) {
      return problem;
    }
    return task.env() != null && task.env().size() > MAX_VARIABLES
        ? "env: at most " + MAX_VARIABLES + " variables"
        : LaunchLimits.problem(task);
  }

  private static @Nullable String fieldProblem(TaskRequest task) {
    if (task.lane() == null || task.lane().isEmpty()) {
      return "lane: is required";
    }
    String programProblem = programProblem(task);
    if (programProblem != null) {
      return programProblem;
    }
    FileSpec files = FileSpec.of(task);
    String filesProblem = files == null ? null : files.problem(task, TaskRules::validName);
    if (filesProblem != null) {
      return filesProblem;
    }
    ImageSpec image = ImageSpec.of(task);
    return firstOf(
        textProblem(task),
        image == null ? null : image.problem(task),
        stdinProblem(task),
        fileProblem("stdout", task.stdout(), task),
        fileProblem("stderr", task.stderr(), task),
        nameProblem("near", task.near()),
        nameProblem("fork_server", task.forkServer()),
        rangeProblem("memory_mb", task.memoryMb(), 1, MAX_MEMORY_MB),
        nameProblem("key", task.key()),
        nameProblem("job", task.job()),
        rangeProblem("sleep_ms", task.sleepMs(), 0, MAX_MS),
        rangeProblem("time_limit_ms", task.timeLimitMs(), 1, MAX_MS),
        rangeProblem("slots", task.slots(), 1, MAX_SLOTS),
        rangeProblem("grace_ms", task.graceMs(), 0, MAX_GRACE_MS),
        task.devices() == null ? null : devicesProblem(task.devices()),
        warningProblem(task),
        hostsProblem("hosts", task.hosts()),
        hostsProblem("exclude_hosts", task.excludeHosts()),
        machinesProblem(task),
        notifyProblem(task),
        task.tags() == null ? null : tagsProblem(task.tags()),
        afterProblem(task),
        Boolean.TRUE.equals(task.hold()) && task.job() == null
            ? "hold: is for the tasks of a job, and this one names none"
            : null,
        rangeProblem("begin_at_ms", task.beginAtMs(), 0, LATEST_BEGIN_MS),
        jobCountProblem("max_running", task.maxRunning(), task),
        jobCountProblem("job_size", task.jobSize(), task),
        rangeProblem("spare_ids", task.spareIds(), 1, MAX_SPARE_IDS),
        jobCountProblem("spare_ids", task.spareIds(), task),
        retriesProblem(task));
  }

  /** For the devices that a task takes, and for those that a peer has. */
  public static @Nullable String devicesProblem(Map<String, Integer> devices) {
    if (devices.size() > MAX_DEVICE_KINDS) {
      return "devices: at most " + MAX_DEVICE_KINDS + " kinds";
    }
    for (Map.Entry<String, Integer> each : devices.entrySet()) {
      if (!DEVICE_KIND.matcher(each.getKey()).matches()) {
        return "devices: a kind is a word such as gpu, of up to 32 small letters, digits and '_'";
      }
      int count = requireNonNullElse(each.getValue(), 0);
      String problem = rangeProblem("devices." + each.getKey(), count, 1, MAX_DEVICES);
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  /** Its words, variables and folder have the bounds of a task's. */
  public static void check(ExecRequest exec) {
    TaskRequest asTask =
        TaskRequest.command("any", null, exec.command()).toBuilder()
            .env(exec.env())
            .cwd(exec.cwd())
            .build();
    ExecRequest.WindowSize size = exec.terminal();
    int most = ExecRequest.WindowSize.LARGEST;
    String problem =
        firstOf(
            problem(asTask),
            size == null ? null : rangeProblem("terminal.rows", size.rows(), 1, most),
            size == null ? null : rangeProblem("terminal.columns", size.columns(), 1, most));
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
  }

  /** Throws {@link ApiException} if it cannot be sent. */
  public static void check(TaskSignal signal) {
    String problem = signalProblem("", signal);
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
  }

  private static @Nullable String signalProblem(String prefix, TaskSignal signal) {
    if (signal.number() == 0) {
      return prefix + "signal: must be a signal's name without SIG, such as USR1";
    }
    return signal.to() == null || signal.to().matches("main|all|env:\\w{1,200}")
        ? null
        : prefix + "to: must be main, all or env:NAME";
  }

  private static @Nullable String warningProblem(TaskRequest task) {
    if (task.warnSignal() == null) {
      return task.warnBeforeMs() == null && task.warnTo() == null
          ? null
          : "warn_signal: is needed beside warn_before_ms and warn_to";
    }
    return firstOf(
        signalProblem("warn_", new TaskSignal(task.warnSignal(), task.warnTo())),
        rangeProblem("warn_before_ms", task.warnBeforeMs(), 0, MAX_MS));
  }

  private static @Nullable String hostsProblem(String field, @Nullable List<String> hosts) {
    return hosts == null
            || (!hosts.isEmpty()
                && hosts.size() <= MAX_HOSTS
                && Iterables.all(hosts, TaskRules::validName))
        ? null
        : "%s: 1 to %d names, of 1 to %d characters each; give larger groups a label"
            .formatted(field, MAX_HOSTS, MAX_NAME_CHARS);
  }

  private static @Nullable String machinesProblem(TaskRequest task) {
    if (requireNonNullElse(task.machines(), 1) > 1
        && (task.image() != null || task.forkServer() != null)) {
      return "machines: a task on several machines can have no image and no fork_server";
    }
    return rangeProblem("machines", task.machines(), 1, TaskRequest.MOST_MACHINES);
  }

  private static @Nullable String notifyProblem(TaskRequest task) {
    List<String> events = task.notifyOn();
    if (task.notifyTo() == null) {
      return events == null ? null : "notify_to: is needed beside notify_on";
    }
    if (task.job() == null) {
      return "notify_to: is for the tasks of a job, and this one names none";
    }
    if (!validName(task.notifyTo()) || !NOTIFY_TARGET.matcher(task.notifyTo()).matches()) {
      return "notify_to: must be addresses or names, with commas between them, such as ann@example.org or #alerts";
    }
    return events == null
            || (!events.isEmpty()
                && events.size() <= TaskRequest.NOTIFY_EVENTS.size()
                && allPlain(events)
                && TaskRequest.NOTIFY_EVENTS.containsAll(events))
        ? null
        : "notify_on: must list some of " + String.join(", ", TaskRequest.NOTIFY_EVENTS);
  }

  /** Throws {@link ApiException} if it changes nothing, or its values are out of range. */
  public static void check(JobChange change) {
    String problem =
        firstOf(
            rangeProblem("time_limit_ms", change.timeLimitMs(), 0, MAX_MS),
            rangeProblem("max_running", change.maxRunning(), 0, Integer.MAX_VALUE),
            change.equals(new JobChange(change.lane(), change.job(), null, null))
                ? "held: give this, priority, time_limit_ms or max_running"
                : null);
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
  }

  private static @Nullable String tagsProblem(Map<String, String> tags) {
    return validEnv(tags) && charactersOf(tags) <= MAX_TAG_CHARS
        ? null
        : "tags: at most %d characters in all, with no NUL, and names that are not empty and have no '='"
            .formatted(MAX_TAG_CHARS);
  }

  private static int charactersOf(@Nullable Map<String, String> tags) {
    return tags == null
        ? 0
        : tags.entrySet().stream()
            .mapToInt(tag -> length(tag.getKey()) + length(tag.getValue()))
            .sum();
  }

  private static @Nullable String afterProblem(TaskRequest task) {
    if (task.singleton() != null && (task.job() == null || !validName(task.singleton()))) {
      return "singleton: is for the tasks of a job, and has 1 to %d characters"
          .formatted(MAX_NAME_CHARS);
    }
    JobLink link = JobLink.of(task);
    for (WaitKind kind : WaitKind.ALL) {
      List<String> jobs = link.awaited(kind);
      if (jobs.size() > MAX_AWAITED_JOBS || !Iterables.all(jobs, TaskRules::validName)) {
        return "%s: at most %d jobs, with names of 1 to %d characters"
            .formatted(kind.field, MAX_AWAITED_JOBS, MAX_NAME_CHARS);
      }
      if (task.job() != null && jobs.contains(task.job())) {
        return kind.field + ": a task cannot wait for its own job";
      }
    }
    return Collections.disjoint(link.awaited(WaitKind.SUCCESS), link.awaited(WaitKind.FAILURE))
        ? null
        : "after_failure: a task cannot wait for a job both to succeed and to fail";
  }

  private static @Nullable String jobCountProblem(
      String field, @Nullable Integer count, TaskRequest task) {
    return count != null && task.job() == null
        ? field + ": is for the tasks of a job, and this one names none"
        : rangeProblem(field, count, 1, Integer.MAX_VALUE);
  }

  private static @Nullable String firstOf(@Nullable String... problems) {
    for (String problem : problems) {
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  private static @Nullable String retriesProblem(TaskRequest task) {
    if (Boolean.TRUE.equals(task.atMostOnce()) && requireNonNullElse(task.retries(), 0) > 0) {
      return "retries: a task that runs at most once cannot be retried";
    }
    if (Boolean.TRUE.equals(task.atMostOnce()) && Boolean.TRUE.equals(task.requeueable())) {
      return "requeueable: a task that runs at most once cannot be requeued";
    }

    if (Boolean.TRUE.equals(task.atMostOnce()) && Boolean.TRUE.equals(task.preemptible())) {
      return "preemptible: a task that runs at most once cannot be evicted and run again";
    }
    return rangeProblem("retries", task.retries(), 0, MAX_RETRIES);
  }

  private static @Nullable String programProblem(TaskRequest task) {
    if ((task.command() == null && task.script() == null) == (task.sleepMs() == null)) {
      return "command: give either command or sleep_ms, or a script";
    }
    if (task.script() != null) {
      if (task.script().isBlank() || !plain(task.script())) {
        return "script: must be text with no NUL, and not empty";
      }
      return task.command() == null || allPlain(task.command())
          ? null
          : "command: a script's arguments are text with no NUL";
    }
    if (task.command() != null
        && (task.command().isEmpty()
            || !allPlain(task.command())
            || task.command().getFirst().isEmpty())) {
      return "command: needs a program, and words that are text with no NUL";
    }
    return null;
  }

  private static @Nullable String stdinProblem(TaskRequest task) {
    if (task.stdin() != null) {
      if (task.stdinBase64() != null) {
        return "stdin: give either stdin or stdin_base64";
      }
      return encodable(task.stdin()) ? null : "stdin: is not text; use stdin_base64";
    }
    try {
      var _ = ProcessSpec.of(task).stdinBytes();
      return null;
    } catch (IllegalArgumentException e) {
      return "stdin_base64: is not base64: " + e.getMessage();
    }
  }

  private static @Nullable String fileProblem(
      String field, @Nullable String path, TaskRequest task) {
    if (path == null) {
      return null;
    }
    if (path.isEmpty() || path.length() > MAX_PATH_CHARS || path.endsWith("/") || !plain(path)) {
      return field + ": must name a file, in at most " + MAX_PATH_CHARS + " characters";
    }
    // The default folder is scratch space, which goes when the task ends.
    return path.startsWith("/") || task.cwd() != null
        ? null
        : field + ": must be an absolute path, unless the task has a cwd";
  }

  private static @Nullable String textProblem(TaskRequest task) {
    if (task.env() != null && !validEnv(task.env())) {
      return "env: a name is not empty and has no '=', and names and values are text with no NUL";
    }
    if (task.env() != null
        && task.env().keySet().stream().anyMatch(name -> name.length() > MAX_VARIABLE_NAME_CHARS)) {
      return "env: a name has at most " + MAX_VARIABLE_NAME_CHARS + " characters";
    }
    if (task.cwd() != null && !(task.cwd().startsWith("/") && plain(task.cwd()))) {
      return "cwd: must be an absolute path";
    }
    if (task.needs() != null
        && (task.needs().size() > MAX_LABELS
            || !Iterables.all(task.needs(), TaskRules::validName))) {
      return "needs: at most "
          + MAX_LABELS
          + " labels, of 1 to "
          + MAX_NAME_CHARS
          + " characters each";
    }
    if (characters(task) > MAX_CHARS) {
      return "command: with env, script and stdin, it has "
          + characters(task)
          + " characters, and the limit is "
          + MAX_CHARS;
    }
    return null;
  }

  /** About the bytes that the parts which can be large take, in memory or in a message. */
  public static int size(TaskRequest task) {
    return size(ProcessSpec.of(task), task.awaitedJobs())
        + sizeOfTags(task.tags())
        + sizeOfNames(task.needs())
        + sizeOfNames(task.hosts())
        + sizeOfNames(task.excludeHosts());
  }

  public static int size(TaskSpec task) {
    Hosts hosts = task.resources().hosts();
    return size(task.process(), task.job().awaited())
        + sizeOfTags(task.tags())
        + sizeOfNames(task.resources().needs())
        + (hosts == null ? 0 : sizeOfNames(hosts.only()) + sizeOfNames(hosts.except()));
  }

  public static int sizeOfTags(@Nullable Map<String, String> tags) {
    return tags == null ? 0 : 3 * charactersOf(tags) + BYTES_PER_VARIABLE * tags.size();
  }

  private static int size(ProcessSpec task, List<String> after) {
    return sizeOfNames(after)
        + measure(task, TaskRules::mostBytes, BYTES_PER_WORD, BYTES_PER_VARIABLE);
  }

  private static int sizeOfNames(@Nullable List<String> names) {
    int size = 0;
    for (String name : names == null ? List.<String>of() : names) {
      size += BYTES_PER_WORD + mostBytes(name);
    }
    return size;
  }

  private static int characters(TaskRequest task) {
    return measure(ProcessSpec.of(task), TaskRules::length, 1, 1);
  }

  private static int measure(
      ProcessSpec task, ToIntFunction<@Nullable String> text, int perWord, int perVariable) {
    int sum = length(task.stdinBase64()) / 4 * 3;
    sum += text.applyAsInt(task.stdin()) + text.applyAsInt(task.cwd());
    sum += text.applyAsInt(task.script());
    if (task.files() != null) {
      for (String word : task.files().words()) {
        sum += text.applyAsInt(word) + perWord;
      }
    }
    if (task.image() != null) {
      for (String word : task.image().words()) {
        sum += text.applyAsInt(word) + perWord;
      }
    }
    sum += text.applyAsInt(task.stdout()) + text.applyAsInt(task.stderr());
    if (task.command() != null) {
      for (String word : task.command()) {
        sum += text.applyAsInt(word) + perWord;
      }
    }
    if (task.env() != null) {
      for (Map.Entry<String, String> each : task.env().entrySet()) {
        sum += text.applyAsInt(each.getKey()) + text.applyAsInt(each.getValue()) + perVariable;
      }
    }
    return sum;
  }

  /** Outside ASCII, a character takes up to three in UTF-8, and the whole text two on the heap. */
  private static int mostBytes(@Nullable String text) {
    return text == null || ASCII.matchesAllOf(text) ? length(text) : 3 * text.length();
  }

  /** See {@link TaskDigest}. */
  public static long digest(TaskRequest task) {
    return TaskDigest.of(TaskSpec.of(task));
  }

  /** Throws {@link ApiException} if the name is given and not valid. */
  public static void checkName(String field, @Nullable String name) {
    String problem = nameProblem(field, name);
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
  }

  public static @Nullable String nameProblem(String field, @Nullable String name) {
    return name == null || validName(name)
        ? null
        : field + ": must be 1 to " + MAX_NAME_CHARS + " characters, with no NUL";
  }

  private static @Nullable String rangeProblem(
      String field, @Nullable Number value, long min, long max) {
    if (value == null || (value.longValue() >= min && value.longValue() <= max)) {
      return null;
    }
    return field + ": must be between " + min + " and " + max + ", not " + value;
  }

  private static boolean validName(@Nullable String name) {
    return name != null && !name.isEmpty() && name.length() <= MAX_NAME_CHARS && plain(name);
  }

  private static boolean validEnv(Map<String, String> env) {
    return allPlain(env.keySet())
        && allPlain(env.values())
        && !Iterables.any(env.keySet(), name -> name.isEmpty() || name.contains("="));
  }

  private static boolean allPlain(Collection<String> texts) {
    return Iterables.all(texts, TaskRules::plain);
  }

  private static boolean plain(@Nullable String text) {
    return text != null && text.indexOf(0) < 0 && encodable(text);
  }

  /** Half a surrogate pair has no UTF-8 form, so two different keys would be stored as one. */
  private static boolean encodable(String text) {
    return ASCII.matchesAllOf(text) || UTF_8.newEncoder().canEncode(text);
  }

  private static int length(@Nullable String text) {
    return text == null ? 0 : text.length();
  }
}
