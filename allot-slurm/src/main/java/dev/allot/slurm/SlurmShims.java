package dev.allot.slurm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.submit.JobShell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** The small scripts that bear the names of Slurm's commands, and start allot. */
public final class SlurmShims {
  private static final String MARK = "# Written by `allot slurm install`.";

  /** Only bash passes on exported functions, such as {@code module}. */
  private static String head(Path folder) throws IOException {
    return JobShell.head()
        + """
      %s
      export %s=%s
      """
            .formatted(MARK, SlurmCaller.SHIMS_VARIABLE, ShellText.quoted(folder.toString()));
  }

  /** Inside a job, no Java starts. If a script has cleared its variables, an ancestor has them. */
  private static String step() throws IOException {
    return JobShell.srun()
        + """
        allot_pid=$PPID
        while [[ -n ${SLURM_JOB_ID:-} && -z ${ALLOT_SLURM_SRUN:-} && -r /proc/$allot_pid/environ ]]; do
          allot_found=$(command -p sed -zn 's/^ALLOT_SLURM_SRUN=//p' "/proc/$allot_pid/environ" | command -p tr -d '\\0')
          [[ -z $allot_found ]] || export ALLOT_SLURM_SRUN=$allot_found
          allot_pid=$(command -p sed -n 's/^PPid:\\s*//p' "/proc/$allot_pid/status")
        done 2>/dev/null
        [[ -z ${SLURM_JOB_ID:-} || -z ${ALLOT_SLURM_SRUN:-}${ALLOT_SLURM_STEPS:-} ]] || allot_srun "$@"
        """;
  }

  private static final String REQUEUE =
      """
      # A job that requeues itself gets SIGTERM before it gets the answer.
      [[ -n ${SLURM_JOB_ID:-} && ${1:-} == requeue ]] && trap '' TERM
      """;

  /** A second shell, and finding the script's real path, would take a tenth of a command's time. */
  private static String inThisShell(List<String> allot, Path script, SlurmTool tool) {
    return "[[ %1$s -ef %2$s ]] && { source %2$s slurm %3$s \"$@\"; exit; }\n"
        .formatted(ShellText.words(allot), ShellText.quoted(script.toString()), tool.command());
  }

  private SlurmShims() {}

  /**
   * Only earlier shims are replaced.
   *
   * @param allot the words that start allot
   * @param script the real path of its start script
   */
  public static void install(Path folder, List<String> allot, Path script) throws IOException {
    Files.createDirectories(folder);
    for (SlurmTool tool : SlurmTool.values()) {
      Path file = folder.resolve(tool.command());
      if (Files.exists(file) && !Files.readString(file, ISO_8859_1).contains(MARK)) {
        throw new IOException(file + " is not allot's; choose another folder, or remove it");
      }
    }
    for (SlurmTool tool : SlurmTool.values()) {
      String start = ShellText.words(allot) + " slurm " + tool.command();
      String special =
          switch (tool) {
            case SRUN -> step();
            case SCONTROL -> REQUEUE;
            default -> allot.size() > 1 ? "" : inThisShell(allot, script, tool);
          };
      Path file =
          Files.writeString(
              folder.resolve(tool.command()),
              head(folder) + special + "exec " + start + " \"$@\"\n");
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
  }
}
