package dev.allot.shard.job;

import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.RowKeys;
import dev.allot.shard.store.ShardBatch;
import java.util.List;

/**
 * Applies holds and priorities to a shard's queues. It keeps a row for each job that was changed,
 * even with no task here, as a request that began before the change may still bring some.
 */
public final class Controls {

  private final ShardState state;
  private final ShardBatch batch;
  private final Parking parking;
  private final JobMail mail;

  public Controls(ShardState state, ShardBatch batch, Parking parking, JobMail mail) {
    this.state = state;
    this.batch = batch;
    this.parking = parking;
    this.mail = mail;
  }

  /** Answers with the one that is in force, which may be a later one. */
  public JobControl apply(JobRef job, JobControl control) {
    JobControl known = JobRows.control(batch, job);
    if (control.version() <= known.version() || !job.livesIn(state.lanes)) {
      return known;
    }
    batch.put(RowKeys.control(job), control);
    LanePart lanePart = state.laneParts.get(job.lane());
    if (lanePart != null) {
      for (TaskQueue queue : List.copyOf(lanePart.waiting().ofJob(job.job()))) {
        if (queue.job().equals(job)) {
          state.control(queue, control);
        }
      }
      receive(new Letter.Unpark(job, 0));
    }
    return control;
  }

  /** A parked queue takes its job's control as it is loaded, so it cannot start without it. */
  public void receive(Letter.Unpark unpark) {
    Long next = parking.loadPage(unpark.job(), unpark.fromQueue());
    if (next != null) {
      mail.post(state.shard, new Letter.Unpark(unpark.job(), next));
    }
  }

  /** Call it for a new queue. */
  public void opened(TaskQueue queue) {
    JobControl control = JobRows.control(batch, queue.job());
    if (control.version() > 0) {
      state.control(queue, control);
    }
  }

  public void forget(JobRef job) {
    if (JobRows.control(batch, job).version() > 0) {
      batch.delete(RowKeys.control(job));
    }
  }
}
