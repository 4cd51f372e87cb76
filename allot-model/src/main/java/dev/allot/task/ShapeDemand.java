package dev.allot.task;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import org.jspecify.annotations.Nullable;

/**
 * The slots that a lane could use with tasks like this shape, and those of them that it holds.
 *
 * @param urgent those that go before its other tasks; null if none do
 */
public record ShapeDemand(Shape shape, long slots, long held, @Since(6) @Nullable Long urgent) {
  public ShapeDemand plus(ShapeDemand other) {
    long both = urgentSlots() + other.urgentSlots();
    return new ShapeDemand(shape, slots + other.slots, held + other.held, both == 0 ? null : both);
  }

  public long urgentSlots() {
    return requireNonNullElse(urgent, 0L);
  }
}
