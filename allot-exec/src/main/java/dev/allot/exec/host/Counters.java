package dev.allot.exec.host;

import java.util.StringTokenizer;

/** One of the kernel's files that has a name and a number on each line. */
public record Counters(String text) {
  /** Adds up the named lines. One that this kernel lacks counts as 0. */
  public long sum(String... names) {
    long sum = 0;
    for (String name : names) {
      for (int at = text.indexOf(name); at >= 0; at = text.indexOf(name, at + 1)) {
        int end = at + name.length();
        if ((at == 0 || text.charAt(at - 1) == '\n') && Character.isWhitespace(text.charAt(end))) {
          sum += Long.parseLong(new StringTokenizer(text.substring(end)).nextToken());
          break;
        }
      }
    }
    return sum;
  }
}
