package dev.allot.shard.job;

import static java.util.Objects.requireNonNullElse;

/** A job that a task waits for. The first four components are those of its {@link JobRef}. */
public record Dependency(int lane, long serial, String job, long id, Kind kind) {
  /** What lets the task start. The job's record judges that. */
  public enum Kind {
    SUCCESS
  }

  /** Data formats before 5 have no kind. */
  public Dependency {
    kind = requireNonNullElse(kind, Kind.SUCCESS);
  }

  public static Dependency on(JobRef job, Kind kind) {
    return new Dependency(job.lane(), job.serial(), job.job(), job.id(), kind);
  }

  public JobRef ref() {
    return new JobRef(lane, serial, job, id);
  }
}
