package dev.allot.cli.job;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import dev.allot.cli.output.Text;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One task for each index of ranges such as {@code 0-999} or {@code 1,5,10-90:10%4}. */
public final class ArraySource implements JobSource {
  /** Scripts from Slurm read it, and would do the wrong work if it were empty. */
  public static final String SLURM_INDEX = "SLURM_ARRAY_TASK_ID";

  private static final long MAX_TASKS = 100_000_000;
  private static final Pattern LIMITED = Pattern.compile("(?s)(.*)%\\s*(\\d{1,9})\\s*(]?)");

  private final List<IndexRange> ranges;
  private final TaskRequest template;
  private final Placeholder placeholder;

  public ArraySource(String indexes, TaskRequest template, Placeholder placeholder) {
    this.placeholder = placeholder;
    Matcher limited = LIMITED.matcher(indexes);
    if (!limited.matches()) {
      this.template = template;
      ranges = IndexRange.parseAll(indexes);
    } else if (template.maxRunning() == null) {
      this.template = template.toBuilder().maxRunning(Integer.valueOf(limited.group(2))).build();
      ranges = IndexRange.parseAll(limited.group(1) + limited.group(3));
    } else {
      throw ApiException.invalid("--array: give either %N or --max-running");
    }
    if (ranges.stream().mapToLong(IndexRange::size).sum() > MAX_TASKS) {
      throw ApiException.invalid("--array: a job takes at most " + Text.count(MAX_TASKS, "task"));
    }
  }

  @Override
  public void forEach(Consumer<Item> action) {
    for (IndexRange range : ranges) {
      for (long index = range.first(); index <= range.last(); index += range.step()) {
        String item = range.item(index);
        TaskRequest task = Templates.withItem(Templates.filled(template, placeholder, item), item);
        action.accept(new Item(index, () -> "index " + item, withSlurmIndex(task, index)));
      }
    }
  }

  /** One that the user typed stands, but not one that is only passed on from an outer job. */
  private TaskRequest withSlurmIndex(TaskRequest task, long index) {
    if (task.env() == null || placeholder.typedVariables().contains(SLURM_INDEX)) {
      return task;
    }
    var variables = new TreeMap<>(task.env());
    variables.put(SLURM_INDEX, Long.toString(index));
    return task.toBuilder().env(variables).build();
  }
}
