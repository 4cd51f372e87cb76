package dev.allot.task;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What no peer could start, so that it is refused when it is sent. */
public final class LaunchLimits {
  /** Linux's bound on one argument or variable. */
  public static final int MAX_WORD_BYTES = (128 << 10) - 1;

  /** Linux has 2 MiB for all of them, and takes 8 bytes for each beside its text. */
  public static final int MAX_WORDS = 150_000;

  /** The launcher is sent a few calls for each. */
  public static final int MAX_PATH_FOLDERS = 4_096;

  private static final int MAX_PATH_BYTES = 4_095;

  private LaunchLimits() {}

  /** As {@link TaskRules#problem}, for a task whose texts are valid. */
  static @Nullable String problem(TaskRequest task) {
    List<String> words = requireNonNullElse(task.command(), List.of());
    Map<String, String> env = requireNonNullElse(task.env(), Map.of());
    if (words.size() + env.size() > MAX_WORDS) {
      return "command: with env, it may have at most " + MAX_WORDS + " words and variables";
    }
    if (words.stream().anyMatch(word -> exceeds(word, MAX_WORD_BYTES))) {
      return "command: Linux takes no word of over " + MAX_WORD_BYTES + " bytes; use stdin";
    }
    if (env.keySet().stream()
        .anyMatch(name -> exceeds(name + "=" + env.get(name), MAX_WORD_BYTES))) {
      return "env: Linux takes no variable of over " + MAX_WORD_BYTES + " bytes; use stdin";
    }
    if (foldersOf(env.getOrDefault("PATH", "")).count() > MAX_PATH_FOLDERS) {
      return "env: PATH may name at most " + MAX_PATH_FOLDERS + " folders";
    }
    if (exceeds(task.cwd(), MAX_PATH_BYTES)) {
      return "cwd: Linux takes no path of over " + MAX_PATH_BYTES + " bytes";
    }
    return null;
  }

  /** Those that a value of {@code PATH} names, each once. */
  public static Stream<String> foldersOf(String path) {
    return Splitter.on(':').splitToStream(path).map(one -> one.isEmpty() ? "." : one).distinct();
  }

  private static boolean exceeds(@Nullable String text, int bytes) {
    return text != null && Utf8.encodedLength(text) > bytes;
  }
}
