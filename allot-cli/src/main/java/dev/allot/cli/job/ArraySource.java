package dev.allot.cli.job;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import dev.allot.cli.output.Text;
import dev.allot.client.AllotClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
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
    items(MAX_TASKS, true, action);
  }

  /** Adds to tasks what they still lack, such as the digests of their files. */
  public interface Completion {
    JobSource of(JobSource source) throws IOException;
  }

  /** Release 0.8.0 did not set Slurm's index, so an array that it began is resumed without it. */
  public SentJob send(AllotClient client, Completion completion, PrintWriter err)
      throws IOException {
    String job = template.job();
    try {
      return JobSender.send(client, completion.of(this), job, err);
    } catch (ApiException e) {
      if (job == null
          || e.error().code() != ApiError.Code.CONFLICT
          || !firstBatchConflicts(client, job, completion, true)
          || firstBatchConflicts(client, job, completion, false)) {
        throw e;
      }
      return JobSender.send(
          client, completion.of(action -> items(MAX_TASKS, false, action)), job, err);
    }
  }

  private boolean firstBatchConflicts(
      AllotClient client, String job, Completion completion, boolean setsIndex) throws IOException {
    List<TaskRequest> first = new ArrayList<>();
    completion
        .of(action -> items(JobSender.BATCH_TASKS, setsIndex, action))
        .forEach(item -> first.add(Templates.inJob(item.task(), job, item.number())));
    return !client.conflicts(first).isEmpty();
  }

  private void items(long most, boolean setsIndex, Consumer<Item> action) {
    long left = most;
    for (IndexRange range : ranges) {
      for (long index = range.first(); index <= range.last() && left-- > 0; index += range.step()) {
        String item = range.item(index);
        TaskRequest task = Templates.withItem(Templates.filled(template, placeholder, item), item);
        action.accept(
            new Item(index, () -> "index " + item, setsIndex ? withSlurmIndex(task, index) : task));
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
