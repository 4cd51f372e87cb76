package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.allot.api.ArrayIndexes;
import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.api.TaskRequest;
import dev.allot.api.TaskSignal;
import dev.allot.slurm.common.ElementIds;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJob;
import dev.allot.slurm.common.SlurmJobs;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmState;
import dev.allot.slurm.common.SlurmTag;
import dev.allot.slurm.common.SlurmTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Turns the options of sbatch or srun into a job of the pool. */
final class SlurmSubmission {
  /** Slurm's default KillWait. */
  private static final long GRACE_MS = 30_000;

  /** A script has its error file there too, for its peer to find. */
  static final int KILL_NOTE_FD = 197;

  private static final int MAX_TAG_CHARS = 400;
  private static final int MAX_NAME_CHARS = 60;
  private static final int ACCOUNTS_NAMED = 10;
  private static final Pattern SIGNAL =
      Pattern.compile("(?i)(?:([RB]{1,2}):)?(\\w+)(?:@(\\d{1,5}))?");

  private final SlurmOptions options;
  private final SlurmCaller caller;
  private final Consumer<String> warn;
  private final String name;
  private JobSize size;
  private final long minutes;
  private final Map<String, String> variables;
  private final Map<String, String> tags = new TreeMap<>();

  /** {@code name} is the job's, unless the options give one. */
  SlurmSubmission(SlurmOptions options, String name, SlurmCaller caller, Consumer<String> warn) {
    this.options = options;
    this.caller = caller;
    this.warn = warn;
    this.name = options.value("job-name").orElse(name);
    size = JobSize.of(options);
    minutes = options.value("time").map(SlurmTimes::limitMinutes).orElse(0L);
    variables = ExportOption.variables(options, caller, warn);
  }

  static SlurmError failed(String cause) {
    return new SlurmError("Batch job submission failed: " + cause);
  }

  void tag(SlurmTag tag, Object value) {
    String text = value.toString();
    tags.put(
        tag.key(),
        text.substring(
            0,
            text.offsetByCodePoints(
                0, Math.min(MAX_TAG_CHARS, text.codePointCount(0, text.length())))));
  }

  /**
   * Makes the job's tasks, under a new name each time. Each runs {@code code} in bash, with these
   * arguments and this input.
   */
  Supplier<List<TaskRequest>> tasks(String code, List<String> arguments, byte[] input)
      throws IOException {
    Lanes lanes = caller.client().lanes();
    String lane = account(SlurmCluster.accounts(lanes));
    NodeChoice nodes = chooseNodes();
    String folder = caller.folder().resolve(options.value("chdir").orElse("")).toString();
    boolean requeues =
        options
            .lastOf("requeue", "no-requeue")
            .map(last -> last.name().equals("requeue"))
            .orElse(true);
    Optional<Array> array = array();
    Optional<ElementIds> ids = array.flatMap(this::elementIds);
    String prologue =
        JobShell.prologue(
            caller, array.isEmpty() ? "" : ElementIds.inShell(ids), variables.remove("TMPDIR"));
    setVariables(lane, nodes);
    setTags(folder, nodes);
    boolean singleton =
        SlurmOptions.split(options.value("dependency").orElse("")).contains("singleton");
    if (singleton) {
      tag(SlurmTag.IN_LINE, caller.client().scope());
    }
    // With no limit of its own, it is shown with the one at which its lane will stop it.
    SlurmCluster.timeLimitOf(lane, lanes)
        .filter(_ -> minutes == 0)
        .ifPresent(limit -> tag(SlurmTag.MINUTES, Math.ceilDiv(limit.toMillis(), 60_000)));
    TaskRequest.Builder task =
        TaskRequest.builder(lane)
            .script(prologue + CallersLimits.inShell(options, caller) + code)
            .command(arguments)
            .stdinBase64(Base64.getEncoder().encodeToString(input))
            .cwd(folder)
            .env(variables)
            .tags(tags)
            .machines(size.machines() == 1 ? null : size.machines())
            .slots(size.cpus())
            .memoryMb(size.memoryMb() == 0 ? null : size.memoryMb())
            .exclusive(size.exclusive())
            .devices(size.devices())
            .needs(nodes.labels())
            .hosts(nodes.hosts().isEmpty() ? null : List.copyOf(nodes.hosts()))
            .excludeHosts(nodes.excluded().isEmpty() ? null : List.copyOf(nodes.excluded()))
            .surviveOom(true)
            .singleton(singleton ? lineName() : null)
            .timeLimitMs(minutes == 0 ? null : 60_000 * minutes)
            .graceMs(GRACE_MS)
            .killLeftovers(true)
            .requeueable(requeues)
            .atMostOnce(!requeues)
            .hold(options.has("hold"))
            .priority(options.value("nice").map(SlurmSubmission::priorityOf).orElse(null))
            .beginAtMs(
                options
                    .value("begin")
                    .map(text -> SlurmTimes.momentMs(text, SlurmTimes.now(), true))
                    .orElse(null));
    options.value("signal").ifPresent(text -> addWarning(text, task));
    addMail(task);
    return () -> {
      new DependencyOption(
              options.value("dependency").orElse(""),
              options.has("array"),
              this::namesakes,
              new SlurmJobs(caller.client()))
          .applyTo(task);
      String job = poolName();
      return array
          .map(each -> List.of(template(each, ids, task.job(job).key(job))))
          .orElseGet(() -> List.of(task.job(job).key(job).jobSize(1).build()));
    };
  }

  /** Tasks that no machine can hold spread over as few as can. */
  private NodeChoice chooseNodes() {
    if (size.machines() < JobSize.mostMachines(options) && size.cpus() > 1) {
      List<Peers.Peer> peers = caller.client().peers().withGone();
      size =
          IntStream.rangeClosed(size.machines(), JobSize.mostMachines(options))
              .mapToObj(machines -> JobSize.of(options, machines))
              .filter(each -> peers.stream().filter(each::fits).count() >= each.machines())
              .findFirst()
              .orElse(size);
    }
    NodeChoice nodes = NodeChoice.of(options, size, caller.client());
    if (!options.has("exclusive")) {
      return nodes;
    }
    List<Peers.Peer> peers =
        caller.client().peers().withGone().stream()
            .filter(peer -> nodes.allows(peer) && size.fits(peer))
            .toList();
    size = size.withAllOf(peers, options);
    if (!options.value("gres").orElse("").equalsIgnoreCase("none")
        && peers.stream().anyMatch(peer -> !size.takesAllDevicesOf(peer))) {
      warn.accept("--exclusive gives only the devices that all its machines have; ask with --gres");
    }
    return NodeChoice.of(options, size, caller.client());
  }

  SlurmSender sender(String command) {
    return new SlurmSender(caller, command, indexes(), warn);
  }

  /** Slurm's names may repeat, and a name in the pool is one job. */
  private String poolName() {
    String plain = name.replaceAll("[^\\w.-]", "_");
    return plain.substring(0, Math.min(plain.length(), MAX_NAME_CHARS))
        + "."
        + Long.toUnsignedString(new SecureRandom().nextLong(), Character.MAX_RADIX);
  }

  private String account(List<String> lanes) {
    String asked = options.value("account").orElse("");
    String meant =
        asked.isEmpty() && lanes.size() == 1 ? lanes.getFirst() : SlurmCluster.laneOf(asked, lanes);
    if (lanes.contains(meant)) {
      return meant;
    }
    throw failed(
        "Invalid account or account/partition combination specified: give --account or SBATCH_ACCOUNT one of the lanes "
            + lanes.stream().limit(ACCOUNTS_NAMED).collect(joining(", "))
            + (lanes.size() > ACCOUNTS_NAMED ? ", ..." : ""));
  }

  private void setVariables(String lane, NodeChoice nodes) throws IOException {
    variables.put("SLURM_CLUSTER_NAME", SlurmCluster.NAME);
    variables.put(TaskRequest.KILL_NOTE_VARIABLE, Integer.toString(KILL_NOTE_FD));
    variables.put("SLURM_JOB_ACCOUNT", lane);
    variables.put("SLURM_JOB_NAME", name);
    variables.put("SLURM_JOB_PARTITION", nodes.partition());
    variables.put("SLURM_JOB_USER", caller.user());
    variables.put("SLURM_SUBMIT_DIR", caller.folder().toString());
    variables.put(
        "SLURM_SUBMIT_HOST", Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
    boolean countsTasks = options.lastOf("ntasks", "ntasks-per-node", "ntasks-per-gpu").isPresent();
    variables.put("SLURM_TASKS_PER_NODE", size.tasksPerNode());
    if (size.machines() > 1 && size.exclusive() && !countsTasks && !options.has("cpus-per-task")) {
      // It has one for each slot, which only its peer knows.
      variables.remove("SLURM_TASKS_PER_NODE");
    }
    if (!size.exclusive()) {
      variables.put("SLURM_CPUS_ON_NODE", Integer.toString(size.cpus()));
    }
    if (countsTasks) {
      variables.put("SLURM_NTASKS", Integer.toString(size.tasks()));
      variables.put("SLURM_NPROCS", Integer.toString(size.tasks()));
    }
    for (String option :
        List.of(
            "cpus-per-task",
            "cpus-per-gpu",
            "ntasks-per-node",
            "ntasks-per-gpu",
            "gpus",
            "gpus-per-node",
            "gpus-per-task")) {
      options
          .value(option)
          .ifPresent(
              value ->
                  variables.put(
                      "SLURM_" + option.toUpperCase(Locale.ROOT).replace('-', '_'), value));
    }
    if (size.gpus() > 0) {
      variables.put("SLURM_GPUS_ON_NODE", Integer.toString(size.gpus()));
    }
    options
        .lastOf("mem", "mem-per-cpu", "mem-per-gpu")
        .filter(_ -> size.memoryMb() > 0)
        .ifPresent(
            memory -> {
              switch (memory.name()) {
                case "mem-per-cpu" ->
                    variables.put("SLURM_MEM_PER_CPU", Integer.toString(JobSize.megabytes(memory)));
                case "mem-per-gpu" ->
                    variables.put("SLURM_MEM_PER_GPU", Integer.toString(JobSize.megabytes(memory)));
                default -> variables.put("SLURM_MEM_PER_NODE", Integer.toString(size.memoryMb()));
              }
            });
    options.value("dependency").ifPresent(text -> variables.put("SLURM_JOB_DEPENDENCY", text));
    if (JobShell.appends(options)) {
      variables.put("SLURM_OPEN_MODE", "a");
    }
  }

  private void setTags(String folder, NodeChoice nodes) {
    tag(SlurmTag.NAME, name);
    tag(SlurmTag.USER, caller.user());
    tag(SlurmTag.FOLDER, folder);
    tag(SlurmTag.PARTITION, nodes.partition());
    tag(SlurmTag.CPUS, (long) size.machines() * size.cpus());
    if (size.machines() > 1) {
      tag(SlurmTag.NODES, size.machines());
    }
    tag(SlurmTag.TASKS, size.tasks());
    tag(SlurmTag.MEMORY_MB, size.memoryMb());
    tag(SlurmTag.MINUTES, minutes);
    if (!size.devices().isEmpty()) {
      tag(SlurmTag.GRES, SlurmCluster.gres(size.devices()));
    }
    Map.of(
            "constraint",
            SlurmTag.FEATURES,
            "dependency",
            SlurmTag.DEPENDENCY,
            "comment",
            SlurmTag.COMMENT,
            "output",
            SlurmTag.STDOUT,
            "error",
            SlurmTag.STDERR)
        .forEach((option, tag) -> options.value(option).ifPresent(value -> tag(tag, value)));
  }

  private static int priorityOf(String nice) {
    if (!nice.matches("([+-]?\\d{1,9})?")) {
      throw SlurmError.invalid("nice", nice);
    }
    return -Integer.parseInt(nice.isEmpty() ? "100" : nice);
  }

  private static void addWarning(String text, TaskRequest.Builder task) {
    Matcher parts = SIGNAL.matcher(text);
    if (!parts.matches() || !TaskSignal.NAMES.contains(TaskSignal.nameOf(parts.group(2)))) {
      throw SlurmError.invalid("signal", text);
    }
    boolean toScript = requireNonNullElse(parts.group(1), "").matches("(?i).*B.*");
    task.warnSignal(TaskSignal.nameOf(parts.group(2)))
        .warnBeforeMs(1000 * Long.parseLong(requireNonNullElse(parts.group(3), "60")))
        .warnTo(toScript ? TaskSignal.MAIN : SlurmCluster.STEPS);
  }

  /**
   * As in Slurm, an address alone asks for nothing. A bad one must not keep the job from running.
   */
  private void addMail(TaskRequest.Builder task) {
    Set<String> events = new TreeSet<>();
    for (String type : SlurmOptions.split(options.value("mail-type").orElse(""))) {
      switch (type.toUpperCase(Locale.ROOT)) {
        case "NONE" -> events.clear();
        case "BEGIN" -> events.add("started");
        case "END" -> events.add("ended");
        case "FAIL", "TIME_LIMIT", "INVALID_DEPEND" -> events.add("failed");
        case "ALL" -> events.addAll(TaskRequest.NOTIFY_EVENTS);
        default ->
            warn.accept(
                "--mail-type=" + type + " is ignored: a job has notices of its start and its end");
      }
    }
    if (!events.isEmpty()) {
      task.notifyTo(
              options.value("mail-user").filter(user -> !user.isBlank()).orElse(caller.user()))
          .notifyOn(List.copyOf(events));
    }
  }

  /** A job's name may be longer than a line's, and have any character. */
  private String lineName() {
    return "slurm-" + UUID.nameUUIDFromBytes((caller.user() + "\0" + name).getBytes(UTF_8));
  }

  /** The unfinished jobs of its name and user, but for those that are before it in its line. */
  private List<Long> namesakes() {
    String inLine = SlurmTag.IN_LINE.key();
    return new SlurmJobs(caller.client(), List.of(caller.user()))
            .folding(true)
            .inStates(
                SlurmState.unfinished(),
                0,
                job -> job.name().equals(name) && job.user().equals(caller.user()))
            .stream()
            .filter(job -> !requireNonNull(tags.get(inLine)).equals(job.tags().get(inLine)))
            .map(SlurmJob::job)
            .distinct()
            .toList();
  }

  private Optional<Array> array() {
    return options.value("array").map(SlurmSubmission::parseArray);
  }

  /** Empty unless it is an array, whose one task then stands for all its elements. */
  List<Long> indexes() {
    return array().map(Array::indexes).orElse(List.of());
  }

  private record Array(List<Long> indexes, String step, int atOnce) {}

  private static Array parseArray(String text) {
    String[] parts = text.replaceFirst("^\\[(.*%.*)]$", "$1").split("%", 2);
    List<Long> indexes = ArrayIndexes.parse(parts[0]);
    if (indexes.isEmpty() || (parts.length == 2 && !parts[1].matches("\\d{1,9}"))) {
      throw failed(
          "Invalid job array specification: '"
              + text
              + "' is no list such as 1,5-99:2%4, of indexes under 1,000,000");
    }
    return new Array(
        indexes,
        parts[0].matches("[^,]*:\\d+") ? parts[0].replaceFirst(".*:", "") : "1",
        parts.length == 2 ? Integer.parseInt(parts[1]) : 0);
  }

  /** Empty while the peer that answers is no member yet. */
  private Optional<ElementIds> elementIds(Array array) {
    return Optional.of(ElementIds.of(array.indexes(), caller.client().status().shards().size()))
        .filter(ids -> ids.shards() > 0);
  }

  /** The pool gives each element its index as its first argument. */
  private TaskRequest template(Array array, Optional<ElementIds> ids, TaskRequest.Builder task) {
    List<Long> indexes = array.indexes();
    int atOnce = array.atOnce();
    ids.ifPresent(
        each -> {
          tag(SlurmTag.IDS, each.tag());
          tags.put(TaskRequest.SPARE_IDS_TAG, Long.toString(each.countFrom(indexes.getFirst())));
          task.spareIds(Math.toIntExact(each.countFrom(indexes.getFirst())));
        });
    tag(SlurmTag.ARRAY, atOnce == 0 ? "" : "%" + atOnce);
    variables.put("SLURM_ARRAY_TASK_COUNT", Integer.toString(indexes.size()));
    variables.put("SLURM_ARRAY_TASK_MIN", indexes.getFirst().toString());
    variables.put("SLURM_ARRAY_TASK_MAX", indexes.getLast().toString());
    variables.put("SLURM_ARRAY_TASK_STEP", array.step());
    return task.maxRunning(atOnce == 0 || atOnce >= indexes.size() ? null : atOnce).build();
  }
}
