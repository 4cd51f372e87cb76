package dev.allot.gateway;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.api.Job;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Output;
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
import dev.allot.calls.CallMessage;
import dev.allot.calls.Caller;
import dev.allot.calls.Response;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.lane.Lane;
import dev.allot.membership.Membership;
import dev.allot.routing.Router;
import dev.allot.task.TaskRules;
import dev.allot.view.Charter;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one admitted incarnation. A method may throw an {@link ApiException} in place of
 * failing its reply.
 */
public final class Gateway {
  private static final long LOAD_TIMEOUT_MS = 1_000;

  private final Context context;
  private final Router router;
  private final Caller caller;
  private final FreshViews fresh;
  private final Submitter submitter;
  private final TaskCalls tasks;
  private final FeedReader feed;
  private final Auditor auditor;
  private final CharterEditor editor;

  public Gateway(Context context, Router router, Caller caller, Membership membership) {
    this.context = context;
    this.router = router;
    this.caller = caller;
    fresh = new FreshViews(membership);
    submitter = new Submitter(context, router, caller, fresh);
    tasks = new TaskCalls(context.loop(), router, caller);
    feed = new FeedReader(context.loop(), router, caller);
    auditor = new Auditor(router, caller, fresh);
    editor = new CharterEditor(context, membership, fresh);
  }

  public void viewChanged(View view) {
    editor.viewChanged(view);
  }

  public void submit(List<TaskRequest> requests, Reply<List<Submission>> reply) {
    submitter.submit(requests, reply);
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

  public void output(String id, @Nullable Integer attempt, long offset, Reply<Output> reply) {
    tasks.output(id, attempt, offset, reply);
  }

  public void results(
      String lane,
      @Nullable String job,
      @Nullable String after,
      long waitMs,
      Reply<ResultPage> reply) {
    withLeaves(lane, reply, _ -> feed.read(lane, job, after, waitMs, reply));
  }

  public void jobs(String lane, @Nullable String job, Reply<List<Job>> reply) {
    checkJobName(job);
    withLeaves(lane, reply, leaves -> tasks.jobs(leaves, job, reply));
  }

  public void cancelJob(String lane, String job, Reply<List<Job>> reply) {
    checkJobName(job);
    withLeaves(
        lane,
        reply,
        leaves -> {
          Lane leaf =
              leaves.stream()
                  .filter(each -> each.path().equals(lane))
                  .findFirst()
                  .orElseThrow(
                      () ->
                          ApiException.invalid(
                              "lane: '" + lane + "' is a group; name the job's own lane"));
          tasks.cancelJob(leaf, job, reply);
        });
  }

  public void ledger(Reply<LedgerReport> reply) {
    auditor.audit(reply);
  }

  public void usage(long sinceMs, int steps, Reply<Usage> reply) {
    UsageReader.read(router, caller, context.loop().wallMs(), sinceMs, steps, reply);
  }

  public void waits(Reply<Waits> reply) {
    WaitsReader.read(router, caller, reply);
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
    ApiError wrong =
        new ApiError(
            ApiError.Code.UNAUTHORIZED, "Authorization: the token is wrong or was revoked");
    fresh.then(
        Reply.of(_ -> {}, _ -> reply.fail(wrong)),
        view -> {
          Charter.TeamToken token = view.charter().token(hash);
          if (token != null) {
            reply.ok(token.lane());
          } else {
            reply.fail(wrong);
          }
        });
  }

  public void status(boolean ready, List<String> waitingFor, Reply<PoolStatus> reply) {
    caller.ask(
        router.homeOf(context.self()),
        CallMessage.ReadLoad::new,
        LOAD_TIMEOUT_MS,
        response -> {
          Response.Loads loads =
              response instanceof Response.Loads heard
                  ? heard
                  : new Response.Loads(List.of(), List.of());
          View view = router.view();
          List<PoolStatus.Shard> shards = new ArrayList<>();
          for (int shard = 0; shard < view.shards().count(); shard++) {
            List<String> replicas =
                view.shards().set(shard).replicas().stream().map(PeerId::toString).toList();
            shards.add(new PoolStatus.Shard(shard, replicas, loads.serving().contains(shard)));
          }
          reply.ok(
              new PoolStatus(
                  context.self().toString(),
                  ready,
                  view.epoch(),
                  view.members().size(),
                  view.slots(),
                  loads.lanes(),
                  shards,
                  waitingFor));
        });
  }

  public void peers(Reply<Peers> reply) {
    reply.ok(peersOf(router.view()));
  }

  public static Peers peersOf(View view) {
    List<Peers.Peer> peers =
        view.members().stream()
            .map(
                peer ->
                    new Peers.Peer(
                        peer.id().toString(),
                        peer.address().toString(),
                        peer.slots(),
                        peer.state().name().toLowerCase(Locale.ROOT),
                        peer.labels(),
                        peer.zone()))
            .toList();
    return new Peers(view.epoch(), peers);
  }

  private void withLeaves(String lane, Reply<?> reply, Consumer<List<Lane>> action) {
    List<Lane> known = router.view().charter().lanes().leavesWithin(lane);
    if (!known.isEmpty()) {
      action.accept(known);
      return;
    }
    fresh.then(
        reply,
        view -> {
          List<Lane> leaves = view.charter().lanes().leavesWithin(lane);
          if (leaves.isEmpty()) {
            throw ApiException.invalid("lane: there is no lane '" + lane + "'");
          }
          action.accept(leaves);
        });
  }

  private static void checkJobName(@Nullable String job) {
    String problem = TaskRules.nameProblem("job", job);
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
  }
}
