package dev.allot.spec;

import com.google.common.collect.ImmutableList;
import dev.allot.api.Since;

/** What a task waits for of another job. */
public enum WaitKind {
  SUCCESS("after"),
  END("after_any"),
  FAILURE("after_failure"),
  EACH("after_each"),
  /** No wait: the task takes the job's files, so the job's record must outlast it. */
  @Since(6)
  INPUT("input_from"),
  /**
   * Its job must be the first in the line of singletons that has this name. To leave that, an ended
   * queue waits in this way for its own job to be whole.
   */
  @Since(8)
  TURN("singleton");

  public static final ImmutableList<WaitKind> ALL = ImmutableList.of(SUCCESS, END, FAILURE, EACH);

  /** The field of a request that asks for it. */
  public final String field;

  WaitKind(String field) {
    this.field = field;
  }
}
