package dev.allot.exec.mount;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A task's script, with any marks of a Windows editor taken out. */
public record Script(String text) {
  private static final String DEFAULT_SHELL =
      Files.isExecutable(Path.of("/bin/bash")) ? "/bin/bash" : "/bin/sh";

  /** Only the image itself can tell which shells it has. */
  private static final List<String> SHELL_OF_IMAGE =
      List.of(
          "/bin/sh", "-c", "[ -x /bin/bash ] && exec /bin/bash \"$@\"; exec /bin/sh \"$@\"", "sh");

  public static Script of(String sent) {
    String text = sent.startsWith("\uFEFF") ? sent.substring(1) : sent;
    if (hasMacLines(text)) {
      return new Script(text.replace("\r\n", "\n").replace('\r', '\n'));
    }
    return new Script(hasWindowsLines(text) ? text.replace("\r\n", "\n") : text);
  }

  /**
   * Goes by the first line, the one after a leading comment, and the last. None of them can be in a
   * here-document, whose carriage returns are meant.
   */
  private static boolean hasWindowsLines(String text) {
    List<String> lines = Splitter.on('\n').omitEmptyStrings().splitToList(text);
    int leading = text.startsWith("#") ? 2 : 1;
    return lines.stream().limit(leading).anyMatch(line -> line.endsWith("\r"))
        || (!lines.isEmpty() && lines.getLast().endsWith("\r"));
  }

  /**
   * Left as they are, the first line would swallow the rest, which would succeed unrun. A carriage
   * return in a command among Unix lines may be meant.
   */
  private static boolean hasMacLines(String text) {
    String firstLine = Splitter.on('\n').limit(2).splitToList(text.strip()).getFirst();
    boolean broken = firstLine.stripTrailing().contains("\r");
    return !text.contains("\n")
        || (broken && (firstLine.startsWith("#") || firstLine.equals(text.strip())));
  }

  /**
   * The words before the script's path. They are read here as the kernel would, which runs no file
   * from a disk that is mounted {@code noexec}.
   */
  public List<String> interpreter(boolean inImage) {
    String line = text.lines().findFirst().orElse("");
    List<String> words =
        Splitter.on(CharMatcher.anyOf(" \t"))
            .omitEmptyStrings()
            .trimResults()
            .limit(2)
            .splitToList(line.startsWith("#!") ? line.substring(2) : "");
    List<String> shell = inImage ? SHELL_OF_IMAGE : List.of(DEFAULT_SHELL);
    return words.isEmpty() ? shell : words;
  }
}
