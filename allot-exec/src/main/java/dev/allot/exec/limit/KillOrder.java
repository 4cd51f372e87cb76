package dev.allot.exec.limit;

/**
 * Whom the kernel kills when all tasks together run out of memory. It takes the largest process,
 * after adding so many thousandths of all their memory to each. The peer has 0, and comes last.
 */
public enum KillOrder {
  USUAL(250),
  /** Within one system call it can pass its ceiling, before the peer could see that. */
  UNDER_CEILING(650),
  PAST_CEILING(1000);

  private final int thousandths;

  KillOrder(int thousandths) {
    this.thousandths = thousandths;
  }

  /** As {@code oom_score_adj} takes it. */
  public String score() {
    return Integer.toString(thousandths);
  }
}
