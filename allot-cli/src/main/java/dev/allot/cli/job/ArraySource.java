package dev.allot.cli.job;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import dev.allot.cli.output.Text;
import java.util.List;
import java.util.function.Consumer;

/** One task for each index of ranges such as {@code 0-999} or {@code 1,5,10-90:10}. */
public final class ArraySource implements JobSource {
  private static final long MAX_TASKS = 100_000_000;

  private final List<IndexRange> ranges;
  private final TaskRequest template;

  public ArraySource(String indexes, TaskRequest template) {
    this.template = template;
    ranges = IndexRange.parseAll(indexes);
    if (ranges.stream().mapToLong(IndexRange::size).sum() > MAX_TASKS) {
      throw ApiException.invalid("--array: a job takes at most " + Text.count(MAX_TASKS, "task"));
    }
  }

  @Override
  public void forEach(Consumer<Item> action) {
    for (IndexRange range : ranges) {
      for (long index = range.first(); index <= range.last(); index += range.step()) {
        String item = range.item(index);
        List<String> command =
            template.command() == null ? null : Templates.fill(template.command(), item);
        action.accept(
            new Item(index, () -> "index " + item, Templates.forItem(template, item, command)));
      }
    }
  }
}
