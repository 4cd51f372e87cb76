package dev.allot.cli.job;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import dev.allot.cli.input.UserFiles;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes a job's tasks from the task that the options describe. */
public final class Templates {
  private Templates() {}

  /** The template with this item in its fields, and with its paths as a peer needs them. */
  static TaskRequest filled(TaskRequest template, Placeholder placeholder, String item) {
    return withFilesLocated(withFolderLocated(placeholder.fill(template, item))).build();
  }

  /** The task with the variable in which it finds its item. A sleep has no variables. */
  static TaskRequest withItem(TaskRequest task, String item) {
    return task.sleepMs() != null
        ? task
        : task.toBuilder()
            .env(mergeVariables(Map.of(JobSource.ITEM_VARIABLE, item), task.env()))
            .build();
  }

  /** A relative {@code --cwd} starts at the user's folder. */
  public static TaskRequest withFolderLocated(TaskRequest task) {
    return task.cwd() == null
        ? task
        : task.toBuilder().cwd(UserFiles.absolute(Path.of(task.cwd()))).build();
  }

  /** A task with no working folder of its own means its files as the user's shell would. */
  public static TaskRequest.Builder withFilesLocated(TaskRequest task) {
    return task.toBuilder()
        .stdout(locate(task.stdout(), task))
        .stderr(locate(task.stderr(), task))
        .mounts(
            task.mounts() == null
                ? null
                : task.mounts().stream().map(Templates::locateSource).toList());
  }

  private static String locateSource(String mount) {
    int colon =
        mount == null || mount.startsWith("/") || mount.contains("\0") ? -1 : mount.indexOf(':');
    return colon <= 0
        ? mount
        : UserFiles.absolute(Path.of(mount.substring(0, colon))) + mount.substring(colon);
  }

  private static @Nullable String locate(@Nullable String file, TaskRequest task) {
    // What names no file is left for the pool to refuse.
    boolean asItIs =
        file == null
            || task.cwd() != null
            || file.isEmpty()
            || file.endsWith("/")
            || file.contains("\0");
    return asItIs ? file : UserFiles.absolute(Path.of(file));
  }

  /** The task's own fields, and the defaults' where it has none. */
  static TaskRequest merge(TaskRequest task, TaskRequest defaults) {
    boolean hasOwnWork = task.command() != null || task.script() != null || task.sleepMs() != null;
    TaskRequest work = hasOwnWork ? task : defaults;
    // With --script, a line's command is the script's arguments, as on the command line.
    String script = work.sleepMs() != null ? null : either(task.script(), defaults.script());
    TaskRequest input = task.stdin() != null || task.stdinBase64() != null ? task : defaults;
    return TaskRequest.builder(requireNonNullElse(task.lane(), defaults.lane()))
        .key(task.key())
        .command(work.command())
        .sleepMs(work.sleepMs())
        .env(mergeVariables(task.env(), defaults.env()))
        .cwd(either(task.cwd(), defaults.cwd()))
        .script(script)
        .stdin(input.stdin())
        .stdinBase64(input.stdinBase64())
        .stdout(either(task.stdout(), defaults.stdout()))
        .stderr(either(task.stderr(), defaults.stderr()))
        .append(either(task.append(), defaults.append()))
        .memoryMb(either(task.memoryMb(), defaults.memoryMb()))
        .suspend(either(task.suspend(), defaults.suspend()))
        .killLeftovers(either(task.killLeftovers(), defaults.killLeftovers()))
        .forkServer(work.forkServer())
        .near(either(task.near(), defaults.near()))
        .timeLimitMs(either(task.timeLimitMs(), defaults.timeLimitMs()))
        .priority(either(task.priority(), defaults.priority()))
        .slots(either(task.slots(), defaults.slots()))
        .machines(either(task.machines(), defaults.machines()))
        .needs(either(task.needs(), defaults.needs()))
        .hosts(either(task.hosts(), defaults.hosts()))
        .excludeHosts(either(task.excludeHosts(), defaults.excludeHosts()))
        .surviveOom(either(task.surviveOom(), defaults.surviveOom()))
        .notifyTo(either(task.notifyTo(), defaults.notifyTo()))
        .notifyOn(either(task.notifyOn(), defaults.notifyOn()))
        .retries(either(task.retries(), defaults.retries()))
        .atMostOnce(either(task.atMostOnce(), defaults.atMostOnce()))
        .preemptible(either(task.preemptible(), defaults.preemptible()))
        .job(either(task.job(), defaults.job()))
        .devices(either(task.devices(), defaults.devices()))
        .graceMs(either(task.graceMs(), defaults.graceMs()))
        .after(either(task.after(), defaults.after()))
        .afterAny(either(task.afterAny(), defaults.afterAny()))
        .singleton(task.singleton())
        .afterFailure(either(task.afterFailure(), defaults.afterFailure()))
        .hold(either(task.hold(), defaults.hold()))
        .exclusive(either(task.exclusive(), defaults.exclusive()))
        .warnSignal(either(task.warnSignal(), defaults.warnSignal()))
        .warnBeforeMs(either(task.warnBeforeMs(), defaults.warnBeforeMs()))
        .warnTo(either(task.warnTo(), defaults.warnTo()))
        .requeueable(either(task.requeueable(), defaults.requeueable()))
        .tags(either(task.tags(), defaults.tags()))
        .beginAtMs(either(task.beginAtMs(), defaults.beginAtMs()))
        .afterEach(either(task.afterEach(), defaults.afterEach()))
        .image(either(task.image(), defaults.image()))
        .mounts(either(task.mounts(), defaults.mounts()))
        .send(either(task.send(), defaults.send()))
        .collect(either(task.collect(), defaults.collect()))
        .inputFrom(either(task.inputFrom(), defaults.inputFrom()))
        .mayCollect(either(task.mayCollect(), defaults.mayCollect()))
        .position(task.position())
        .jobSize(task.jobSize())
        .spareIds(task.spareIds())
        .firstSender(task.firstSender())
        .maxRunning(either(task.maxRunning(), defaults.maxRunning()))
        .build();
  }

  static TaskRequest inJob(TaskRequest task, String job, long number) {
    return task.toBuilder().job(job).key(keyIn(task, job, number)).followed(null).build();
  }

  static String keyIn(TaskRequest task, String job, long number) {
    return requireNonNullElse(task.key(), job + ":" + requireNonNullElse(task.position(), number));
  }

  private static @Nullable Map<String, String> mergeVariables(
      @Nullable Map<String, String> own, @Nullable Map<String, String> defaults) {
    if (own == null || defaults == null) {
      return either(own, defaults);
    }
    var merged = new TreeMap<>(defaults);
    merged.putAll(own);
    return merged;
  }

  private static <T> @Nullable T either(@Nullable T first, @Nullable T second) {
    return first != null ? first : second;
  }
}
