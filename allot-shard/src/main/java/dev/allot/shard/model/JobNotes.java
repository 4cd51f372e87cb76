package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What data formats 3 and 4 kept of a job beside its counts. It is only read, and its components
 * never change.
 *
 * @param size the most tasks that a sender had said it has in this lane
 * @param lanes the most lanes that a sender had said it spans
 * @param awaitedAtAgeMs its shard's age when a waiting task last asked for it, or 0
 * @param doubtful how many of its tasks may be resends of expired ones
 * @param closed how many tasks it had when it was last cancelled
 * @param unsuccessfulIds the sum of the hashed ids of its tasks that did not succeed
 * @param repeatedIds the same of the tasks that its own repeat, if it is a rerun
 * @param summed how many ids are in {@code unsuccessfulIds}
 * @param groupDepth how deep in the tree the group is that holds all the lanes that it spans
 * @param expected tasks that it lacked, unless they had arrived since
 */
public record JobNotes(
    long size,
    int lanes,
    long awaitedAtAgeMs,
    long doubtful,
    long closed,
    long unsuccessfulIds,
    long repeatedIds,
    long summed,
    int groupDepth,
    @Nullable BlindStart blindStart,
    List<Expected> expected) {

  public static final JobNotes NONE = new JobNotes(0, 0, 0, 0, 0, 0, 0, 0, 0, null, List.of());

  /** The job began while some shards could not be asked about an earlier use of its name. */
  public record BlindStart(long atMs, long expiredUntilMs) {}

  /**
   * With neither a key nor twins, its digest is the number of a list of further ones.
   *
   * @param twins 0 if its digest is not known
   */
  public record Expected(@Nullable String key, long digest, int twins) {
    public boolean standsForList() {
      return key == null && twins == 0;
    }
  }

  public JobNotes {
    expected = requireNonNullElse(expected, List.of());
  }

  public static @Nullable JobNotes merge(@Nullable JobNotes one, @Nullable JobNotes other) {
    return one == null ? other : other == null ? one : one.plus(other);
  }

  public JobNotes plus(JobNotes other) {
    return new JobNotes(
        Math.max(size, other.size),
        Math.max(lanes, other.lanes),
        Math.max(awaitedAtAgeMs, other.awaitedAtAgeMs),
        doubtful + other.doubtful,
        closed + other.closed,
        unsuccessfulIds + other.unsuccessfulIds,
        repeatedIds + other.repeatedIds,
        summed + other.summed,
        lanes > 1 && (other.lanes <= 1 || groupDepth < other.groupDepth)
            ? groupDepth
            : other.groupDepth,
        blindStart != null ? blindStart : other.blindStart,
        Stream.concat(expected.stream(), other.expected.stream()).distinct().toList());
  }

  public JobNotes notAwaited() {
    return new JobNotes(
        size,
        lanes,
        0,
        doubtful,
        closed,
        unsuccessfulIds,
        repeatedIds,
        summed,
        groupDepth,
        blindStart,
        expected);
  }

  /** The path of the group that holds all the job's lanes, given that of one. */
  public String groupAround(String lane) {
    return Splitter.on('/').splitToStream(lane).limit(groupDepth).collect(Collectors.joining("/"));
  }
}
