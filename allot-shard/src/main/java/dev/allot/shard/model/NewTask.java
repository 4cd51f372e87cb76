package dev.allot.shard.model;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.Built;
import dev.allot.api.Since;
import dev.allot.lane.LaneTree;
import dev.allot.spec.CommonRun;
import dev.allot.spec.TaskDigest;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskRules;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A valid task, with a key, on its way to its shard.
 *
 * @param origin is the same in every retry of one submission
 * @param jobId see {@link JobRef#id}
 * @param tasksKnown how many tasks of its job the record has counted on this shard
 * @param waitsAreOver whether each job in {@code after} had its verdict ready when the task was
 *     sent
 * @param refusalIfNew why it is not taken, unless its shard has it already
 * @param control its job's, for a shard that the lane has gained since that was set
 * @param inputs the jobs whose files it takes
 * @param importedJobId the id that users know its job by, if {@code jobId} is not that
 * @param met the waits that were over when it was sent, and count only after a restore
 * @param openDigest its digest before its secrets were sealed, which no new key changes
 * @param lacked true if its job's later items may be waiting for it
 * @param common set only in a list that is packed
 * @param mostWaiting how many of its lane's tasks its shard may have with it, as others have room
 */
@Value.Builder
@Built
public record NewTask(
    int lane,
    long origin,
    TaskSpec spec,
    long jobId,
    long tasksKnown,
    List<Dependency> after,
    boolean waitsAreOver,
    @Nullable ApiError refusalIfNew,
    @Nullable JobControl control,
    @Since(6) @Nullable List<JobRef> inputs,
    @Since(6) @Nullable Long importedJobId,
    @Since(6) @Nullable List<Dependency> met,
    @Since(6) @Nullable Long openDigest,
    @Since(7) @Nullable Boolean lacked,
    @Since(7) @Nullable CommonRun common,
    @Since(8) @Nullable Long mostWaiting) {
  private static final int CHARS_PER_UNIT = 1_024;
  private static final int WAITS_PER_UNIT = 32;

  public static int costOfWaits(int waits) {
    return waits / WAITS_PER_UNIT;
  }

  /** The work of storing a task, in units of a small one's. */
  public static int cost(TaskSpec task) {
    return 1 + TaskRules.size(task) / CHARS_PER_UNIT;
  }

  public static int cost(List<NewTask> tasks) {
    return tasks.stream()
        .mapToInt(
            task ->
                cost(task.spec())
                    + task.costOfCommonPart()
                    + costOfWaits(
                        task.after().size() + (task.met() == null ? 0 : task.met().size())))
        .sum();
  }

  private int costOfCommonPart() {
    return common == null || common.part() == null ? 0 : common.part().chars() / CHARS_PER_UNIT;
  }

  public long digest() {
    return openDigest != null ? openDigest : TaskDigest.of(spec);
  }

  public NewTask sealedBy(UnaryOperator<Map<String, String>> seal) {
    TaskSpec sealed = spec.withVariables(seal);
    return Objects.equals(sealed.process().env(), spec.process().env())
        ? this
        : sealedAs(sealed, digest());
  }

  public NewTask sealedAs(TaskSpec sealed, long digest) {
    return copy().spec(sealed).openDigest(digest).build();
  }

  public NewTask withMostWaiting(@Nullable Long most) {
    return most == null ? this : copy().mostWaiting(most).build();
  }

  /** The same tasks, with each common part only once. */
  public static List<NewTask> pack(List<NewTask> tasks, int level) {
    var writer = new CommonRun.Writer(Lists.transform(tasks, NewTask::spec), level);
    return tasks.stream().map(task -> writer.next(task.spec, task, task::withCommon)).toList();
  }

  public static List<NewTask> unpack(List<NewTask> tasks) {
    var reader = new CommonRun.Reader();
    return tasks.stream()
        .map(
            task ->
                task.common == null
                    ? task
                    : task.withCommon(reader.next(task.spec, task.common), null))
        .toList();
  }

  private NewTask withCommon(TaskSpec other, @Nullable CommonRun mark) {
    return copy().spec(other).common(mark).build();
  }

  /** Null unless it is of a job that has a record. */
  public @Nullable JobRef jobIn(LaneTree lanes) {
    String name = spec.job().name();
    return name == null || jobId == JobRef.UNRECORDED
        ? null
        : JobRef.named(lanes.get(lane), name).withId(jobId);
  }

  private NewTaskBuilder copy() {
    return new NewTaskBuilder().from(this);
  }
}
