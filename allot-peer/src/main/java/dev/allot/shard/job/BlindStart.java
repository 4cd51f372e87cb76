package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Notes that a job began while some shards of its lane could not be asked about its name. They may
 * hold the counts of an earlier use of it, which would have been deleted then. Only such a job is
 * told from its forerunner by dates.
 *
 * @param expiredUntilMs what had ended by then was past the retention
 */
public record BlindStart(long atMs, long expiredUntilMs) {
  static @Nullable BlindStart later(@Nullable BlindStart one, @Nullable BlindStart other) {
    return one == null || (other != null && other.atMs > one.atMs) ? other : one;
  }

  /**
   * Of the shards' parts of a job in one lane, those that belong to an earlier use of its name. If
   * any spans lanes, that holds only if the job has not {@link #livedOn} in another.
   */
  public static <T> List<T> leftovers(List<T> parts, Function<T, JobProgress> progressOf) {
    BlindStart start = latestOf(parts.stream().map(progressOf).toList());
    if (start == null) {
      return List.of();
    }
    List<T> older = parts.stream().filter(part -> start.follows(progressOf.apply(part))).toList();
    return older.stream().map(progressOf).allMatch(start::foundExpired) ? older : List.of();
  }

  /** Whether another lane's parts of the name kept it in use until these began blindly. */
  public static boolean livedOn(List<JobProgress> parts, List<JobProgress> otherLane) {
    BlindStart start = requireNonNull(latestOf(parts));
    return otherLane.stream().anyMatch(JobProgress::spansLanes)
        && !otherLane.stream().filter(start::follows).allMatch(start::foundExpired);
  }

  private static @Nullable BlindStart latestOf(List<JobProgress> parts) {
    return parts.stream()
        .map(part -> part.notes().blindStart())
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(BlindStart::atMs))
        .orElse(null);
  }

  private boolean follows(JobProgress part) {
    BlindStart own = part.notes().blindStart();
    return part.tasks() > 0
        && part.times().acceptedAtMs() < atMs
        && (own == null || own.atMs <= expiredUntilMs);
  }

  private boolean foundExpired(JobProgress part) {
    return part.remains() != Remains.CURRENT && part.times().finishedAtMs() <= expiredUntilMs;
  }
}
