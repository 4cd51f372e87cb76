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
        TaskRequest.builder(template.lane())
            .command(command)
            .env(Map.of(JobSource.ITEM_VARIABLE, item))
            .build();
    return merge(own, template);
  }

  static List<String> fill(List<String> command, String item) {
    return command.stream().map(argument -> argument.replace(JobSource.PLACEHOLDER, item)).toList();
  }

  /** The task's own fields, and the defaults' where it has none. */
  static TaskRequest merge(TaskRequest task, TaskRequest defaults) {
    boolean hasOwnWork = task.command() != null || task.sleepMs() != null;
    TaskRequest work = hasOwnWork ? task : defaults;
    return TaskRequest.builder(requireNonNullElse(task.lane(), defaults.lane()))
        .key(task.key())
        .command(work.command())
        .sleepMs(work.sleepMs())
        .env(mergeVariables(task.env(), defaults.env()))
        .cwd(either(task.cwd(), defaults.cwd()))
        .stdin(either(task.stdin(), defaults.stdin()))
        .timeLimitMs(either(task.timeLimitMs(), defaults.timeLimitMs()))
        .priority(either(task.priority(), defaults.priority()))
        .slots(either(task.slots(), defaults.slots()))
        .needs(either(task.needs(), defaults.needs()))
        .retries(either(task.retries(), defaults.retries()))
        .atMostOnce(either(task.atMostOnce(), defaults.atMostOnce()))
        .job(either(task.job(), defaults.job()))
        .build();
  }

  static TaskRequest inJob(TaskRequest task, String job, long number) {
    String key = requireNonNullElse(task.key(), job + ":" + number);
    return task.toBuilder().job(job).key(key).build();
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
