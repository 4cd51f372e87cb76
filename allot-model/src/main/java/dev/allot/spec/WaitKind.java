package dev.allot.spec;

import com.google.common.collect.ImmutableList;

/** What a task waits for of another job. */
public enum WaitKind {
  SUCCESS("after"),
  END("after_any"),
  FAILURE("after_failure"),
  EACH("after_each");

  public static final ImmutableList<WaitKind> ALL = ImmutableList.copyOf(values());

  /** The field of a request that asks for it. */
  public final String field;

  WaitKind(String field) {
    this.field = field;
  }
}
