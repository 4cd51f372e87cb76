package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The releases that a pool's peers run, and the level of formats that they have agreed on.
 *
 * @param nextLevel the level that finishing would set; null unless every member speaks it
 * @param releases oldest first
 * @param unfinished what is left to do, in sentences; null if nothing is
 */
public record Upgrade(
    int level, @Nullable Integer nextLevel, List<Group> releases, @Nullable String unfinished) {

  /**
   * The peers of one release, by name.
   *
   * @param absent stable peers that were stopped or died on it, and are not back
   */
  public record Group(
      String release,
      int lowestLevel,
      int highestLevel,
      List<String> members,
      List<String> absent) {}
}
