package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.allot.api.Step;
import dev.allot.slurm.common.FilePattern;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmTimes;
import java.io.IOException;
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
  private static final int MOST_RANKS = 1024;

  /** It takes this many of all, unless it overlaps other steps. */
  public record Needs(int cpus, int allCpus, int gpus, int allGpus, boolean overlaps) {}

  /** A stream with no file goes to srun's own, but errors follow the output to its file. */
  public record Rank(
      List<String> command,
      Map<String, String> variables,
      String label,
      @Nullable String stdout,
      @Nullable String stderr) {}

  private final SlurmOptions options;
  private final Map<String, String> variables;
  private final String folder;
  private final JobSize size;
  private final int allCpus;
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
      int allCpus,
      IntSupplier numbers)
      throws IOException {
    this.options = options;
    this.variables = variables;
    this.folder = folder;
    this.allCpus = allCpus;
    size = JobSize.of(options);
    if (size.tasks() > MOST_RANKS) {
      throw new SlurmError("Unable to create step: it may have at most " + MOST_RANKS + " ranks");
    }
    seconds = 60 * options.value("time").map(SlurmTimes::limitMinutes).orElse(0L);
    visible = SlurmOptions.split(variables.getOrDefault(VISIBLE, ""));
    JobShell.checkOpenMode(options);
    stdout = JobShell.file(options, "output");
    stderr = JobShell.file(options, "error");
    String code =
        settings
            + "CDPATH= cd -- %s || exit\n".formatted(ShellText.quoted(folder))
            + JobShell.input(options)
            + JobShell.resource("rank.sh");
    Stream<String> shell = Stream.of("/bin/bash", "-c", code, "srun", barsMpi() ? "alone" : "");
    command = Stream.concat(shell, options.operands().stream()).toList();
    number = numbers.getAsInt();
  }

  /** Whether a task with these variables was sent by Slurm's commands. */
  public static boolean isJob(Map<String, String> variables) {
    return variables.containsKey("SLURM_JOB_PARTITION");
  }

  /** As in {@code 21.0}. */
  public String id() {
    return variables.getOrDefault("SLURM_JOB_ID", "") + "." + number;
  }

  public Needs needs() {
    // A step inside a step would wait for its own parent.
    boolean overlaps = options.has("overlap") || variables.containsKey("SLURM_STEP_ID");
    int gpus = Math.min(size.gpus(), visible.size());
    return new Needs(Math.min(size.cpus(), allCpus), allCpus, gpus, visible.size(), overlaps);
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

  public String exitNotice(int rank, int code) {
    return "srun: error: %s: task %d: Exited with exit code %d"
        .formatted(variables.get("SLURMD_NODENAME"), rank, code);
  }

  public Step begunAt(long nowMs) {
    String program = options.operands().getFirst().replaceFirst("(?s).*/", "");
    String name = options.typed().value("job-name").orElse(program);
    String cut = name.substring(0, Math.min(name.length(), Step.LONGEST_NAME));
    String text = new String(cut.getBytes(ISO_8859_1), UTF_8);
    return new Step(number, text, size.tasks(), needs().cpus(), nowMs, null, null, null);
  }

  /** {@code gpus} are the step's, by their places among the visible ones. */
  public List<Rank> ranks(List<Integer> gpus) {
    List<String> own = gpus.stream().map(visible::get).toList();
    return IntStream.range(0, size.tasks()).mapToObj(rank -> rank(rank, own)).toList();
  }

  private Rank rank(int rank, List<String> gpus) {
    Map<String, String> own = new TreeMap<>(variables);
    String ranks = Integer.toString(size.tasks());
    List.of("SLURM_STEP_ID", "SLURM_STEPID").forEach(name -> own.put(name, "" + number));
    List.of("SLURM_PROCID", "SLURM_LOCALID").forEach(name -> own.put(name, "" + rank));
    List.of("SLURM_STEP_NUM_TASKS", "SLURM_STEP_TASKS_PER_NODE").forEach(n -> own.put(n, ranks));
    if (!options.has("preserve-env") && !onOwnTerminal()) {
      List.of("SLURM_NTASKS", "SLURM_NPROCS").forEach(name -> own.put(name, ranks));
    }
    own.put(
        "SLURM_GTIDS",
        IntStream.range(0, size.tasks()).mapToObj(Integer::toString).collect(joining(",")));
    if (barsMpi()) {
      // These make MPICH and Open MPI fail to start, in a program that loads one of them late.
      own.put("PMI_FD", "999999");
      List.of("OMPI_MCA_pml", "OMPI_MCA_op")
          .forEach(name -> own.put(name, "use-mpirun-alone-or-give-srun--mpi=none"));
    }
    if (!onOwnTerminal() && (size.gpus() > 0 || asksForNoGpus())) {
      own.put(VISIBLE, String.join(",", gpusOf(rank, gpus)));
    }
    int width = Integer.toString(size.tasks() - 1).length();
    String label = options.has("label") ? ("%" + width + "d: ").formatted(rank) : "";
    return new Rank(command, own, label, path(stdout, own), path(stderr, own));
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
      long each = size.gpus() / size.tasks();
      return gpus.stream().skip(rank * each).limit(each).toList();
    }
    return options
        .count("ntasks-per-gpu")
        .filter(_ -> !gpus.isEmpty())
        .map(sharing -> List.of(gpus.get(rank / sharing % gpus.size())))
        .orElse(gpus);
  }
}
