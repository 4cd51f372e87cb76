package dev.allot.spec;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.allot.api.JoinedWords;
import dev.allot.api.PackedWords;
import dev.allot.api.Since;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The large fields that tasks in a row have alike, as an array's elements do. It is sent and stored
 * once for them all. Their files are named by digest anyway, and a backup finds those in each task.
 *
 * @param lastWords the end of commands that differ before it, as an array's do by their index
 */
@Since(7)
public record CommonPart(
    @Nullable List<String> command,
    @Nullable String script,
    @Nullable Map<String, String> env,
    @Nullable String stdin,
    @Nullable String stdinBase64,
    @Nullable Map<String, String> tags,
    @Since(8) @Nullable List<String> lastWords) {
  /** A smaller part would not pay for its rows. */
  private static final int LEAST_CHARS = 256;

  public CommonPart {
    lastWords = lastWords == null ? null : PackedWords.of(lastWords);
  }

  /** Compares each task with the one before. That is quick if they hold the very same objects. */
  public static final class Finder {
    private @Nullable TaskSpec previous;
    private @Nullable CommonPart latest;
    private @Nullable CommonPart given;

    /** For these tasks in turn, so that the first has a part in common with the second. */
    public static Finder of(List<TaskSpec> tasks) {
      Finder finder = new Finder();
      finder.previous = tasks.size() > 1 ? tasks.get(1) : null;
      return finder;
    }

    /** Null if they have too little in common. It is the same object for as long as it is equal. */
    public @Nullable CommonPart next(TaskSpec task, int level) {
      CommonPart found = previous == null ? null : between(previous, task, level);
      if (found != null && !found.equals(latest)) {
        given = found.chars() >= LEAST_CHARS ? found : null;
      }
      previous = task;
      latest = found;
      return given;
    }
  }

  private static CommonPart between(TaskSpec earlier, TaskSpec task, int level) {
    ProcessSpec one = earlier.process();
    ProcessSpec other = task.process();
    List<String> command = ifEqual(one.command(), other.command());
    return new CommonPart(
        command,
        ifEqual(one.script(), other.script()),
        equalEntries(one.env(), other.env()),
        ifEqual(one.stdin(), other.stdin()),
        ifEqual(one.stdinBase64(), other.stdinBase64()),
        equalEntries(earlier.tags(), task.tags()),
        command == null && level >= 8 ? equalEnd(one.command(), other.command()) : null);
  }

  /** A short one would come and go by chance, and split a run of tasks that are otherwise alike. */
  private static @Nullable List<String> equalEnd(
      @Nullable List<String> one, @Nullable List<String> other) {
    List<String> end = one == null || other == null ? List.of() : JoinedWords.commonEnd(one, other);
    return end.size() >= LEAST_CHARS || charsOf(end) >= LEAST_CHARS ? end : null;
  }

  private static <T> @Nullable T ifEqual(@Nullable T one, @Nullable T other) {
    return Objects.equals(one, other) ? other : null;
  }

  private static @Nullable Map<String, String> equalEntries(
      @Nullable Map<String, String> one, @Nullable Map<String, String> other) {
    return one == null || other == null || one.equals(other)
        ? ifEqual(one, other)
        : new LinkedHashMap<>(
            Maps.filterEntries(other, each -> each.getValue().equals(one.get(each.getKey()))));
  }

  /** About its size. */
  public int chars() {
    int chars = charsOf(env) + charsOf(tags) + charsOf(command) + charsOf(lastWords);
    for (String text : Arrays.asList(script, stdin, stdinBase64)) {
      chars += text == null ? 0 : text.length();
    }
    return chars;
  }

  private static int charsOf(@Nullable List<String> words) {
    int chars = 0;
    for (String word : requireNonNullElse(words, List.<String>of())) {
      chars += 1 + word.length();
    }
    return chars;
  }

  private static int charsOf(@Nullable Map<String, String> map) {
    int chars = 0;
    for (var entry : requireNonNullElse(map, Map.<String, String>of()).entrySet()) {
      chars += 2 + entry.getKey().length() + entry.getValue().length();
    }
    return chars;
  }

  /** What is left of a task that has this part. */
  public TaskSpec takeFrom(TaskSpec task) {
    ProcessSpec own = task.process();
    return task.with(
        own.withText(
            command == null ? withoutLastWords(own.command()) : null,
            script == null ? own.script() : null,
            without(own.env(), env),
            stdin == null ? own.stdin() : null,
            stdinBase64 == null ? own.stdinBase64() : null),
        without(task.tags(), tags));
  }

  /** Undoes {@link #takeFrom}. */
  public TaskSpec addTo(TaskSpec rest) {
    ProcessSpec own = rest.process();
    return rest.with(
        own.withText(
            command == null ? withLastWords(own.command()) : command,
            script == null ? own.script() : script,
            union(own.env(), env),
            stdin == null ? own.stdin() : stdin,
            stdinBase64 == null ? own.stdinBase64() : stdinBase64),
        union(rest.tags(), tags));
  }

  private @Nullable List<String> withoutLastWords(@Nullable List<String> all) {
    return all == null || lastWords == null
        ? all
        : List.copyOf(all.subList(0, all.size() - lastWords.size()));
  }

  private @Nullable List<String> withLastWords(@Nullable List<String> own) {
    return own == null || lastWords == null ? own : new JoinedWords(own, lastWords);
  }

  private static @Nullable Map<String, String> without(
      @Nullable Map<String, String> all, @Nullable Map<String, String> common) {
    if (all == null || common == null) {
      return all;
    }
    return all.size() == common.size()
        ? null
        : new LinkedHashMap<>(Maps.filterKeys(all, name -> !common.containsKey(name)));
  }

  private static @Nullable Map<String, String> union(
      @Nullable Map<String, String> own, @Nullable Map<String, String> common) {
    if (own == null || common == null) {
      return own == null ? common : own;
    }
    Map<String, String> all = new LinkedHashMap<>(common);
    all.putAll(own);
    return all;
  }
}
