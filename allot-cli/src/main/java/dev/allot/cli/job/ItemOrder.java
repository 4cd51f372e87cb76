package dev.allot.cli.job;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import java.util.Comparator;

/** A task's place in its job: by its index or line, or else by when it was accepted. */
public record ItemOrder(long item, long acceptedAtMs, String key, String id)
    implements Comparable<ItemOrder> {
  private static final Comparator<ItemOrder> ORDER =
      Comparator.comparingLong(ItemOrder::item)
          .thenComparingLong(ItemOrder::acceptedAtMs)
          .thenComparing(ItemOrder::key)
          .thenComparing(ItemOrder::id);

  public static ItemOrder of(Task task) {
    return new ItemOrder(
        requireNonNullElse(task.item(), Long.MAX_VALUE),
        task.acceptedAtMs(),
        requireNonNullElse(task.key(), task.id()),
        task.id());
  }

  @Override
  public int compareTo(ItemOrder other) {
    return ORDER.compare(this, other);
  }
}
