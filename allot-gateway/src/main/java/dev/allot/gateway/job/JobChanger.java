package dev.allot.gateway.job;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.gateway.call.Gather;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.view.AuditStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds, releases and reorders jobs. A change is made at the job's home, which posts it to the
 * shards. It is answered only once each of them has committed it too, so no owner, present or
 * later, grants a task without it.
 */
public final class JobChanger {

  private static final int MOST_TRIES = 10;

  private final RpcClient rpc;
  private final JobCalls jobs;

  public JobChanger(RpcClient rpc, JobCalls jobs) {
    this.rpc = rpc;
    this.jobs = jobs;
  }

  /** The caller must have seen the latest view. */
  public void revision(String lane, String job, Reply<Long> reply) {
    JobRef name = jobs.nameOf(lane, job);
    Consumer<Map<JobRef, JobRecord>> onFound =
        found -> {
          JobRecord record = found.get(name);
          if (record == null) {
            reply.fail(notFound(lane, job));
          } else {
            reply.ok(record.control().version());
          }
        };
    jobs.homes.find(jobs.lanes(), List.of(name), Reply.of(onFound, reply::fail));
  }

  /** The caller must have seen the latest view. */
  public void change(
      JobChange change,
      @Nullable Long revision,
      Recheck recheck,
      AuditStamp stamp,
      Reply<List<Job>> reply) {
    if (change.held() == null && change.priority() == null) {
      throw ApiException.invalid("held: give this, or priority, or both");
    }
    JobRef name = jobs.nameOf(change.lane(), change.job());
    Guard guard = new Guard(name, revision, recheck);
    new Call(change, guard, stamp, name, () -> jobs.countOne(name, reply), reply::fail).read();
  }

  private static ApiError notFound(String lane, String job) {
    return new ApiError(
        ApiError.Code.NOT_FOUND, "job: there is no job '%s' in lane %s".formatted(job, lane));
  }

  /**
   * Keeps a call that a stalled peer comes to late from undoing a later one. A job's reruns share
   * its home, so they are read together with it, and its revision guards them too.
   */
  private static final class Guard {
    private final JobRef job;
    private final Recheck recheck;
    private @Nullable Long revision;

    Guard(JobRef job, @Nullable Long revision, Recheck recheck) {
      this.job = job;
      this.revision = revision;
      this.recheck = recheck;
    }

    boolean allows(Map<JobRef, JobRecord> found, Consumer<ApiError> otherwise) {
      JobRecord record = found.get(job);
      if (revision != null && record != null && record.control().version() != revision) {
        otherwise.accept(
            new ApiError(
                ApiError.Code.OVERTAKEN,
                "revision: another change has taken the job to " + record.control().version()));
        return false;
      }
      return recheck.passes(otherwise);
    }

    void changed(JobRef name, JobControl control) {
      if (revision != null && name.equals(job)) {
        revision = control.version();
      }
    }
  }

  private final class Call {
    private final JobChange change;
    private final Guard guard;
    private final AuditStamp stamp;
    private final JobRef name;
    private final Runnable then;
    private final Consumer<ApiError> onError;
    private int tries;

    /** The highest version that a shard has shown. A home that was restored may be behind it. */
    private long floor;

    Call(
        JobChange change,
        Guard guard,
        AuditStamp stamp,
        JobRef name,
        Runnable then,
        Consumer<ApiError> onError) {
      this.change = change;
      this.guard = guard;
      this.stamp = stamp;
      this.name = name;
      this.then = then;
      this.onError = onError;
    }

    void read() {
      if (++tries > MOST_TRIES) {
        onError.accept(
            new ApiError(ApiError.Code.UNAVAILABLE, "others are changing the job; try again"));
        return;
      }
      Consumer<Map<JobRef, JobRecord>> onFound =
          found -> {
            if (guard.allows(found, onError)) {
              set(found.get(name));
            }
          };
      List<JobRef> names = Stream.of(guard.job, name).distinct().toList();
      jobs.homes.find(jobs.lanes(), names, Reply.of(onFound, onError));
    }

    private void set(@Nullable JobRecord record) {
      if (record == null || !name.livesIn(jobs.lanes())) {
        onError.accept(notFound(change.lane(), name.job()));
        return;
      }
      JobControl next = record.control().with(change, floor);
      rpc.call(
          name.homeIn(jobs.lanes()),
          new Request.SetControl(
              jobs.lanes().version(), record.ref, record.control().version(), next, change, stamp),
          0,
          Response.Controlled.class,
          answer -> {
            if (next.equals(answer.control())) {
              guard.changed(name, next);
              spread(record, next, answer);
            } else {
              read();
            }
          },
          failure -> onError.accept(failure.toError()));
    }

    private void spread(JobRecord record, JobControl control, Response.Controlled atHome) {
      Request request = new Request.ApplyControl(atHome.laneVersion(), record.ref, control);
      List<JobControl> others = new ArrayList<>();
      Consumer<Response.Controlled> onAnswer =
          answer -> {
            if (answer.control() != null && !control.equals(answer.control())) {
              others.add(answer.control());
            }
          };
      new Gather<>(rpc, Response.Controlled.class, onAnswer)
          .atOnce(
              atHome.shards().stream().map(shard -> new Gather.Question(shard, request)).toList(),
              0,
              away -> {
                if (!others.isEmpty()) {
                  others.forEach(other -> floor = Math.max(floor, other.version()));
                  read();
                } else if (!away.isEmpty()) {
                  onError.accept(
                      new ApiError(
                          ApiError.Code.UNAVAILABLE,
                          "the change stands, but may not be in force everywhere yet: "
                              + Outage.ofShards(away)));
                } else {
                  goOnToRerun(record);
                }
              });
    }

    private void goOnToRerun(JobRecord record) {
      JobRef rerun = record.rerun();
      if (rerun == null || record.state() == Job.State.SUCCEEDED) {
        then.run();
        return;
      }
      // A rerun that has failed passes its hold on to the next, unless it has expired.
      Consumer<ApiError> unlessExpired =
          error -> {
            if (error.code() == ApiError.Code.NOT_FOUND && record.state().ended()) {
              then.run();
            } else {
              onError.accept(error);
            }
          };
      new Call(change, guard, stamp.plus(2), rerun.name(), then, unlessExpired).read();
    }
  }
}
