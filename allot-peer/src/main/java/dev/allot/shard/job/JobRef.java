package dev.allot.shard.job;

import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.task.Reruns;
import java.util.Comparator;

/**
 * A job in one lane.
 *
 * @param serial the lane's, as a later lane may get its id
 */
public record JobRef(int lane, long serial, String job) {
  public static final Comparator<JobRef> ORDER =
      Comparator.comparing(JobRef::job).thenComparingInt(JobRef::lane);

  public static JobRef of(Lane lane, String job) {
    return new JobRef(lane.id(), lane.serial(), job);
  }

  public JobRef rerun() {
    return new JobRef(lane, serial, Reruns.nameAfter(job));
  }

  public String describe(LaneTree lanes) {
    Lane now = lanes.get(lane);
    return "job " + job + (now.serial() == serial ? " in lane " + now.path() : "");
  }
}
