package dev.allot.dispatch;

import java.util.List;

/**
 * The outline of what an owner lacks. Others should hear at once when it changes sharply.
 *
 * @param any whether anything waits for a slot
 * @param urgent whether it is short of spares, or a prompt task waits
 * @param promptSlots slots for the tasks of lanes under their share
 * @param owedSlots slots for holders that are a whole deposit behind
 */
record Need(boolean any, boolean urgent, long promptSlots, long owedSlots) {
  static final Need NONE = new Need(false, false, 0, 0);

  private static final int SHARP_FACTOR = 3;
  private static final int SHARP_SLOTS = 4;
  private static final int FEWEST_HEARERS = 6;
  private static final int HEARERS_PER_OWED_SLOT = 4;

  static Need of(List<Contender> waiting, int sparesShort) {
    boolean any = sparesShort > 0;
    long promptSlots = 0;
    long owedSlots = 0;
    for (Contender contender : waiting) {
      if (contender.waitingSlots > 0) {
        any = true;
        switch (contender.standing.urgency()) {
          case PROMPT -> promptSlots += contender.wanted();
          case OWED -> owedSlots += contender.wanted();
          case SPARE, ELIGIBLE, BORROW -> {}
        }
      }
    }
    return new Need(any, sparesShort > 0 || promptSlots > 0, promptSlots, owedSlots);
  }

  boolean farFrom(Need other) {
    return any != other.any
        || urgent != other.urgent
        || (promptSlots > 0 && other.promptSlots == 0)
        || Math.max(owedSlots, other.owedSlots)
            >= SHARP_FACTOR * Math.min(owedSlots, other.owedSlots) + SHARP_SLOTS;
  }

  /**
   * How many owners should hear of it. Each may answer with all that is asked, so a few are enough
   * for a small need. A prompt task wants the first slot to come free anywhere.
   */
  long hearers() {
    return promptSlots > 0 ? Long.MAX_VALUE : FEWEST_HEARERS + HEARERS_PER_OWED_SLOT * owedSlots;
  }
}
