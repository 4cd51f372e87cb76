package dev.allot.spec;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A file or folder of a peer that a task sees in its image. */
public record BindMount(String source, String target, boolean readOnly) {
  private static final Pattern FORM =
      Pattern.compile("(/[^:\\x00]{0,1000}):(/[^:\\x00]{0,1000})(:ro|:rw)?");
  private static final Pattern PLAIN_TARGET = Pattern.compile("(/+(?!\\.\\.?(/|$))[^/]+){1,30}/*");

  /** Null unless it is SRC:DST[:ro]. */
  public static @Nullable BindMount parse(String text) {
    Matcher mount = FORM.matcher(text);
    return mount.matches() && PLAIN_TARGET.matcher(mount.group(2)).matches()
        ? new BindMount(mount.group(1), mount.group(2), ":ro".equals(mount.group(3)))
        : null;
  }
}
