package dev.allot.shard.result;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import dev.allot.api.Times;
import dev.allot.spec.ProcessSpec;
import java.util.List;

/** What a task runs, as a shell would take it. It is kept with every result, so it is short. */
public final class CommandText {
  static final int MAX_CHARS = 200;

  private static final CharMatcher NEEDS_NO_QUOTES =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.inRange('0', '9'))
          .or(CharMatcher.anyOf("_@%+=:,./-"))
          .precomputed();

  private CommandText() {}

  static String of(ProcessSpec task) {
    if (task.sleepMs() != null) {
      return "(sleep " + Times.format(task.sleepMs()) + ")";
    }
    StringBuilder line = new StringBuilder(task.script() == null ? "" : "(script)");
    for (String whole : requireNonNullElse(task.command(), List.<String>of())) {
      if (line.length() > MAX_CHARS) {
        break;
      }
      String word = shortened(whole);
      boolean plain = !word.isEmpty() && NEEDS_NO_QUOTES.matchesAllOf(word);
      line.append(line.isEmpty() ? "" : " ")
          .append(plain ? word : "'" + word.replace("'", "'\\''") + "'");
    }
    return shortened(line.toString());
  }

  /** Never cuts between the halves of a character, which could not be stored. */
  public static String shortened(String text) {
    if (text.length() <= MAX_CHARS) {
      return text;
    }
    int end = Character.isHighSurrogate(text.charAt(MAX_CHARS - 1)) ? MAX_CHARS - 1 : MAX_CHARS;
    return text.substring(0, end) + "...";
  }
}
