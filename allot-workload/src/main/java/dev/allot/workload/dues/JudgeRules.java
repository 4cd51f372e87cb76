package dev.allot.workload.dues;

import java.util.Locale;

/**
 * Which rules judge shares. Both are kept while two schedulers are compared. To drop the old ones,
 * delete this type and keep the {@link #MENDED} side of each test of it.
 */
public enum JudgeRules {
  /** Those of 0.6.0. */
  OLD,
  /** See journal/mending-the-judge.md. */
  MENDED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
