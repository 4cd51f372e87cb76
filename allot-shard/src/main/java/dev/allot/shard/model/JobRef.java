package dev.allot.shard.model;

import dev.allot.api.KeyPlaces;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.task.Reruns;
import java.util.Comparator;
import java.util.List;

/**
 * A job in one lane.
 *
 * @param serial the lane's, as a later lane may get its id
 * @param id tells the job from others that have had its name. It is the job's id, or {@link
 *     #UNNUMBERED}.
 */
public record JobRef(int lane, long serial, String job, long id) {
  /** Stands for a job from before data format 5, whose rows bear no id, and in a search by name. */
  public static final long UNNUMBERED = 0;

  /** Stands for a job that could not be given a record. */
  public static final long UNRECORDED = -1;

  public static final Comparator<JobRef> ORDER =
      Comparator.comparing(JobRef::job).thenComparingInt(JobRef::lane);

  public static JobRef named(Lane lane, String job) {
    return new JobRef(lane.id(), lane.serial(), job, UNNUMBERED);
  }

  public JobRef withId(long newId) {
    return new JobRef(lane, serial, job, newId);
  }

  /** As in a search by name. */
  public JobRef name() {
    return withId(UNNUMBERED);
  }

  /** The default name of its rerun. */
  public JobRef nameOfRerun() {
    return new JobRef(lane, serial, Reruns.nameAfter(job), UNNUMBERED);
  }

  /** Whether its lane is in this tree. */
  public boolean livesIn(LaneTree lanes) {
    return lane < lanes.size() && lanes.get(lane).serial() == serial && lanes.get(lane).leaf();
  }

  /**
   * The shard that has its record. It is one of the lane's first, so it stays when the lane
   * spreads. A job shares it with its reruns, so one batch can change both.
   */
  public int homeIn(LaneTree lanes) {
    return homeIn(lanes.get(lane));
  }

  public int homeIn(Lane own) {
    List<Integer> shards = own.firstShards();
    return shards.get(KeyPlaces.of(Reruns.firstOf(job), shards.size()));
  }

  /** For those who can read that lane. They may not be allowed to know of any other. */
  public String describeTo(int readersLane, LaneTree lanes) {
    if (lane != readersLane) {
      return "job " + job + (id > 0 ? " (id " + id + ")" : "") + " in another lane";
    }
    return "job " + job + (livesIn(lanes) ? " in lane " + lanes.get(lane).path() : "");
  }
}
