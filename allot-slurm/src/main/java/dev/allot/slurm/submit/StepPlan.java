package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.allot.api.Step;
import dev.allot.slurm.common.FilePattern;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmTimes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a step's options mean for its ranks. Each character of a text here is one byte. */
public final class StepPlan {
  private static final String VISIBLE = "CUDA_VISIBLE_DEVICES";
  private static final String NO_COMPONENT = "use-mpirun-alone-or-give-srun--mpi=none";

  /** These make MPICH and Open MPI fail to start, in a program that loads one of them late. */
  static final Map<String, String> BARS_TO_MPI =
      Map.of("PMI_FD", "999999", "OMPI_MCA_pml", NO_COMPONENT, "OMPI_MCA_op", NO_COMPONENT);

  private static final int MOST_RANKS = 1024;

  /**
   * It takes this many of all on each of its machines, unless it overlaps other steps.
   *
   * @param allowed the job's machines that it may have, of which it must have the {@code required}
   *     first ones
   */
  public record Needs(
      int machines,
      List<Integer> allowed,
      int required,
      int cpus,
      List<Integer> allCpus,
      int gpus,
      int allGpus,
      boolean overlaps,
      boolean nested) {}

  /**
   * One of the job's machines, and the step's GPUs there, by their places among the visible ones.
   */
  public record Place(int machine, List<Integer> gpus) {}

  /** A stream with no file goes to srun's own, but errors follow the output to its file. */
  public record Rank(
      int machine,
      String host,
      List<String> command,
      Map<String, String> variables,
      String label,
      @Nullable String stdout,
      @Nullable String stderr) {}

  private final SlurmOptions options;
  private final Map<String, String> variables;
  private final String folder;
  private final JobSize size;
  private final List<String> hosts;
  private final List<Integer> allCpus;
  private final List<Integer> allowed = new ArrayList<>();
  private final int required;
  private final long seconds;
  private final List<String> visible;
  private final Optional<FilePattern> stdout;
  private final Optional<FilePattern> stderr;
  private final List<String> command;
  private final int number;

  StepPlan(
      SlurmOptions options,
      Map<String, String> variables,
      String folder,
      String settings,
      List<String> hosts,
      List<Integer> allCpus,
      IntSupplier numbers)
      throws IOException {
    this.options = options;
    this.variables = variables;
    this.folder = folder;
    this.allCpus = allCpus;
    size = JobSize.of(options);
    this.hosts = hosts.isEmpty() ? List.of(variables.getOrDefault("SLURMD_NODENAME", "")) : hosts;
    required = allowMachines();
    if (size.tasks() > MOST_RANKS) {
      throw new SlurmError("Unable to create step: it may have at most " + MOST_RANKS + " ranks");
    }
    seconds = 60 * options.value("time").map(SlurmTimes::limitMinutes).orElse(0L);
    visible = SlurmOptions.split(variables.getOrDefault(VISIBLE, ""));
    JobShell.checkOpenMode(options);
    stdout = JobShell.file(options, "output");
    stderr = JobShell.file(options, "error");
    String code =
        JobShell.head()
            + settings
            + "CDPATH= cd -- %s || exit\n".formatted(ShellText.quoted(folder))
            + JobShell.input(options)
            + JobShell.resource("rank.sh");
    Stream<String> shell = Stream.of("/bin/bash", "-c", code, "srun", barsMpi() ? "alone" : "");
    command = Stream.concat(shell, options.operands().stream()).toList();
    number = numbers.getAsInt();
  }

  /** Answers how many of them the step must have. Peers on one host have the same name. */
  private int allowMachines() {
    for (String name : HostList.expand(options.value("nodelist").orElse(""))) {
      allowed.add(
          IntStream.range(0, hosts.size())
              .filter(machine -> hosts.get(machine).equals(name) && !allowed.contains(machine))
              .findFirst()
              .orElseThrow(
                  () ->
                      new SlurmError(
                          "Unable to create step: " + name + " is not among the job's nodes")));
    }
    int named = allowed.size();
    List<String> excluded = HostList.expand(options.value("exclude").orElse(""));
    for (int machine = 0; machine < hosts.size() && named < size.machines(); machine++) {
      if (!allowed.contains(machine) && !excluded.contains(hosts.get(machine))) {
        allowed.add(machine);
      }
    }
    if (allowed.size() < size.machines() || (onOwnTerminal() && allowed.getFirst() != 0)) {
      throw new SlurmError(
          "Unable to create step: "
              + (onOwnTerminal()
                  ? "only the job's first node has a terminal"
                  : "Requested node configuration is not available"));
    }
    return named > size.machines() ? 0 : named;
  }

  /** Whether a task with these variables was sent by Slurm's commands. */
  public static boolean isJob(Map<String, String> variables) {
    return variables.containsKey("SLURM_JOB_PARTITION");
  }

  /** As in {@code 21.0}. */
  public String id() {
    return variables.getOrDefault("SLURM_JOB_ID", "") + "." + number;
  }

  public int number() {
    return number;
  }

  public int rankCount() {
    return size.tasks();
  }

  public Needs needs() {
    // A step inside a step would wait for its own parent.
    boolean nested = variables.containsKey("SLURM_STEP_ID");
    int gpus = Math.min(size.gpus(), visible.size());
    return new Needs(
        size.machines(),
        allowed,
        required,
        Math.min(size.cpus(), Collections.max(allCpus)),
        allCpus,
        gpus,
        visible.size(),
        options.has("overlap") || nested,
        nested);
  }

  /** Such a step has only its first rank, which takes srun's place, and waits for no turn. */
  public boolean onOwnTerminal() {
    return options.has("pty");
  }

  public boolean killsOnBadExit() {
    return !options.value("kill-on-bad-exit").orElse("0").equals("0");
  }

  public boolean readsFile() {
    return JobShell.file(options, "input").isPresent();
  }

  public boolean appends() {
    return JobShell.appends(options);
  }

  /** Its time limit, or 0. */
  public long seconds() {
    return seconds;
  }

  /** Those of the script's own output. */
  public List<String> filesOfJob() {
    return Stream.of(SlurmCaller.STDOUT_VARIABLE, SlurmCaller.STDERR_VARIABLE)
        .map(variables::get)
        .filter(Objects::nonNull)
        .toList();
  }

  public Step begunAt(long nowMs) {
    String program = options.operands().getFirst().replaceFirst("(?s).*/", "");
    String name = options.typed().value("job-name").orElse(program);
    String cut = name.substring(0, Math.min(name.length(), Step.LONGEST_NAME));
    String text = new String(cut.getBytes(ISO_8859_1), UTF_8);
    return new Step(
        number, text, size.tasks(), size.machines() * needs().cpus(), nowMs, null, null, null);
  }

  /** Each place gets a block of them. */
  public List<Rank> ranks(List<Place> places) {
    String names = places.stream().map(place -> hosts.get(place.machine())).collect(joining(","));
    List<Rank> ranks = new ArrayList<>();
    for (int node = 0; node < places.size(); node++) {
      Map<String, String> ofNode = variablesOn(places.get(node).machine(), node, ranks.size());
      ofNode.put("SLURM_STEP_NODELIST", names);
      if (!options.has("preserve-env") && !onOwnTerminal()) {
        // MPICH pairs it with SLURM_TASKS_PER_NODE.
        ofNode.put("SLURM_NODELIST", names);
      }
      for (int local = 0; local < size.tasksOn(node); local++) {
        ranks.add(rank(ranks.size(), local, places.get(node), ofNode));
      }
    }
    return ranks;
  }

  private Map<String, String> variablesOn(int machine, int node, int firstRank) {
    Map<String, String> own = new TreeMap<>(variables);
    String ranks = Integer.toString(size.tasks());
    List.of("SLURM_STEP_ID", "SLURM_STEPID").forEach(name -> own.put(name, "" + number));
    own.put("SLURM_STEP_NUM_TASKS", ranks);
    own.put("SLURM_STEP_TASKS_PER_NODE", size.tasksPerNode());
    own.put("SLURM_STEP_NUM_NODES", "" + size.machines());
    own.put("SLURM_NODEID", "" + node);
    own.putIfAbsent("SLURM_NNODES", "" + hosts.size());
    if (!options.has("preserve-env") && !onOwnTerminal()) {
      List.of("SLURM_NTASKS", "SLURM_NPROCS").forEach(name -> own.put(name, ranks));
      own.put("SLURM_NNODES", "" + size.machines());
      own.put("SLURM_TASKS_PER_NODE", size.tasksPerNode());
      if (!isJob(variables) && size.tasks() % size.machines() == 0) {
        // Lightning needs it, and `allot submit` has no option that would set it.
        own.put("SLURM_NTASKS_PER_NODE", "" + size.tasksOn(0));
      }
    }
    own.put(
        "SLURM_GTIDS",
        IntStream.range(firstRank, firstRank + size.tasksOn(node))
            .mapToObj(Integer::toString)
            .collect(joining(",")));
    if (machine > 0) {
      own.put("SLURMD_NODENAME", hosts.get(machine));
      own.replace("HOSTNAME", hosts.get(machine));
      own.put("SLURM_CPUS_ON_NODE", "" + allCpus.get(machine));
    }
    return own;
  }

  private Rank rank(int rank, int local, Place place, Map<String, String> ofNode) {
    Map<String, String> own = new TreeMap<>(ofNode);
    List<String> gpus = place.gpus().stream().map(visible::get).toList();
    own.put("SLURM_PROCID", "" + rank);
    own.put("SLURM_LOCALID", "" + local);
    if (barsMpi()) {
      own.putAll(BARS_TO_MPI);
    }
    if (!onOwnTerminal() && (size.gpus() > 0 || asksForNoGpus())) {
      own.put(VISIBLE, String.join(",", gpusOf(local, gpus)));
    }
    int width = Integer.toString(size.tasks() - 1).length();
    String label = options.has("label") ? ("%" + width + "d: ").formatted(rank) : "";
    return new Rank(
        place.machine(),
        hosts.get(place.machine()),
        command,
        own,
        label,
        path(stdout, own),
        path(stderr, own));
  }

  private @Nullable String path(Optional<FilePattern> file, Map<String, String> ofRank) {
    return file.map(name -> StepPlanner.absolute(folder, name.with(ofRank))).orElse(null);
  }

  private boolean barsMpi() {
    return size.tasks() > 1 && !options.has("mpi") && !onOwnTerminal();
  }

  private boolean asksForNoGpus() {
    return options.lastOf("gpus", "gpus-per-node", "gpus-per-task").isPresent()
        || options.value("gres").orElse("").matches("(?i)none|.*gpu.*");
  }

  private List<String> gpusOf(int rank, List<String> gpus) {
    if (options.has("gpus-per-task")) {
      long each = size.gpus() / size.tasksOn(0);
      return gpus.stream().skip(rank * each).limit(each).toList();
    }
    return options
        .count("ntasks-per-gpu")
        .filter(_ -> !gpus.isEmpty())
        .map(sharing -> List.of(gpus.get(rank / sharing % gpus.size())))
        .orElse(gpus);
  }
}
