package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.allot.slurm.common.FilePattern;
import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmJobId;
import dev.allot.slurm.common.SlurmOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The bash code that runs around a user's program, for all that is known only on its peer. */
final class JobShell {
  private JobShell() {}

  /** Sets the variables of the job. */
  static String prologue(@Nullable String temporaryFolder) throws IOException {
    String umask =
        Files.readAllLines(Path.of("/proc/self/status"), ISO_8859_1).stream()
            .filter(line -> line.startsWith("Umask:"))
            .map(line -> line.replace("Umask:", "umask") + "\n")
            .collect(joining());
    return "#!/bin/bash\nallot_element_format="
        + SlurmJobId.ELEMENT_FORMAT
        + "\n"
        + umask
        + resource("job.sh")
        + (temporaryFolder == null
            ? ""
            : "[[ -d %1$s ]] && TMPDIR=%1$s\n".formatted(ShellText.quoted(temporaryFolder)));
  }

  /** Opens the files of {@code --output}, {@code --error} and {@code --input}. */
  static String redirections(SlurmOptions options) {
    String mode = options.value("open-mode").orElse("truncate");
    if (!mode.matches("(?i)a(ppend)?|t(runcate)?")) {
      throw SlurmError.invalid("open-mode", mode);
    }
    // Even an emptied file is appended to, as several streams and ranks may share it.
    String open =
        "allot_file=%s\n[[ $allot_file != ?*/* ]] || command -p mkdir -p -- \"${allot_file%%/*}\"\n"
            + (appends(options) ? "" : "((${allot_emptied:-0})) || : >\"$allot_file\"\n")
            + "exec %s || exit\n";
    return file(options, "output")
            .map(name -> open.formatted(name, ">>\"$allot_file\" 2>&1"))
            .orElse("")
        + file(options, "error").map(name -> open.formatted(name, "2>>\"$allot_file\"")).orElse("")
        + file(options, "input").map(name -> "exec <" + name + " || exit\n").orElse("");
  }

  static boolean appends(SlurmOptions options) {
    return options.value("open-mode").orElse("").matches("(?i)a.*");
  }

  private static Optional<String> file(SlurmOptions options, String name) {
    return options
        .value(name)
        .filter(text -> !text.isEmpty())
        .map(text -> new FilePattern(text.equalsIgnoreCase("none") ? "/dev/null" : text).inShell());
  }

  /** Without its comments, as it travels with every task. */
  static String resource(String name) throws IOException {
    try (InputStream in = requireNonNull(JobShell.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8).replaceAll("(?m)^ *(#.*)?\n", "");
    }
  }
}
