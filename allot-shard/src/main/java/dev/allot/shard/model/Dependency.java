package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.spec.WaitKind;
import org.jspecify.annotations.Nullable;

/**
 * A job that a task waits for. The first four components are those of its {@link JobRef}.
 *
 * @param siblings how many the job had when the task was sent; null before data format 5
 * @param wasDone whether it had done its part by then, or had none, so that it may go at any time
 */
public record Dependency(
    int lane,
    long serial,
    String job,
    long id,
    WaitKind kind,
    @Nullable Integer siblings,
    Naming naming,
    boolean wasDone) {

  /** A name can mean jobs in several lanes, and an id means one. */
  public enum Naming {
    BY_NAME,
    BY_ID,
    BY_BOTH;

    public Naming and(Naming other) {
      return this == other ? this : BY_BOTH;
    }
  }

  /** Data formats before 5 have no kind or naming. */
  public Dependency {
    kind = requireNonNullElse(kind, WaitKind.SUCCESS);
    naming = requireNonNullElse(naming, Naming.BY_NAME);
  }

  public static Dependency on(
      JobRef job, WaitKind kind, int siblings, Naming naming, boolean wasDone) {
    return new Dependency(
        job.lane(), job.serial(), job.job(), job.id(), kind, siblings, naming, wasDone);
  }

  public static Dependency onFilesOf(JobRef job) {
    return new Dependency(
        job.lane(), job.serial(), job.job(), job.id(), WaitKind.INPUT, null, Naming.BY_ID, false);
  }

  /** Whether the task's sender meant the two as one job. */
  public boolean isOneWith(Dependency other) {
    return equals(other)
        || (naming != Naming.BY_ID
            && other.naming != Naming.BY_ID
            && kind == other.kind
            && job.equals(other.job));
  }

  public JobRef ref() {
    return new JobRef(lane, serial, job, id);
  }
}
