package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import dev.allot.api.Built;
import dev.allot.api.Since;
import dev.allot.spec.TaskSpec;
import dev.allot.task.Reruns;
import dev.allot.task.Shape;
import java.util.List;
import java.util.stream.Stream;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What the tasks of one queue have in common. Tasks that need different peers are in different
 * queues, so those that cannot start block none that can.
 *
 * @param job empty for tasks of no job
 * @param after the jobs that its tasks wait for
 * @param maxRunning their job's limit, or 0 if they have none
 * @param mended only in data format 4: the jobs for which reruns in {@code after} stood
 * @param lanesAwaited only in data format 4
 * @param jobId see {@link JobRef#id}
 * @param heldIn if its tasks were sent held, the version that their job's control had then
 * @param beginAtMs 0 if they may start at any time
 * @param inputs the jobs whose files they take
 * @param importedJobId see {@link NewTask#importedJobId}
 * @param met see {@link NewTask#met}
 */
@Value.Builder
@Built
public record QueueKey(
    int lane,
    String job,
    int priority,
    Shape shape,
    List<Dependency> after,
    int maxRunning,
    List<Dependency> mended,
    List<Integer> lanesAwaited,
    long jobId,
    @Nullable Long heldIn,
    long beginAtMs,
    @Since(6) @Nullable List<JobRef> inputs,
    @Since(6) @Nullable Long importedJobId,
    @Since(6) @Nullable List<Dependency> met) {
  private static final int BYTES_PER_QUEUE = 800;
  private static final int BYTES_PER_AWAITED_JOB = 100;
  private static final int BYTES_PER_LABEL = 50;

  /** Data formats 1 and 2 have no waits, and 3 has only their jobs. */
  public QueueKey {
    after = requireNonNullElse(after, List.of());
    mended = requireNonNullElse(mended, List.of());
    lanesAwaited = requireNonNullElse(lanesAwaited, List.of());
  }

  /** Every job whose end its tasks wait for. */
  public List<Dependency> dependencies() {
    return mended.isEmpty()
        ? after
        : Stream.concat(after.stream(), mended.stream()).distinct().toList();
  }

  /** A gate that is checked again also waits for those that had been met from the start. */
  public List<Dependency> dependenciesAt(Gate gate) {
    return met == null || gate.metBeforeEra() == null
        ? dependencies()
        : Stream.concat(dependencies().stream(), met.stream()).toList();
  }

  /** Data format 4 keeps its jobs' numbers of lanes apart. A rerun stands for one lane alone. */
  public Dependency withSiblingsOf(Dependency on) {
    int place = lanesAwaited.isEmpty() ? -1 : dependencies().indexOf(on);
    boolean standsIn =
        mended.stream()
            .anyMatch(
                job -> job.lane() == on.lane() && Reruns.nameAfter(job.job()).equals(on.job()));
    if (place < 0 || place >= lanesAwaited.size() || standsIn) {
      return on;
    }
    int siblings = Math.max(0, lanesAwaited.get(place) - 1);
    return Dependency.on(on.ref(), on.kind(), siblings, on.naming(), on.wasDone());
  }

  /** As the control has changed it. */
  public QueueKey under(JobControl control) {
    return copy().priority(control.priorityOf(this)).maxRunning(control.maxRunningOf(this)).build();
  }

  public JobRef jobIn(long laneSerial) {
    return new JobRef(lane, laneSerial, job, jobId);
  }

  /** About what an open queue with this key takes in memory. */
  public int heapBytes() {
    int bytes = BYTES_PER_QUEUE + 2 * job.length();
    for (String label : shape.labels()) {
      bytes += BYTES_PER_LABEL + 2 * label.length();
    }
    if (shape.hosts() != null) {
      bytes += 4 * shape.hosts().describe().length();
    }
    for (Dependency awaited : Iterables.concat(after, requireNonNullElse(met, List.of()))) {
      bytes += BYTES_PER_AWAITED_JOB + 2 * awaited.job().length();
    }
    return bytes;
  }

  public static QueueKey of(NewTask task) {
    TaskSpec spec = task.spec();
    return new QueueKey(
        task.lane(),
        requireNonNullElse(spec.job().name(), ""),
        spec.policy().priorityOrDefault(),
        Shape.of(spec),
        task.after(),
        requireNonNullElse(spec.job().maxRunning(), 0),
        List.of(),
        List.of(),
        task.jobId(),
        spec.job().sentHeld()
            ? Long.valueOf(requireNonNullElse(task.control(), JobControl.NONE).version())
            : null,
        requireNonNullElse(spec.job().beginAtMs(), 0L),
        task.inputs(),
        task.importedJobId(),
        task.met());
  }

  private QueueKeyBuilder copy() {
    return new QueueKeyBuilder().from(this);
  }
}
