package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.allot.client.process.CallingProcess;
import dev.allot.slurm.common.FilePattern;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The bash code that runs around a user's program, for all that is known only on its peer. */
public final class JobShell {
  /** Later releases give this mkdir a -p. */
  private static final String OLD_PROLOGUE =
      "\ncommand -p mkdir \"$ALLOT_SLURM_STEPS\" \"$SLURM_TMPDIR\" || exit\n";

  private static final String NAME_STREAM = "export %s=\"$(command -p readlink /proc/$$/fd/%d)\"\n";

  private JobShell() {}

  /** How each script begins that passes its variables on. */
  public static String head() throws IOException {
    return "#!/bin/bash\n" + resource("undo-bash-env.sh");
  }

  /** Sets the variables of the job. {@code elementId} is the code that numbers an element. */
  static String prologue(SlurmCaller caller, String elementId, @Nullable String temporaryFolder)
      throws IOException {
    String umask =
        Files.readAllLines(CallingProcess.current().proc().resolve("status"), ISO_8859_1).stream()
            .filter(line -> line.startsWith("Umask:"))
            .map(line -> line.replace("Umask:", "umask") + "\n")
            .collect(joining());
    return head()
        + elementId
        + umaskOf(caller).orElse(umask)
        + resource("job.sh")
        + (temporaryFolder == null
            ? ""
            : "[[ -d %1$s ]] && TMPDIR=%1$s\n".formatted(ShellText.quoted(temporaryFolder)));
  }

  /** The line that SLURM_UMASK asks for. */
  static Optional<String> umaskOf(SlurmCaller caller) {
    Optional<String> mask = caller.variable("SLURM_UMASK");
    if (!mask.orElse("0").matches("0?[0-7]{1,3}")) {
      throw new SlurmError("SLURM_UMASK is no octal mask, such as 0022");
    }
    return mask.map(digits -> "umask " + digits + "\n");
  }

  /** Defines the function {@code allot_srun}. */
  public static String srun() throws IOException {
    return resource("runnable.sh") + resource("srun.sh");
  }

  /** By name, all of Slurm's commands that a task has which sbatch has not sent. */
  public static Map<String, String> commandsOfATask() throws IOException {
    return Map.of(
        "srun",
        head() + srun() + "allot_srun \"$@\"\n",
        "scontrol",
        "#!/bin/bash\n" + resource("hostnames.sh"));
  }

  /** Opens a script's files. One that is its alone is fenced against its earlier attempts. */
  static String redirectionsOfScript(SlurmOptions options) throws IOException {
    checkOpenMode(options);
    Function<FilePattern, String> open =
        file -> {
          boolean fenced = !options.has("array") || file.differsByElement();
          return "allot_open %s %s\n"
              .formatted(file.inShell(), appends(options) ? "append" : fenced ? "fence" : "empty");
        };
    return resource("open.sh")
        + file(options, "output")
            .map(open)
            .map(code -> code + "exec >&$allot_opened 2>&1 {allot_opened}>&-\n")
            .map(code -> code + "export " + SlurmCaller.STDOUT_VARIABLE + "=$allot_path\n")
            .orElse("")
        + file(options, "error")
            .map(open)
            .map(code -> code + "exec 2>&$allot_opened {allot_opened}>&-\n")
            .map(code -> code + "export " + SlurmCaller.STDERR_VARIABLE + "=$allot_path\n")
            .orElse("");
  }

  /**
   * Becomes the command, with pipes in place of those files, since a script that opened /dev/stderr
   * would otherwise empty them. Where no folder allows programs, it has the files themselves.
   */
  static String execBehindRelays(String command) throws IOException {
    return resource("runnable.sh")
        + "! allot_runnable || exec \"$allot_program\" %1$s %2$s\nexec %2$s\n"
            .formatted(SlurmCaller.RELAY_OPTION, command);
  }

  /** A stored script of 0.8.0's sbatch, with those pipes too. Any other is returned as it is. */
  public static String withRelays(String script) throws IOException {
    int lastLine = script.lastIndexOf("\nexec ") + 1;
    return script.contains(OLD_PROLOGUE) && script.endsWith(" \"$allot_script\" \"$@\"\n")
        ? script.substring(0, lastLine)
            + NAME_STREAM.formatted(SlurmCaller.STDOUT_VARIABLE, 1)
            + NAME_STREAM.formatted(SlurmCaller.STDERR_VARIABLE, 2)
            + execBehindRelays(script.substring(lastLine + "exec ".length()).stripTrailing())
        : script;
  }

  static void checkOpenMode(SlurmOptions options) {
    String mode = options.value("open-mode").orElse("truncate");
    if (!mode.matches("(?i)a(ppend)?|t(runcate)?")) {
      throw SlurmError.invalid("open-mode", mode);
    }
  }

  static String input(SlurmOptions options) {
    return file(options, "input").map(file -> "exec <" + file.inShell() + " || exit\n").orElse("");
  }

  static boolean appends(SlurmOptions options) {
    return options.value("open-mode").orElse("").matches("(?i)a.*");
  }

  static Optional<FilePattern> file(SlurmOptions options, String name) {
    Optional<String> file = options.value(name).filter(text -> !text.isEmpty());
    // Slurm would find no such folder. Here it would be made, and nobody would look in it.
    if (file.orElse("").matches("(?s)(~|.*\\$[{(a-zA-Z_]).*/.*")) {
      throw new SlurmError(
          "--%s=%s: no shell expands a ~ or $ in this option, so spell the folder out"
              .formatted(name, file.orElseThrow()),
          SlurmError.BAD_OPTION);
    }
    return file.map(text -> new FilePattern(text.equalsIgnoreCase("none") ? "/dev/null" : text));
  }

  /** Without its comments, as it travels with every task. */
  static String resource(String name) throws IOException {
    try (InputStream in = requireNonNull(JobShell.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8).replaceAll("(?m)^ *(#.*)?\n", "");
    }
  }
}
