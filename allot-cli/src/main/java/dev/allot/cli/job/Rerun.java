package dev.allot.cli.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.FirstSender;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks of a job that ended in certain states, as a job of their own. */
public final class Rerun implements JobSource {
  private static final Pattern RERUN_NAME = Pattern.compile("(.*)\\.rerun-(\\d{1,9})");

  private final Supplier<Stream<Task>> finished;
  private final Set<Task.State> states;
  private final String name;
  private final @Nullable List<String> after;

  /** {@code after} replaces the jobs that the tasks waited for, unless it is null. */
  public Rerun(
      Supplier<Stream<Task>> finished,
      Set<Task.State> states,
      String name,
      @Nullable List<String> after) {
    this.after = after;
    this.finished = finished;
    this.states = states;
    this.name = name;
  }

  /** The same job always gives the same name, so that a rerun too is safe to repeat. */
  public static String nameAfter(String job) {
    Matcher earlier = RERUN_NAME.matcher(job);
    return earlier.matches()
        ? earlier.group(1) + ".rerun-" + (Integer.parseInt(earlier.group(2)) + 1)
        : job + ".rerun-1";
  }

  /** The id of the task that this one of a rerun repeats; null if it is no such task. */
  public static @Nullable String repeatedBy(Task task) {
    String prefix = task.job() + ":";
    String key = task.key();
    return key != null && key.startsWith(prefix) ? key.substring(prefix.length()) : null;
  }

  @Override
  public void forEach(Consumer<Item> action) {
    finished
        .get()
        .filter(task -> states.contains(task.state()))
        .forEach(
            task -> {
              TaskRequest again =
                  requireNonNull(task.request()).toBuilder()
                      .key(name + ":" + task.id())
                      .after(afterFor(task))
                      .firstSender(firstSenderOf(task))
                      .build();
              action.accept(new Item(0, () -> "task " + task.id(), again));
            });
  }

  /** The results that release 0.5.0 stored have only the token's name, and older ones nothing. */
  private static FirstSender firstSenderOf(Task task) {
    return requireNonNullElse(
        requireNonNull(task.request()).firstSender(),
        new FirstSender(requireNonNullElse(task.submitter(), ""), null));
  }

  /** A task that has started is past its wait, for jobs that may have expired since. */
  private @Nullable List<String> afterFor(Task task) {
    return after != null || task.attempts() > 0 ? after : requireNonNull(task.request()).after();
  }
}
