package dev.allot.slurm.common;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** Users' text as words of shell code. */
public final class ShellText {
  private ShellText() {}

  public static String quoted(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }

  public static String words(List<String> words) {
    return words.stream().map(ShellText::quoted).collect(joining(" "));
  }
}
