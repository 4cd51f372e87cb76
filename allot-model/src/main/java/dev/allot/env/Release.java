package dev.allot.env;

import static java.util.Objects.requireNonNullElse;

/**
 * A build of allot, and the levels that it speaks. A level names one set of formats, for messages
 * and for stored data. A pool uses only those of its agreed level, which every member speaks.
 */
public record Release(String name, int lowestLevel, int highestLevel) {
  /** Levels go on from the data formats 1 to 4, whose pools count as being at this one. */
  public static final int FIRST_LEVEL = 5;

  // CONTRIBUTING.md says when and how to raise these.
  private static final int LOWEST_LEVEL = 7;
  private static final int HIGHEST_LEVEL = 8;

  public static final Release OWN =
      new Release(
          requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unpackaged"),
          LOWEST_LEVEL,
          HIGHEST_LEVEL);

  /** Of a member that was stored before there were levels. */
  public static final Release BEFORE_LEVELS = new Release("0.6.0 or earlier", 0, 0);

  public boolean speaks(int level) {
    return lowestLevel <= level && level <= highestLevel;
  }

  public boolean sharesALevelWith(Release other) {
    return lowestLevel <= other.highestLevel && other.lowestLevel <= highestLevel;
  }

  /** For an operator: why a peer of this release stays out of a pool at that level. */
  public String whyNotAt(int level) {
    return "The pool is at level %d, and this peer runs %s. %s"
        .formatted(
            level,
            this,
            level > highestLevel
                ? "Start it on the release that the others run."
                : "Start it on the release that the others run, or finish their upgrade first.");
  }

  @Override
  public String toString() {
    return lowestLevel == highestLevel
        ? "allot %s, which speaks only level %d".formatted(name, highestLevel)
        : "allot %s, which speaks levels %d to %d".formatted(name, lowestLevel, highestLevel);
  }
}
