package dev.allot.cli.command.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Utf8;
import dev.allot.api.JobInput;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.cli.command.CommandException;
import dev.allot.cli.command.CommandHost;
import dev.allot.cli.input.BeginTime;
import dev.allot.cli.input.DeviceOption;
import dev.allot.cli.input.MakeFlags;
import dev.allot.cli.input.Sizes;
import dev.allot.cli.input.TimeLimits;
import dev.allot.cli.input.VariableOption;
import dev.allot.task.TaskRules;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that describe a task. */
final class TaskOptions {
  private static final int MAX_FILE_BYTES = TaskRules.MAX_CHARS;

  @Option(
      names = "--lane",
      paramLabel = "LANE",
      description = "The lane, such as batch or interactive/search.")
  @Nullable String lane;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "A lane accepts each key once. Default: a random one.")
  @Nullable String key;

  @Option(names = "--job", paramLabel = "NAME", description = "The job that the tasks belong to.")
  @Nullable String job;

  @Option(
      names = "--after",
      paramLabel = "JOB",
      description =
          "Start once every task of this job has succeeded. If one does not, end as cancelled.")
  @Nullable List<String> after;

  @Option(
      names = "--after-any",
      paramLabel = "JOB",
      description = "Start once this job has ended, in any way.")
  @Nullable List<String> afterAny;

  @Option(
      names = "--after-failure",
      paramLabel = "JOB",
      description =
          "Start once this job has ended and failed. If it succeeds, be skipped, which is no failure.")
  @Nullable List<String> afterFailure;

  @Option(
      names = "--after-each",
      paramLabel = "JOB",
      description =
          "Start each item once the same item of this job has succeeded. If that does not, end as cancelled.")
  @Nullable String afterEach;

  @Option(names = "--hold", description = "Wait for `allot job release`.")
  @Nullable Boolean hold;

  @Option(
      names = "--begin",
      paramLabel = "TIME",
      converter = BeginTime.class,
      description = "Start no sooner than this, as in now+90m, 22:30 or 2027-01-31T22:30.")
  @Nullable Long beginAtMs;

  @Option(
      names = "--max-running",
      paramLabel = "N",
      description = "Run at most N of the job's tasks at once, as %%N does for --array.")
  @Nullable Integer maxRunning;

  @Option(
      names = "--script",
      paramLabel = "FILE",
      description = "Send this file and run it by its #! line. COMMAND is then its arguments.")
  @Nullable Path scriptFile;

  @Option(
      names = "--send",
      paramLabel = "PATH",
      description =
          "A file or folder that appears under the same name in its working folder. {} is the item.")
  @Nullable List<String> send;

  @Option(
      names = "--collect",
      paramLabel = "GLOB",
      description = "Keep these files of its working folder when it ends, for `allot job get`.")
  @Nullable List<String> collect;

  @Option(
      names = "--input-from",
      paramLabel = "JOB[:GLOB]",
      description = "Wait for this job, and find what it collected under JOB/ITEM/.")
  @Nullable List<String> inputFrom;

  @Option(
      names = "--image",
      paramLabel = "REF",
      description =
          "Run it in this OCI image: HOST/NAME[:TAG] of a registry, or a local layout as oci:DIR[:TAG].")
  @Nullable String image;

  @Option(
      names = "--mount",
      paramLabel = "SRC:DST[:ro]",
      description = "Show this path of its peer in the image. {} is the item.")
  @Nullable List<String> mounts;

  @Option(
      names = "--sleep",
      paramLabel = "TIME",
      description = "In place of a command: only hold a slot, as for 200ms.")
  @Nullable Duration sleep;

  @Option(
      names = "--env",
      paramLabel = "NAME[=VALUE]",
      description = "Set a variable. A bare NAME passes yours on.")
  List<String> variables = new ArrayList<>();

  @Option(names = "--cwd", paramLabel = "DIR", description = "The working folder, on the peer.")
  @Nullable Path cwd;

  @Option(
      names = "--stdin",
      paramLabel = "FILE",
      description = "A file for its standard input; - passes yours on.")
  @Nullable Path stdinFile;

  @Option(
      names = "--stdout",
      paramLabel = "FILE",
      description = "Write its output to this file on the peer. {} is the item.")
  @Nullable String stdout;

  @Option(
      names = "--stderr",
      paramLabel = "FILE",
      description = "The same for its standard error. Both may name one file.")
  @Nullable String stderr;

  @Option(names = "--append", description = "Add to those files, and do not empty them first.")
  @Nullable Boolean append;

  @Option(
      names = {"--time-limit", "--time"},
      paramLabel = "TIME",
      converter = TimeLimits.class,
      description = "End it after this long, as in 10m or 1-02:30:00. A bare number is minutes.")
  Duration timeLimit = Duration.ZERO;

  @Option(
      names = "--grace",
      paramLabel = "TIME",
      description =
          "The time that its processes have to end, after SIGTERM or after the main one has ended. Default: 10s.")
  @Nullable Duration grace;

  @Option(
      names = "--warn-signal",
      paramLabel = "SIGNAL",
      description = "Send it this signal, such as USR1, some time before its time limit.")
  @Nullable String warnSignal;

  @Option(names = "--warn-before", paramLabel = "TIME", description = "That time. Default: 1m.")
  @Nullable Duration warnBefore;

  @Option(
      names = "--warn-to",
      paramLabel = "WHICH",
      description = "Its processes that get the warning: main (the default), all, or env:NAME.")
  @Nullable String warnTo;

  @Option(names = "--requeueable", description = "Let `allot requeue` stop it and start it again.")
  @Nullable Boolean requeueable;

  @Option(
      names = "--tag",
      paramLabel = "NAME=VALUE",
      description = "A note of your own, which JSON listings show with the task.")
  @Nullable Map<String, String> tags;

  @Option(
      names = "--kill-leftovers",
      description =
          "Kill at once what outlives its main process, such as a server, and still succeed.")
  @Nullable Boolean killLeftovers;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description = "Higher starts first, within the lane. Default: 0.")
  @Nullable Integer priority;

  @Option(
      names = "--slots",
      paramLabel = "N",
      description = "Slots that it takes on each of its machines. Default: 1.")
  @Nullable Integer slots;

  @Option(
      names = "--machines",
      paramLabel = "N",
      description =
          "Run it on so many machines at once. The command runs on the first, and can use srun or mpirun.")
  @Nullable Integer machines;

  @Option(
      names = "--exclusive",
      description = "Take every slot of its peer, however many that has.")
  @Nullable Boolean exclusive;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "Its memory limit, as in 4G. Default: 3/4 of its slots' part of the peer's.")
  @Nullable Integer memoryMb;

  @Option(
      names = "--survive-oom",
      description =
          "At its memory limit, kill only the process that the kernel picks. It still fails.")
  @Nullable Boolean surviveOom;

  @Option(
      names = "--no-suspend",
      description = "Never slow or suspend it. It then runs only within its lane's sure share.")
  boolean noSuspend;

  @Option(
      names = "--near",
      paramLabel = "TEXT",
      description = "Tasks with the same text prefer the same peers. {} is the item.")
  @Nullable String near;

  @Option(
      names = "--needs",
      paramLabel = "LABEL",
      split = ",",
      description = "A label that its peer must have.")
  @Nullable List<String> needs;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      split = ",",
      description = "Run only on a machine of this name, as `allot peers` shows it.")
  @Nullable List<String> hosts;

  @Option(
      names = "--exclude-host",
      paramLabel = "NAME",
      split = ",",
      description = "Run on no machine of this name.")
  @Nullable List<String> excludeHosts;

  @Option(
      names = "--notify",
      paramLabel = "TARGET",
      description = "Tell this address of the job, by the pool's program for notices.")
  @Nullable String notifyTo;

  @Option(
      names = "--notify-on",
      paramLabel = "EVENT",
      split = ",",
      description = "When: started, failed or ended. Default: ended.")
  @Nullable List<String> notifyOn;

  @Option(
      names = "--device",
      paramLabel = "KIND=N",
      split = ",",
      description = "Devices of its peer that it has to itself, as in gpu=1.")
  List<String> devices = new ArrayList<>();

  @Option(
      names = "--retries",
      paramLabel = "N",
      description = "Reruns if the command fails. A lost peer uses none.")
  @Nullable Integer retries;

  @Option(
      names = "--at-most-once",
      description = "If its peer dies, end as lost rather than run again.")
  @Nullable Boolean atMostOnce;

  @Option(
      names = "--preemptible",
      description = "It may be evicted, and run again at no charge, while its lane borrows.")
  @Nullable Boolean preemptible;

  @Parameters(
      paramLabel = "COMMAND",
      description = "The program and its arguments, run with no shell.")
  List<String> command = new ArrayList<>();

  /**
   * The task as far as the options describe it. Its lane is empty if they name none, and its paths
   * are as they were typed.
   */
  TaskRequest template(CommandHost host, Consumer<String> warn) throws IOException {
    if (needs != null && needs.stream().anyMatch(label -> label.matches(".*[|&*\\[].*"))) {
      warn.accept("--needs takes no expression; a peer must have each label just as it is written");
    }
    byte[] stdin = stdinFile == null ? null : read("--stdin", stdinFile, host);
    String stdinText = stdin == null ? null : textOf(stdin);
    return TaskRequest.builder(requireNonNullElse(lane, ""))
        .key(key)
        .command(command.isEmpty() ? null : command)
        .sleepMs(sleep == null ? null : sleep.toMillis())
        .env(environment(host, warn))
        .cwd(cwd == null ? null : cwd.toString())
        .script(scriptFile == null ? null : readScript(scriptFile, host))
        .stdin(stdinText)
        .stdinBase64(
            stdin == null || stdinText != null ? null : Base64.getEncoder().encodeToString(stdin))
        .stdout(stdout)
        .stderr(stderr)
        .append(append)
        .memoryMb(memoryMb)
        .suspend(noSuspend ? false : null)
        .near(near)
        .timeLimitMs(timeLimit.isZero() ? null : timeLimit.toMillis())
        .graceMs(grace == null ? null : grace.toMillis())
        .killLeftovers(killLeftovers)
        .warnSignal(warnSignal == null ? null : TaskSignal.nameOf(warnSignal))
        .warnBeforeMs(warnBefore == null ? null : warnBefore.toMillis())
        .warnTo(warnTo)
        .requeueable(requeueable)
        .tags(tags)
        .exclusive(exclusive)
        .devices(devices.isEmpty() ? null : DeviceOption.counts(devices))
        .priority(priority)
        .slots(slots)
        .needs(needs == null ? null : needs.stream().map(String::strip).toList())
        .retries(retries)
        .hosts(hosts)
        .excludeHosts(excludeHosts)
        .machines(machines)
        .surviveOom(surviveOom)
        .notifyTo(notifyTo)
        .notifyOn(notifyOn)
        .atMostOnce(atMostOnce)
        .preemptible(preemptible)
        .job(job)
        .after(after)
        .afterAny(afterAny)
        .afterFailure(afterFailure)
        .afterEach(afterEach)
        .hold(hold)
        .beginAtMs(beginAtMs)
        .maxRunning(maxRunning)
        .image(image)
        .mounts(mounts)
        .send(send)
        .collect(collect)
        .inputFrom(inputFrom == null ? null : inputFrom.stream().map(TaskOptions::input).toList())
        .build();
  }

  /** A job that has a colon in its name is given with one more at its end. */
  private static JobInput input(String text) {
    int colon = text.lastIndexOf(':');
    return colon < 0
        ? JobInput.of(text)
        : new JobInput(
            text.substring(0, colon),
            colon == text.length() - 1 ? null : text.substring(colon + 1),
            null);
  }

  /** The names of the variables whose values are on the command line. */
  Set<String> typedVariables() {
    return variables.stream()
        .filter(variable -> variable.contains("="))
        .map(variable -> variable.substring(0, variable.indexOf('=')))
        .collect(toSet());
  }

  private @Nullable Map<String, String> environment(CommandHost host, Consumer<String> warn) {
    var environment = new TreeMap<>(MakeFlags.passedOn(host.environment()));
    for (String variable : variables) {
      var setting = VariableOption.parse(variable, host.environment(), warn);
      environment.put(setting.getKey(), setting.getValue());
    }
    return environment.isEmpty() ? null : environment;
  }

  /** A script that was saved on Windows would otherwise have a CR in the last word of each line. */
  private static String readScript(Path file, CommandHost host) throws IOException {
    var reader = new YamlUnicodeReader(new ByteArrayInputStream(read("--script", file, host)));
    try {
      return reader.readAllAsString().replace("\r\n", "\n");
    } catch (CharacterCodingException _) {
      throw new CommandException("--script " + file + " is not UTF-8 text");
    }
  }

  private static byte[] read(String option, Path file, CommandHost host) throws IOException {
    try (InputStream in = host.open(file)) {
      byte[] bytes = in.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new CommandException(
            "%s %s is over the %d KiB that can travel with a task; give it to --send, or put it on shared storage"
                .formatted(option, file, MAX_FILE_BYTES >> 10));
      }
      return bytes;
    }
  }

  private static @Nullable String textOf(byte[] bytes) {
    return Utf8.isWellFormed(bytes) ? new String(bytes, UTF_8) : null;
  }
}
