package dev.allot.api;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which jobs to list. Null, and an empty set, leave a filter out.
 *
 * @param lane this lane and those under it
 * @param limit the most jobs on a page
 */
public record JobQuery(@Nullable String lane, Set<Job.State> states, int limit) {
  public static final int MAX_LIMIT = 1_000;
  public static final JobQuery ALL = new JobQuery(null, Set.of(), MAX_LIMIT);

  public JobQuery inLane(@Nullable String path) {
    return new JobQuery(path, states, limit);
  }

  public JobQuery inStates(Set<Job.State> wanted) {
    return new JobQuery(lane, wanted, limit);
  }

  public JobQuery withLimit(int most) {
    return new JobQuery(lane, states, most);
  }

  public boolean wants(Job.State state) {
    return states.isEmpty() || states.contains(state);
  }
}
