package dev.allot.slurm.submit;

import dev.allot.slurm.common.FilePattern;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmTimes;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/**
 * Shell code that runs a step on a peer of level 6, which serves none. During a roll, such a peer's
 * jobs call this release's srun. Delete it and step.sh with that level.
 */
record ShellStep(SlurmCaller caller) {
  /** For the srun that 0.8.0 installs, which runs the code with its own arguments. */
  String inJob(SlurmOptions given) throws IOException {
    var planner = new StepPlanner(caller, caller.environment(), caller.environment(), () -> 0);
    SlurmOptions options = planner.withinJob(Srun.checked(given, caller));
    return "shift $(($# - %d))\n".formatted(options.operands().size()) + code(options, true);
  }

  /** A job of its own has had its folder, variables and time limit from the pool already. */
  String code(SlurmOptions options, boolean inJob) throws IOException {
    JobSize size = JobSize.of(options);
    String settings =
        "allot_ranks=%d allot_cpus=%d allot_gpus=%d allot_gpus_each=%d allot_ranks_per_gpu=%d allot_no_gpus=%b allot_preserve=%b allot_overlap=%b allot_label=%b allot_stop_all=%b allot_bar_mpi=%b allot_seconds=%d\n"
            .formatted(
                size.tasks(),
                size.cpus(),
                size.gpus(),
                options.has("gpus-per-task") ? size.gpus() / size.tasks() : 0,
                options.count("ntasks-per-gpu").orElse(0),
                size.gpus() == 0
                    && (options.lastOf("gpus", "gpus-per-node", "gpus-per-task").isPresent()
                        || options.value("gres").orElse("").matches("(?i)none|.*gpu.*")),
                options.has("preserve-env"),
                options.has("overlap"),
                options.has("label"),
                !options.value("kill-on-bad-exit").orElse("0").equals("0"),
                size.tasks() > 1 && !options.has("mpi"),
                inJob ? 60 * options.value("time").map(SlurmTimes::limitMinutes).orElse(0L) : 0);
    return settings
        + "allot_enter() {\n:\n"
        + (inJob ? surroundings(options) : "")
        + "}\n"
        + "allot_open_files() {\n:\n"
        + redirections(options)
        + "}\n"
        + "allot_open_input() {\n:\n"
        + JobShell.input(options)
        + "}\n"
        + JobShell.resource("step.sh");
  }

  private String surroundings(SlurmOptions options) {
    var code = new StringBuilder(JobShell.umaskOf(caller).orElse(""));
    options
        .value("chdir")
        .ifPresent(
            folder ->
                code.append("CDPATH= cd -- ")
                    .append(ShellText.quoted(folder))
                    .append(" || exit\n"));
    options
        .count("cpus-per-task")
        .ifPresent(cpus -> code.append("export SLURM_CPUS_PER_TASK=").append(cpus).append('\n'));
    List<String> exports = ExportOption.entries(options);
    if (!ExportOption.passesAll(exports)) {
      caller.environment().keySet().stream()
          .filter(
              name ->
                  name.matches("(?!SLURM|ALLOT_|CUDA_VISIBLE_DEVICES|TMPDIR)[a-zA-Z_]\\w*")
                      && !exports.contains(name))
          .forEach(name -> code.append("export -n ").append(name).append('\n'));
    }
    exports.stream()
        .filter(entry -> entry.contains("="))
        .forEach(entry -> code.append("export ").append(ShellText.quoted(entry)).append('\n'));
    return code.toString();
  }

  private static String redirections(SlurmOptions options) throws IOException {
    JobShell.checkOpenMode(options);
    String how = JobShell.appends(options) ? "append" : "${allot_emptied:-empty}";
    Function<FilePattern, String> open = file -> "allot_open " + file.inShell() + " " + how + "\n";
    return JobShell.resource("open.sh")
        + JobShell.file(options, "output")
            .map(open)
            .map(code -> code + "exec >&$allot_opened 2>&1 {allot_opened}>&-\n")
            .orElse("")
        + JobShell.file(options, "error")
            .map(open)
            .map(code -> code + "exec 2>&$allot_opened {allot_opened}>&-\n")
            .orElse("");
  }
}
