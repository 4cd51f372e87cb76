package dev.allot.slurm.submit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.slurm.common.ShellText;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import dev.allot.slurm.common.SlurmSyntax;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A job's script. It is kept as bytes, less the marks of a Windows editor. */
final class BatchScript {
  /** What can travel with a task. */
  static final int MAX_BYTES = 256 << 10;

  private static final String DIRECTIVE = "#SBATCH";
  private static final String BYTE_ORDER_MARK = new String("\uFEFF".getBytes(UTF_8), ISO_8859_1);

  private static final Pattern LIKE_A_DIRECTIVE =
      Pattern.compile("[\\s\\h\\p{Cf}]*+#((?i:SBATCH)[\\h\\p{Cf}]*+\\p{Pd}|PBS|BSUB)");

  /** In order: blanks, a comment, a quoted text, an escaped character, plain text, a lone quote. */
  private static final Pattern TOKEN =
      Pattern.compile("(?s)(\\h+|#.*)|\"([^\"]*)\"|'([^']*)'|\\\\(.?)|([^\\h#\"'\\\\]+)|.");

  private static final Pattern LOGIN_SHELL =
      Pattern.compile(".*[/ ](ba|da|k|z)?sh (.* )?(--login|-[a-z]*l[a-z]*)( .*)?");

  /** A character for each byte. */
  private final String raw;

  BatchScript(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1).replaceFirst("^" + BYTE_ORDER_MARK, "");
    if (text.isBlank()) {
      throw new SlurmError("Batch script is empty!");
    }
    if (!text.startsWith("#!")) {
      throw new SlurmError(
          "This does not look like a batch script. It must be UTF-8 text, and its first line must start with #! followed by the path to an interpreter, as in #!/bin/sh");
    }
    boolean foreignLines =
        Stream.of(text.split("\n", 3)).limit(2).anyMatch(line -> line.contains("\r"));
    raw = foreignLines ? text.replaceAll("\r\n?", "\n") : text;
    // Among Unix lines it may be meant, as in a here-document, so it is not mended.
    int stray = raw.indexOf("\r\n");
    if (stray >= 0) {
      throw new SlurmError(
          "Batch script contains DOS line breaks (\\r\\n), first in line %d, among UNIX ones; dos2unix mends that"
              .formatted(raw.substring(0, stray).split("\n", -1).length));
    }
  }

  static byte[] read(InputStream in, String what) throws IOException {
    byte[] bytes = in.readNBytes(MAX_BYTES + 1);
    if (bytes.length > MAX_BYTES) {
      throw new SlurmError(
          "%s is over the %d KiB that can travel with a job".formatted(what, MAX_BYTES >> 10));
    }
    return bytes;
  }

  byte[] bytes() {
    return raw.getBytes(ISO_8859_1);
  }

  /**
   * A login shell's profile may replace PATH, as Debian's does. The folder is then put back on the
   * line of the first command, so that the header and the lines' numbers stay as they are.
   */
  byte[] bytesKeepingOnPath(String folder) {
    if (!LOGIN_SHELL.matcher(String.join(" ", interpreter())).matches()) {
      return bytes();
    }
    String code =
        "case :$PATH: in *:%1$s:*) ;; *) PATH=%1$s:$PATH ;; esac; "
            .formatted(ShellText.quoted(new String(folder.getBytes(UTF_8), ISO_8859_1)));
    String[] lines = raw.split("\n", -1);
    IntStream.range(0, lines.length)
        .filter(at -> isCommand(lines[at]))
        .findFirst()
        // A script that sends itself again has the code already.
        .ifPresent(at -> lines[at] = code + lines[at].replace(code, ""));
    return String.join("\n", lines).getBytes(ISO_8859_1);
  }

  private static boolean isCommand(String line) {
    return !line.isBlank() && !line.strip().startsWith("#");
  }

  private Stream<String> lines() {
    return new String(bytes(), UTF_8).lines();
  }

  /** Read as by the kernel, which would run no file on a scratch disk that is mounted noexec. */
  List<String> interpreter() {
    return List.of(lines().findFirst().orElseThrow().substring(2).strip().split("[ \t]+", 2));
  }

  /** The options in the {@code #SBATCH} lines before the first command. */
  List<SlurmOptions.Setting> directives(SlurmSyntax syntax, Consumer<String> warn) {
    List<SlurmOptions.Setting> settings = new ArrayList<>();
    boolean inHeader = true;
    for (String line : lines().toList()) {
      if (inHeader && line.startsWith(DIRECTIVE)) {
        settings.addAll(optionsOf(line, syntax));
      } else if (LIKE_A_DIRECTIVE.matcher(line).lookingAt()) {
        warn.accept(
            "this line is not read" + (inHeader ? "" : ", as it follows a command") + ": " + line);
      } else if (isCommand(line) && line.contains("<<")) {
        // A here-document may be the script of another job.
        break;
      }
      inHeader &= !isCommand(line);
    }
    return settings;
  }

  /** Each line stands alone, or an option that lacks its value would swallow the next one. */
  private static List<SlurmOptions.Setting> optionsOf(String line, SlurmSyntax syntax) {
    List<String> words = wordsOf(line);
    if (words.stream().anyMatch(word -> word.contains("\uFFFD"))) {
      throw new SlurmError(
          "This line is not UTF-8, so convert the script, as with iconv: " + line,
          SlurmError.BAD_OPTION);
    }
    SlurmOptions options = syntax.parse(words);
    if (!options.operands().isEmpty()) {
      throw new SlurmError(
          "Invalid directive found in batch script: " + options.operands().getFirst(),
          SlurmError.BAD_OPTION);
    }
    return options.settings();
  }

  private static List<String> wordsOf(String line) {
    List<String> words = new ArrayList<>();
    boolean inWord = false;
    for (Matcher token = TOKEN.matcher(line.substring(DIRECTIVE.length())); token.find(); ) {
      if (token.group(1) == null) {
        String text =
            IntStream.rangeClosed(2, token.groupCount())
                .mapToObj(token::group)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow(() -> new SlurmError("Unmatched quote in: " + line));
        words.add((inWord ? words.removeLast() : "") + text);
      }
      inWord = token.group(1) == null;
    }
    return words;
  }
}
