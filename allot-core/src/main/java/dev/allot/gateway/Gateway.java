package dev.allot.gateway;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.api.Token;
import dev.allot.api.Usage;
import dev.allot.api.Waits;
import dev.allot.calls.Caller;
import dev.allot.env.Context;
import dev.allot.membership.Membership;
import dev.allot.routing.Router;
import dev.allot.view.Charter;
import dev.allot.view.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one admitted incarnation. A method may throw an {@link ApiException} in place of
 * failing its reply.
 */
public final class Gateway {

  private final Router router;

  private final FreshViews fresh;
  private final Submitter submitter;
  private final KeyConflicts conflicts;
  private final TaskCalls tasks;
  private final FeedReader feed;
  private final OutputReader output;
  private final JobCalls jobs;
  private final Auditor auditor;
  private final UsageReader usage;
  private final WaitsReader waits;
  private final StatusReader status;
  private final CharterEditor editor;

  public Gateway(Context context, Router router, Caller caller, Membership membership) {

    this.router = router;

    fresh = new FreshViews(router, membership);
    submitter = new Submitter(context, router, caller, fresh);
    conflicts = new KeyConflicts(router, caller);
    tasks = new TaskCalls(context.loop(), router, caller);
    feed = new FeedReader(context.loop(), router, caller);
    output = new OutputReader(router, caller, tasks);
    jobs = new JobCalls(context.loop(), caller, fresh);
    auditor = new Auditor(context.loop(), router, caller, fresh);
    usage = new UsageReader(context.loop(), router, caller);
    waits = new WaitsReader(context.loop(), router, caller);
    status = new StatusReader(context.self(), router, caller);
    editor = new CharterEditor(context, membership, fresh);
  }

  public void viewChanged(View view) {
    editor.viewChanged(view);
  }

  public void submit(List<TaskRequest> requests, Reply<List<Submission>> reply) {
    submitter.submit(requests, reply);
  }

  public void conflicts(List<TaskRequest> tasks, Reply<List<Integer>> reply) {
    conflicts.find(tasks, reply);
  }

  public void task(String id, long waitMs, Reply<Task> reply) {
    tasks.read(id, waitMs, reply);
  }

  public void cancel(String id, Reply<Task> reply) {
    tasks.cancel(id, reply);
  }

  public void why(String id, Reply<Explanation> reply) {
    tasks.why(id, reply);
  }

  public void output(String id, OutputQuery query, Reply<Output> reply) {
    output.read(id, query, reply);
  }

  public void results(
      String lane,
      @Nullable String job,
      @Nullable String after,
      long waitMs,
      Reply<ResultPage> reply) {
    fresh.withLeaves(lane, reply, _ -> feed.read(lane, job, after, waitMs, reply));
  }

  public void jobs(String lane, @Nullable String job, Reply<List<Job>> reply) {
    jobs.count(lane, job, reply);
  }

  public void cancelJob(String lane, String job, Reply<List<Job>> reply) {
    jobs.cancel(lane, job, reply);
  }

  public void ledger(Reply<LedgerReport> reply) {
    auditor.audit(reply);
  }

  public void usage(long sinceMs, int steps, Reply<Usage> reply) {
    usage.read(sinceMs, steps, reply);
  }

  public void waits(Reply<Waits> reply) {
    waits.read(reply);
  }

  public void lanes(Reply<Lanes> reply) {
    fresh.then(reply, view -> reply.ok(view.charter().lanes().toLanes()));
  }

  public void setLanes(Lanes lanes, Reply<Lanes> reply) {
    editor.setLanes(lanes, reply);
  }

  public void previewLanes(Lanes lanes, Reply<Lanes> reply) {
    editor.previewLanes(lanes, reply);
  }

  public void tokens(Reply<List<Token>> reply) {
    fresh.then(reply, view -> reply.ok(CharterEditor.tokensOf(view.charter())));
  }

  public void addToken(String name, String lane, String hash, Reply<Token> reply) {
    editor.addToken(name, lane, hash, reply);
  }

  public void revokeToken(String name, Reply<List<Token>> reply) {
    editor.revokeToken(name, reply);
  }

  /** Answers with the lane that a team's token is good for. A token made a moment ago works too. */
  public void laneOfToken(String hash, Reply<String> reply) {
    Charter.TeamToken known = router.view().charter().token(hash);
    if (known != null) {
      reply.ok(known.lane());
      return;
    }
    // If the voters cannot be asked, this fails as unavailable, so the client tries another peer.
    fresh.then(
        reply,
        view -> {
          Charter.TeamToken token = view.charter().token(hash);
          if (token == null) {
            throw new ApiException(
                ApiError.Code.UNAUTHORIZED, "Authorization: the token is wrong or was revoked");
          }
          reply.ok(token.lane());
        });
  }

  public void status(boolean ready, List<String> waitingFor, Reply<PoolStatus> reply) {
    status.status(ready, waitingFor, reply);
  }

  public void peers(Reply<Peers> reply) {
    reply.ok(StatusReader.peersOf(router.view()));
  }
}
