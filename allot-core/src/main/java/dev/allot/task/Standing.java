package dev.allot.task;

/**
 * A claim's place in the fair order, which is EEVDF's: the earliest virtual deadline comes first.
 * Those that can pay are those whose deadlines have been reached.
 *
 * @param deadlineMs when, at its lane's rate, the lane will have earned this claim's deposit;
 *     negative if it already has
 */
public record Standing(Grade grade, float deadlineMs) implements Comparable<Standing> {
  /** From best to worst. The first three can pay, and the rest run on a loan. */
  public enum Grade {
    /** Its lane asks for no more than its sure share. It takes a slot from any other. */
    SURE,
    /** Its lane should not wait for tasks to end. It takes a slot from any worse grade. */
    OWED,
    /** It takes a slot that comes free. */
    PAID,
    /** It takes a slot that no paying lane wants, and keeps it. */
    BORROWED,
    /** Its lane is well over its share, so its slot is on offer to those that can pay. */
    CALLED,
    /** As called, but it leaves even an idle slot, as the peers' CPU is the limit. */
    STOPPED;

    public boolean before(Grade other) {
      return compareTo(other) < 0;
    }

    public boolean takesBack() {
      return before(PAID);
    }

    public boolean pays() {
      return before(BORROWED);
    }
  }

  @Override
  public int compareTo(Standing other) {
    return Float.compare(deadlineMs, other.deadlineMs);
  }
}
