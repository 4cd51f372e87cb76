package dev.allot.cli.job;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes a job's tasks from the task that the options describe. */
final class Templates {
  private Templates() {}

  /** The template with a command and an item of its own. */
  static TaskRequest forItem(TaskRequest template, String item, @Nullable List<String> command) {
    if (command == null) {
      return template;
    }
    var own =
        new TaskRequest(
            template.lane(),
            null,
            command,
            null,
            Map.of(JobSource.ITEM_VARIABLE, item),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    return merge(own, template);
  }

  static List<String> fill(List<String> command, String item) {
    return command.stream().map(argument -> argument.replace(JobSource.PLACEHOLDER, item)).toList();
  }

  /** The task's own fields, and the defaults' where it has none. */
  static TaskRequest merge(TaskRequest task, TaskRequest defaults) {
    boolean hasOwnWork = task.command() != null || task.sleepMs() != null;
    TaskRequest work = hasOwnWork ? task : defaults;
    return new TaskRequest(
        requireNonNullElse(task.lane(), defaults.lane()),
        task.key(),
        work.command(),
        work.sleepMs(),
        mergeVariables(task.env(), defaults.env()),
        either(task.cwd(), defaults.cwd()),
        either(task.stdin(), defaults.stdin()),
        either(task.timeLimitMs(), defaults.timeLimitMs()),
        either(task.priority(), defaults.priority()),
        either(task.slots(), defaults.slots()),
        either(task.needs(), defaults.needs()),
        either(task.retries(), defaults.retries()),
        either(task.atMostOnce(), defaults.atMostOnce()),
        either(task.job(), defaults.job()));
  }

  static TaskRequest inJob(TaskRequest task, String job, long number) {
    var naming =
        new TaskRequest(
            task.lane(),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            job);
    return merge(naming, task).withKey(requireNonNullElse(task.key(), job + ":" + number));
  }

  private static @Nullable Map<String, String> mergeVariables(
      @Nullable Map<String, String> own, @Nullable Map<String, String> defaults) {
    if (own == null || defaults == null) {
      return either(own, defaults);
    }
    var merged = new TreeMap<>(defaults);
    merged.putAll(own);
    return merged;
  }

  private static <T> @Nullable T either(@Nullable T first, @Nullable T second) {
    return first != null ? first : second;
  }
}
