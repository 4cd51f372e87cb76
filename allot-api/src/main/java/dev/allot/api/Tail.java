package dev.allot.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The end of a stream, which a result holds as text.
 *
 * @param offset how many bytes came before it
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Tail(long offset, byte[] bytes) {
  public static final int MAX_BYTES = 4096;

  private static final Pattern CUT =
      Pattern.compile("\\[allot: the first (\\d{1,18}) bytes were cut]\n");
  private static final char REPLACEMENT_CHARACTER = '\ufffd';

  /** Says so if something was cut. Bytes that are not UTF-8 become the replacement character. */
  public String text() {
    String text = new String(bytes, UTF_8);
    return offset == 0 ? text : "[allot: the first " + offset + " bytes were cut]\n" + text;
  }

  /** Undoes {@link #text}, or returns null if bytes may have been replaced. */
  public static @Nullable Tail parse(String text) {
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      return null;
    }
    byte[] bytes = text.getBytes(UTF_8);
    // A command may print the notice itself, but only a real one makes the text too long.
    if (bytes.length <= MAX_BYTES) {
      return new Tail(0, bytes);
    }
    Matcher cut = CUT.matcher(text);
    return cut.lookingAt()
        ? new Tail(Long.parseLong(cut.group(1)), text.substring(cut.end()).getBytes(UTF_8))
        : null;
  }

  /** Whether this text is all of its stream, byte for byte. */
  public static boolean isWhole(String text) {
    Tail tail = parse(text);
    return tail != null && tail.offset == 0;
  }
}
