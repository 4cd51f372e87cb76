package dev.allot.slurm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** The small scripts that bear the names of Slurm's commands, and start allot. */
public final class SlurmShims {
  /** Names where a command prints, if that must be apart from what the JVM itself prints. */
  public static final String OUTPUT_VARIABLE = "ALLOT_SLURM_OUTPUT";

  private static final String MARK = "# Written by `allot slurm install`.";

  /** Only bash passes on exported functions, such as {@code module}. */
  private static String head(Path folder) {
    return """
      #!/bin/bash
      %s
      export %s=%s
      """
        .formatted(MARK, SlurmCaller.SHIMS_VARIABLE, ShellText.quoted(folder.toString()));
  }

  /**
   * Inside a job, Java only writes the shell code of the step, so that it takes none of the job's
   * memory or signals while that runs. The lock keeps a burst of steps to one Java at a time.
   */
  private static String step(String start) {
    return """
      if [[ -n ${SLURM_JOB_ID:-} && -d ${ALLOT_SLURM_STEPS:-} ]]; then
        allot_step=$(%s=/dev/fd/3 flock "$ALLOT_SLURM_STEPS" %s "$@" </dev/null 3>&1 >&2) || exit
        [[ $allot_step == '#'* ]] && eval "$allot_step"
        printf '%%s\\n' "$allot_step"
        exit
      fi
      """
        .formatted(OUTPUT_VARIABLE, start);
  }

  private static final String REQUEUE =
      """
      # A job that requeues itself gets SIGTERM before it gets the answer.
      [[ -n ${SLURM_JOB_ID:-} && ${1:-} == requeue ]] && trap '' TERM
      """;

  private SlurmShims() {}

  /** {@code allot} has the words that start allot. Only earlier shims are replaced. */
  public static void install(Path folder, List<String> allot) throws IOException {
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
            case SRUN -> step(start);
            case SCONTROL -> REQUEUE;
            default -> "";
          };
      Path file =
          Files.writeString(
              folder.resolve(tool.command()),
              head(folder) + special + "exec " + start + " \"$@\"\n");
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
  }
}
