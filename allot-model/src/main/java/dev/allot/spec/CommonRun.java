package dev.allot.spec;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Since;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Marks a task in a list as lacking a {@link CommonPart}.
 *
 * @param part null if it is the last that the list gave
 */
@Since(7)
public record CommonRun(@Nullable CommonPart part) {
  private static final CommonRun AS_BEFORE = new CommonRun(null);

  /** Takes their common parts out of a list's tasks, in order. */
  public static final class Writer {
    private final CommonPart.Finder finder;
    private final int level;
    private @Nullable CommonPart written;
    private int writtenChars;
    private long savedChars;

    public Writer(List<TaskSpec> tasks, int level) {
      this.level = level;
      finder = CommonPart.Finder.of(tasks);
    }

    /** Gives {@code pack} the rest of the task and its mark, or else returns {@code whole}. */
    public <T> T next(TaskSpec task, T whole, BiFunction<TaskSpec, CommonRun, T> pack) {
      CommonPart part = finder.next(task, level);
      if (part == null) {
        return whole;
      }
      if (part.equals(written)) {
        savedChars += writtenChars;
        return pack.apply(part.takeFrom(task), AS_BEFORE);
      }
      written = part;
      writtenChars = part.chars();
      return pack.apply(part.takeFrom(task), new CommonRun(part));
    }

    public long savedChars() {
      return savedChars;
    }
  }

  /** Puts them back. */
  public static final class Reader {
    private @Nullable CommonPart last;

    public TaskSpec next(TaskSpec rest, CommonRun mark) {
      last = mark.part() != null ? mark.part() : last;
      return requireNonNull(last).addTo(rest);
    }
  }
}
