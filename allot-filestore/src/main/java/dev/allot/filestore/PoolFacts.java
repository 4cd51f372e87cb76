package dev.allot.filestore;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.Collected;
import dev.allot.files.Parallel;
import dev.allot.lane.FileLane;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.view.HeldBackups;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the file store asks of the pool. The calls block, and throw {@link ApiException}. */
public interface PoolFacts {
  /** Null while this peer is no member. */
  @Nullable View view();

  /** Null as long as the view is. */
  default @Nullable String id() {
    View view = view();
    return view == null ? null : HexFormat.of().toHexDigits(view.pool());
  }

  /** This peer's incarnation, as tasks name it. */
  String self();

  /** True of one peer, or for a moment of two. */
  boolean sweeps();

  /** True of the few peers that may take over from that one. */
  boolean standsBy();

  /** Whether some store has had the pool's mark. */
  default boolean hasFileStore() {
    View view = view();
    return view != null && view.poolConfig().hasFileStore() != null;
  }

  /** Asks the pool to remember that, which may fail in silence. */
  void noteFileStore();

  long dateMs();

  List<Job> jobs(String lane, String job);

  Job job(long id);

  default Task task(String id) {
    throw new ApiException(ApiError.Code.NOT_FOUND, "there is no task " + id);
  }

  /** Changes with every restore of a shard. */
  default long revision() {
    View view = view();
    return view == null ? 0 : view.poolConfig().revision();
  }

  default int level() {
    View view = view();
    return view == null ? 0 : view.level();
  }

  /** Rises whenever some of the pool may have gone back in time. */
  default long era() {
    View view = view();
    return view == null ? 0 : LaneTree.eraOf(view.poolConfig().lanes().version());
  }

  TaskPage tasks(TaskQuery query, @Nullable String after);

  /**
   * The successes whose results have expired, of one job or of all the lane's. Call it after a
   * listing of results, as one may expire during that. Throws if a shard is out of reach.
   */
  void forEachExpired(FileLane lane, @Nullable Job job, Parallel.Step<Collected> action)
      throws IOException;

  /** A task can arrive before the view that has its lane. */
  default FileLane lane(long identity) throws FileSupply.Away {
    return laneIn(view(), identity);
  }

  static FileLane laneIn(@Nullable View view, long identity) throws FileSupply.Away {
    if (view != null) {
      PoolConfig poolConfig = view.poolConfig();
      for (Lane lane : poolConfig.lanes().all()) {
        if (lane.identity() == identity) {
          return FileLane.of(lane, poolConfig.lanes(), poolConfig.retentionMs());
        }
      }
    }
    throw new FileSupply.Away("this peer has not heard of the lane yet");
  }

  /** The lanes that tasks were sent to by this path. A removed one may have lost it since. */
  default List<Long> lanesSentTo(String path) throws FileSupply.Away {
    View view = view();
    if (view == null) {
      throw new FileSupply.Away("this peer has not heard of the lane yet");
    }
    return view.poolConfig().lanes().leavesWithin("").stream()
        .filter(lane -> lane.sentTo().equals(path))
        .map(Lane::identity)
        .toList();
  }

  /** As {@link #lane}, by a view that is no older than this call. */
  FileLane latestLane(long identity) throws FileSupply.Away;

  /** By a view that is no older than this call. */
  HeldBackups latestBackups() throws FileSupply.Away;

  /** Throws if a shard is out of reach. A task that finishes meanwhile may come twice. */
  default void forEachTask(TaskQuery query, Parallel.Step<Task> action) throws IOException {
    String after = null;
    do {
      TaskPage page = tasks(query, after);
      if (page.unreachableShards() != null) {
        throw new ApiException(
            ApiError.Code.UNAVAILABLE, "shards " + page.unreachableShards() + " are out of reach");
      }
      for (Task task : page.tasks()) {
        action.take(task);
      }
      after = page.next();
    } while (after != null);
  }
}
