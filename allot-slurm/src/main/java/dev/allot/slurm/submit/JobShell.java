package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.allot.slurm.common.FilePattern;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmCaller;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The bash code that runs around a user's program, for all that is known only on its peer. */
final class JobShell {
  private JobShell() {}

  /** Sets the variables of the job. {@code elementId} is the code that numbers an element. */
  static String prologue(SlurmCaller caller, String elementId, @Nullable String temporaryFolder)
      throws IOException {
    String umask =
        Files.readAllLines(Path.of("/proc/self/status"), ISO_8859_1).stream()
            .filter(line -> line.startsWith("Umask:"))
            .map(line -> line.replace("Umask:", "umask") + "\n")
            .collect(joining());
    return "#!/bin/bash\n"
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

  /** Opens the files of a step's {@code --output} and {@code --error}. */
  static String redirections(SlurmOptions options) throws IOException {
    return redirections(options, _ -> false);
  }

  /** Those of a script. A file that is its alone is fenced against its earlier attempts. */
  static String redirectionsOfScript(SlurmOptions options) throws IOException {
    return redirections(options, file -> !options.has("array") || file.differsByElement());
  }

  private static String redirections(SlurmOptions options, Predicate<FilePattern> fenced)
      throws IOException {
    String mode = options.value("open-mode").orElse("truncate");
    if (!mode.matches("(?i)a(ppend)?|t(runcate)?")) {
      throw SlurmError.invalid("open-mode", mode);
    }
    Function<FilePattern, String> open =
        file ->
            "allot_open %s %s\n"
                .formatted(
                    file.inShell(),
                    appends(options) ? "append" : fenced.test(file) ? "fence" : "empty");
    return resource("open.sh")
        + file(options, "output")
            .map(open)
            .map(code -> code + "exec >&$allot_opened 2>&1 {allot_opened}>&-\n")
            .orElse("")
        + file(options, "error")
            .map(open)
            .map(code -> code + "exec 2>&$allot_opened {allot_opened}>&-\n")
            .orElse("");
  }

  static String input(SlurmOptions options) {
    return file(options, "input").map(file -> "exec <" + file.inShell() + " || exit\n").orElse("");
  }

  static boolean appends(SlurmOptions options) {
    return options.value("open-mode").orElse("").matches("(?i)a.*");
  }

  private static Optional<FilePattern> file(SlurmOptions options, String name) {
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
