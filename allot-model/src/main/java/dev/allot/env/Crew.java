package dev.allot.env;

import dev.allot.api.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members of a task on several machines, as one of them is told. Only the first runs the task's
 * command. The others keep a cell, in which it can start further processes.
 *
 * @param rank the place of the one that is told
 */
@Since(7)
public record Crew(int rank, List<Mate> mates) {
  private static final char BEFORE_RANK = '@';

  /**
   * One member.
   *
   * @param slots those that it takes on its peer
   * @param ticket lets its bearer into that member's cell. Only it and the first are told.
   */
  @Since(7)
  public record Mate(String host, Address address, int slots, @Nullable String ticket) {}

  public Mate self() {
    return mates.get(rank);
  }

  /** What traces call a run. That of the first member bears the task's id alone. */
  public static String runName(String taskId, int rank) {
    return rank == 0 ? taskId : taskId + BEFORE_RANK + rank;
  }

  public static String taskIdIn(String runName) {
    int end = runName.indexOf(BEFORE_RANK);
    return end < 0 ? runName : runName.substring(0, end);
  }

  public static boolean namesFurtherMember(String runName) {
    return runName.indexOf(BEFORE_RANK) >= 0;
  }
}
