package dev.allot.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Scanner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Asks bash whether it can parse a text. Nothing of the text is run. */
final class BashParser implements AutoCloseable {
  /** After {@code set -n} a shell only parses, for good, so each text gets a subshell. */
  private static final String SCRIPT =
      """
      while IFS= read -r -d '' text; do
        (eval "set -n"$'\\n'"$text") 2>&1 </dev/null
        printf '.\\0'
      done
      """;

  /** A word that bash's grammar does not know. */
  private static final Pattern NAME =
      Pattern.compile(
          "\\b(?!(?:if|then|else|elif|fi|case|esac|for|select|while|until|do|done|in|function|time|coproc"
              + "|declare|export|local|readonly|typeset|alias|let|eval)\\b)(\\d*)[A-Za-z_]\\w*");

  private static final int CHARS_REMEMBERED = 16 << 20;

  private final LoadingCache<String, String> complaints =
      CacheBuilder.newBuilder()
          .maximumWeight(CHARS_REMEMBERED)
          .weigher((String text, String complaint) -> 100 + text.length() + complaint.length())
          .build(CacheLoader.from(this::ask));

  private @Nullable Running bash;

  private record Running(Process process, Writer texts, Scanner answers) {}

  boolean parses(String text) {
    return complaintAbout(text).isEmpty();
  }

  /** Whether bash would read on, as within quotes, a loop or a here-document. */
  boolean wantsMore(String text) {
    String complaint = complaintAbout(text);
    return complaint.contains("unexpected end of file")
        || complaint.contains("unexpected EOF")
        || complaint.contains("delimited by end-of-file");
  }

  /** The first line of what bash has against it, or empty. */
  String complaintAbout(String text) {
    // The lines of a long list mostly differ in names and numbers, which matter to the grammar only
    // in a here-document or a test.
    boolean wordsMatter = text.contains("<<") || text.contains("[[");
    return complaints.getUnchecked(
        wordsMatter ? text : NAME.matcher(text).replaceAll("$1x").replaceAll("\\d+", "0"));
  }

  private String ask(String text) {
    try {
      bash = bash != null ? bash : start();
      bash.texts().append(text).append('\0').flush();
      String answer = bash.answers().next();
      String complaint = answer.substring(0, answer.length() - 1);
      return complaint.lines().findFirst().orElse("").replaceFirst("^.*?line \\d+: ", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Running start() throws IOException {
    var builder = new ProcessBuilder("/bin/bash", "--norc", "-c", SCRIPT);
    // No start-up file is to run, and the messages are to be in English.
    builder.environment().clear();
    Process process = builder.start();
    return new Running(
        process,
        process.outputWriter(UTF_8),
        new Scanner(process.getInputStream(), UTF_8).useDelimiter("\0"));
  }

  @Override
  public void close() {
    if (bash != null) {
      bash.process().destroy();
      bash = null;
    }
  }
}
