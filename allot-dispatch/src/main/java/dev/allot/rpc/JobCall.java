package dev.allot.rpc;

import dev.allot.shard.Shard;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.record.Registry;
import dev.allot.shard.store.LaneTurns;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/** A call about jobs, on its way through its lane's {@link LaneTurns}. */
final class JobCall {
  /** As long as new tasks wait at the {@link Intake}. */
  private static final long LONGEST_WAIT_TO_OPEN_MS = 1_000;

  private static final int FEW_JOBS = 16;

  /** Somebody waits for the start of so few, in a lane that has no more than that waiting. */
  private static final int FEW_TASKS = 16;

  private final Shard shard;
  private final Request request;
  private final List<JobRef> jobs;
  private final Consumer<Response> reply;
  private final BooleanSupplier mayServe;
  private final Runnable serve;
  private final long cameAtMs;

  /** {@code mayServe} answers the call itself if it says no. */
  JobCall(
      Shard shard,
      Request request,
      List<JobRef> jobs,
      Consumer<Response> reply,
      BooleanSupplier mayServe,
      Runnable serve) {
    this.shard = shard;
    this.request = request;
    this.jobs = jobs;
    this.reply = reply;
    this.mayServe = mayServe;
    this.serve = serve;
    cameAtMs = shard.scope().nowMs();
  }

  /** Takes the number of tasks that each lane has waiting in the pool. */
  void join(IntToLongFunction waitingTasks) {
    if (isForFewTasks()
        && waitingTasks.applyAsLong(lane()) <= FEW_TASKS
        && shard.turns().tryNow(lane(), what(), this::prepare)) {
      return;
    }
    if (endsWork()) {
      shard.turns().takeFirst(lane(), what(), this::prepare);
    } else {
      shard.turns().take(lane(), what(), this::begin);
    }
  }

  private boolean isForFewTasks() {
    return jobs.size() == 1
        && switch (request) {
          case Request.OpenJobs open ->
              few(open.jobs().getFirst().tasks(), open.jobs().getFirst().awaited());
          case Request.SettleJobs settle ->
              few(settle.jobs().getFirst().accepted(), settle.jobs().getFirst().duplicates());
          default -> false;
        };
  }

  private static boolean few(List<?> some, List<?> others) {
    return some.size() + others.size() <= FEW_TASKS;
  }

  /** A cancel or a close begins by reading its job and that job's first reruns. */
  private boolean endsWork() {
    return request instanceof Request.SettleJobs
        || (request instanceof Request.FindJobs && jobs.size() <= FEW_JOBS)
        || request instanceof Request.CloseJob
        || request instanceof Request.CancelJob
        || request instanceof Request.SetControl
        || request instanceof Request.ApplyControl;
  }

  /** A call that mixes lanes is one client's, and counts toward the first. */
  private int lane() {
    return request instanceof Request.Deliver mail
        ? shard.jobs().laneOf(mail.letters().getFirst())
        : jobs.getFirst().lane();
  }

  private String what() {
    return request instanceof Request.Deliver ? "letters between jobs" : "requests about jobs";
  }

  /** The caller of one that has waited too long has sent it again, or given up. */
  private void begin() {
    long waitedMs = shard.scope().nowMs() - cameAtMs;
    if (request instanceof Request.OpenJobs && waitedMs > LONGEST_WAIT_TO_OPEN_MS) {
      reply.accept(new Response.Overloaded());
    } else if (waitedMs <= RpcClient.ATTEMPT_MS) {
      prepare();
    }
  }

  private void prepare() {
    shard.coldReads().before(() -> shard.jobs().readRowsOf(jobs), this::serveIfPrepared);
  }

  private void serveIfPrepared() {
    if (!mayServe.getAsBoolean()) {
      return;
    }
    if (request instanceof Request.Deliver mail) {
      deliver(mail, 0);
    } else if (!prepareGaps()) {
      shard.turns().goOn(lane(), what(), this::prepare);
    } else {
      serve.run();
    }
  }

  private boolean prepareGaps() {
    Registry registry = shard.jobs().home.registry;
    return switch (request) {
      case Request.OpenJobs _ -> jobs.stream().allMatch(registry::prepare);
      case Request.SettleJobs settle ->
          jobs.stream().allMatch(registry::prepare)
              && settle.jobs().stream().allMatch(job -> registry.prepare(settle.request(), job));
      default -> true;
    };
  }

  /** A letter may come twice, so a call that is cut short can be repeated from its start. */
  private void deliver(Request.Deliver mail, int from) {
    Letter letter = mail.letters().get(from);
    if (!shard.writable() || !shard.jobs().canTake(letter)) {
      reply.accept(new Response.NotServed("shard " + shard.id() + " cannot take letters now"));
      return;
    }
    int next = shard.jobs().receiveOrPrepare(mail.from(), letter) ? from + 1 : from;
    if (next < mail.letters().size()) {
      shard
          .turns()
          .goOn(shard.jobs().laneOf(mail.letters().get(next)), what(), () -> deliver(mail, next));
    } else {
      shard.jobs().afterCommit(() -> reply.accept(new Response.Noted()));
    }
  }
}
