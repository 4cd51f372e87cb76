package dev.allot.spec;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.allot.api.FileRules;
import dev.allot.api.Globs;
import dev.allot.api.JobInput;
import dev.allot.api.TaskRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a task takes from the file store and gives to it. {@link TaskRequest} describes the
 * components.
 */
public record FileSpec(
    @Nullable List<String> send,
    @Nullable List<String> collect,
    @Nullable List<JobInput> inputFrom,
    @Nullable List<String> mayCollect) {
  private static final int MAX_OF_EACH = 100;

  /** In {@code send}, the pool puts it between a set's digest and that of its content. */
  private static final char WITH = '.';

  /** Null for a task that does not need the store. */
  public static @Nullable FileSpec of(TaskRequest task) {
    var files = new FileSpec(task.send(), task.collect(), task.inputFrom(), task.mayCollect());
    return files.sets().isEmpty() && files.globs().isEmpty() && files.inputs().isEmpty()
        ? null
        : files;
  }

  public static FileSpec ofSet(String digest) {
    return new FileSpec(List.of(digest), null, null, null);
  }

  /** How a task names a set, so that the same files with other times make the same task. */
  public static String nameOf(String set, String content) {
    return set.equals(content) ? set : set + WITH + content;
  }

  private List<String> names() {
    return requireNonNullElse(send, List.of());
  }

  public List<String> sets() {
    return Lists.transform(names(), FileSpec::setIn);
  }

  @Nullable List<String> setsAsSent() {
    return send == null ? null : List.copyOf(sets());
  }

  private static String setIn(String name) {
    return name.indexOf(WITH) < 0 ? name : name.substring(0, name.indexOf(WITH));
  }

  public static String contentIn(String name) {
    return name.substring(name.indexOf(WITH) + 1);
  }

  private static boolean namesSet(@Nullable String name) {
    return name != null && FileRules.isDigest(setIn(name)) && FileRules.isDigest(contentIn(name));
  }

  public List<String> globs() {
    List<String> usual = requireNonNullElse(collect, List.of());
    return mayCollect == null ? usual : Stream.concat(usual.stream(), mayCollect.stream()).toList();
  }

  /** False if it should start even while the store is away. */
  boolean needsStore() {
    return !sets().isEmpty() || !inputs().isEmpty() || (collect != null && !collect.isEmpty());
  }

  public List<JobInput> inputs() {
    return requireNonNullElse(inputFrom, List.of());
  }

  /** One for each thing that it names. They are part of a stored {@link TaskDigest}. */
  public List<String> words() {
    List<String> words = new ArrayList<>();
    names().forEach(name -> words.add("send=" + contentIn(name)));
    globs().forEach(glob -> words.add("collect=" + glob));
    inputs()
        .forEach(
            input ->
                words.add("input_from=" + input.job() + "\0" + input.glob() + "\0" + input.item()));
    return words;
  }

  /** The cause, starting with the field, or null if it is valid. */
  public @Nullable String problem(TaskRequest task, Predicate<String> isJobName) {
    if (task.sleepMs() != null) {
      return "sleep_ms: a sleep has no folder, so it cannot have send, collect or input_from";
    }
    if (sets().size() > MAX_OF_EACH || !names().stream().allMatch(FileSpec::namesSet)) {
      return "send: at most "
          + MAX_OF_EACH
          + " sets of files, each by the digest that storing it gave";
    }
    if (globs().size() > MAX_OF_EACH || !globs().stream().allMatch(Globs::isValid)) {
      return "collect: at most "
          + MAX_OF_EACH
          + " globs, which are relative and have no .. in them, and at most 256 alternatives in braces";
    }

    Predicate<JobInput> valid =
        input ->
            input != null
                && isJobName.test(input.job())
                && (input.glob() == null || Globs.isValid(input.glob()));
    return inputs().size() <= MAX_OF_EACH && inputs().stream().allMatch(valid)
        ? null
        : "input_from: at most "
            + MAX_OF_EACH
            + ", each with a job's name, and with no .. or leading / in its glob";
  }
}
