package dev.allot.shard.job;

import static java.util.Objects.requireNonNullElse;

import dev.allot.spec.WaitKind;
import org.jspecify.annotations.Nullable;

/**
 * A job that a task waits for. The first four components are those of its {@link JobRef}.
 *
 * @param siblings how many the job had when the task was sent; null before data format 5
 */
public record Dependency(
    int lane, long serial, String job, long id, WaitKind kind, @Nullable Integer siblings) {

  /** Data formats before 5 have no kind. */
  public Dependency {
    kind = requireNonNullElse(kind, WaitKind.SUCCESS);
  }

  public static Dependency on(JobRef job, WaitKind kind, int siblings) {
    return new Dependency(job.lane(), job.serial(), job.job(), job.id(), kind, siblings);
  }

  public JobRef ref() {
    return new JobRef(lane, serial, job, id);
  }
}
