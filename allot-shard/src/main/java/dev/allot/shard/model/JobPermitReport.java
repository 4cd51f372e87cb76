package dev.allot.shard.model;

import java.util.List;

/**
 * All the permits that a shard keeps and wants of those that another issues. It gives up any that
 * it leaves out, so a report makes up for every lost one before it.
 *
 * @param number rises within the term, so that a late report is known
 * @param era see {@link dev.allot.lane.LaneTree#eraOf}
 */
public record JobPermitReport(int shard, long term, long number, List<Part> parts, long era) {
  /**
   * The permits of one job.
   *
   * @param limit the most that its waiting tasks allow in the whole pool
   * @param keeps the most that it uses unless the answer gives it more
   * @param wants in all, with those that it keeps
   */
  public record Part(JobRef job, int limit, int keeps, int wants) {}

  public boolean follows(JobPermitReport other) {
    return term != other.term ? term > other.term : number > other.number;
  }
}
