package dev.allot.cli.job;

import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import dev.allot.cli.output.Text;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One task for each index of ranges such as {@code 0-999} or {@code 1,5,10-90:10}. */
public final class ArraySource implements JobSource {
  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,15})(?:-(\\d{1,15})(?::([1-9]\\d{0,14}))?)?");
  private static final long MAX_TASKS = 100_000_000;

  private record Range(long first, long last, long step) {
    long size() {
      return (last - first) / step + 1;
    }
  }

  private final List<Range> ranges;
  private final TaskRequest template;

  public ArraySource(String indexes, TaskRequest template) {
    this.template = template;
    ranges =
        Arrays.stream(indexes.split(",", -1))
            .map(ArraySource::parse)
            .sorted(Comparator.comparingLong(Range::first))
            .toList();
    for (int i = 1; i < ranges.size(); i++) {
      if (ranges.get(i).first() <= ranges.get(i - 1).last()) {
        throw ApiException.invalid("--array: the ranges overlap at " + ranges.get(i).first());
      }
    }
    if (ranges.stream().mapToLong(Range::size).sum() > MAX_TASKS) {
      throw ApiException.invalid("--array: a job takes at most " + Text.count(MAX_TASKS, "task"));
    }
  }

  @Override
  public void forEach(Consumer<Item> action) {
    for (Range range : ranges) {
      for (long index = range.first(); index <= range.last(); index += range.step()) {
        String item = Long.toString(index);
        List<String> command =
            template.command() == null ? null : Templates.fill(template.command(), item);
        action.accept(
            new Item(index, () -> "index " + item, Templates.forItem(template, item, command)));
      }
    }
  }

  private static Range parse(String text) {
    Matcher parts = RANGE.matcher(text.strip());
    if (!parts.matches()) {
      throw ApiException.invalid(
          "--array: '" + text + "' is not a range such as 7, 0-999 or 0-999:10");
    }
    long first = Long.parseLong(parts.group(1));
    long last = parts.group(2) == null ? first : Long.parseLong(parts.group(2));
    if (last < first) {
      throw ApiException.invalid("--array: '" + text + "' ends before it starts");
    }
    return new Range(first, last, parts.group(3) == null ? 1 : Long.parseLong(parts.group(3)));
  }
}
