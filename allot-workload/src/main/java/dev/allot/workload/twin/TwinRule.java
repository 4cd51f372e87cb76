package dev.allot.workload.twin;

import java.util.Locale;

/** What the twin can be run without, to measure a rule's worth or to plant a bug for the judge. */
public enum TwinRule {
  /** A lane that is behind goes first. Without it, only what lanes hold now counts. */
  LAG,
  /** What cannot be slowed is owed only within the due. */
  QUOTA,
  /** A task takes the fullest peer that has room. */
  PACK,
  /** Long tasks stay off a scarce peer while a lane that needs it is further behind. */
  SPARE,
  /** A wide lane keeps its room from one task to the next. */
  KEEP,
  /** Peers and permits are held for a task that cannot start yet. */
  RESERVE,
  /** Brief tasks may use a reserved peer. */
  BACKFILL,
  /** A task may start on a full peer by slowing borrowers. */
  SLOW,
  /** It slows only lanes that stay better off than its own. */
  NO_HARM,
  /** Eviction wastes little of a victim's due. */
  BUDGET;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
