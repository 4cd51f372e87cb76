package dev.allot.rpc;

import dev.allot.api.ApiError;
import dev.allot.api.Outage;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Makes calls, and repeats those to a shard across changes of its owner until a deadline. */
public final class RpcClient {
  /** Longer than a failover takes. */
  private static final long DEADLINE_MS = 3_500;

  static final long ATTEMPT_MS = 1_500;
  private static final long MAX_PAUSE_MS = 200;

  private final Loop loop;
  private final Router router;
  private final Map<Long, Consumer<Response>> awaited = new HashMap<>();
  private final Map<Long, PeerId> askedOf = new HashMap<>();
  private final Set<ShardCall> open = new LinkedHashSet<>();
  private final BooleanSupplier inTouch;
  private final Shortcuts shortcuts;

  /** Owners that let a call time out and have not answered one since. */
  private final Set<PeerId> silent = new HashSet<>();

  /** The unanswered submissions that went by way of a home, with their owners. */
  private final Map<Long, PeerId> relayedSubmits = new HashMap<>();

  private long nextId;

  /** The calls from this one on began after an answer of this peer's own, in the present turn. */
  private long chainedFromId = Long.MAX_VALUE;

  private boolean tooFewPeers;
  private Set<PeerId> owners = Set.of();
  private long viewsDifferUntilMs = Long.MIN_VALUE;

  /**
   * Why a call got no answer.
   *
   * @param mayHaveActed some attempt went unanswered, so the shard may have acted on it
   */
  public record Failure(String reason, boolean mayHaveActed, boolean overloaded) {
    public static final Failure OVERLOADED =
        new Failure("the lane is sent tasks faster than the pool can store them", false, true);

    public ApiError toError() {
      return new ApiError(
          overloaded && !mayHaveActed ? ApiError.Code.LANE_FULL : ApiError.Code.UNAVAILABLE,
          overloaded ? reason + "; send them more slowly" : Outage.withAdvice(reason));
    }
  }

  public RpcClient(Loop loop, Router router, BooleanSupplier inTouch) {
    this.inTouch = inTouch;
    this.loop = loop;
    this.router = router;
    shortcuts = new Shortcuts(loop);
    countPeers(router.view());
  }

  /** Calls a shard, whose owner may take {@code holdMs} before it answers. */
  public <R extends Response> void call(
      int shard,
      Request request,
      long holdMs,
      Class<R> type,
      Consumer<R> onAnswer,
      Consumer<Failure> onFailure) {
    new ShardCall(
            shard, request, holdMs, response -> onAnswer.accept(type.cast(response)), onFailure)
        .attempt();
  }

  /** Sends one message, built for a new id, and takes its answer or, after the timeout, null. */
  public void ask(
      PeerId peer,
      LongFunction<CallMessage> message,
      long timeoutMs,
      Consumer<@Nullable Response> onAnswer) {
    long id = await(timeoutMs, onAnswer);
    askedOf.put(id, peer);
    router.send(peer, message.apply(id));
  }

  /** Gives a new id, whose answer is taken as in {@link #ask}. */
  private long await(long timeoutMs, Consumer<@Nullable Response> onAnswer) {
    long id = nextId++;
    Loop.Timer timeout =
        loop.afterMs(
            timeoutMs,
            () -> {
              awaited.remove(id);
              askedOf.remove(id);
              onAnswer.accept(null);
            });

    awaited.put(
        id,
        response -> {
          askedOf.remove(id);
          timeout.cancel();
          onAnswer.accept(response);
        });
    return id;
  }

  private void send(PeerId owner, CallMessage.Call call) {
    if (call.request() instanceof Request.Submit && !router.nextHop(owner).equals(owner)) {
      if (shortcuts.use(owner)) {
        tryShortcut(owner, call.shard());
      }
      // An owner drops a submission that another has overtaken, and its sender then waits long.
      if (shortcuts.isOpen(owner) && !relayedSubmits.containsValue(owner)) {
        router.sendDirect(owner, call);
        return;
      }
      relayedSubmits.put(call.id(), owner);
    }
    router.send(owner, call);
  }

  private void tryShortcut(PeerId owner, int shard) {
    long id =
        await(
            DEADLINE_MS,
            answer -> {
              if (answer == null) {
                shortcuts.close(owner);
              } else {
                shortcuts.open(owner);
              }
            });
    router.sendDirect(owner, new CallMessage.FindCall(id, shard, id));
  }

  public void receive(PeerId from, CallMessage.Answer answer) {
    if (from.joinedByToken() && !from.equals(askedOf.get(answer.id()))) {
      return;
    }
    // A peer answers itself within a turn, so a search of its own shard would be one long step.
    if (router.isSelf(from) && answer.id() >= chainedFromId) {
      loop.afterMicros(0, () -> receive(from, answer));
      return;
    }
    if (router.isSelf(from) && chainedFromId == Long.MAX_VALUE) {
      chainedFromId = nextId;
      loop.afterMicros(0, () -> chainedFromId = Long.MAX_VALUE);
    }
    silent.remove(from);
    relayedSubmits.remove(answer.id());
    Consumer<Response> waiting = awaited.remove(answer.id());
    if (waiting != null) {
      waiting.accept(answer.response());
    }
  }

  public void viewChanged(View view) {
    countPeers(view);
    if (!router.owners().containsAll(owners)) {
      viewsDifferUntilMs = loop.nowMs() + Router.VIEW_SPREAD_MS;
    }
    owners = new LinkedHashSet<>(router.owners());
    silent.retainAll(router.owners());
    shortcuts.keepOnly(router.owners());
    List.copyOf(open).forEach(ShardCall::viewChanged);
  }

  private void countPeers(View view) {
    tooFewPeers =
        view.roster().stable().stream()
                .filter(peer -> peer.state() != Member.State.SUSPECT)
                .limit(ReplicaSet.COPIES)
                .count()
            < ReplicaSet.COPIES;
  }

  /** One request, through all of its attempts. */
  private final class ShardCall {
    private final int shard;
    private final Request request;
    private final long holdMs;
    private final Consumer<Response> onAnswer;
    private final Consumer<Failure> onFailure;
    private final long deadlineMs;
    private final List<Long> unanswered = new ArrayList<>(1);
    private Loop.@Nullable Timer timer;
    private long term;
    private @Nullable PeerId via;
    private long lastId = -1;

    /**
     * Whether the present owner was sent the request, and so may have it or may refuse it again.
     */
    private boolean inDoubt;

    private long pauseMs = 1;

    /** Null while the only trouble is that no answer has come. */
    private @Nullable String reason;

    ShardCall(
        int shard,
        Request request,
        long holdMs,
        Consumer<Response> onAnswer,
        Consumer<Failure> onFailure) {
      this.shard = shard;
      this.request = request;
      this.holdMs = holdMs;
      this.onAnswer = onAnswer;
      this.onFailure = onFailure;
      deadlineMs = loop.nowMs() + holdMs + DEADLINE_MS;
      open.add(this);
    }

    void attempt() {
      ReplicaSet set = router.view().shards().set(shard);
      term = set.term();
      via = router.nextHop(set.owner());
      if (tooFewPeers) {
        fail("fewer than 3 replicas are reachable, as too few peers run to keep 3 copies");
      } else if (!inTouch.getAsBoolean()) {
        fail("this peer is cut off from most of the pool");
      } else if (loop.nowMs() >= deadlineMs) {
        fail(reason != null ? reason : silenceOf(set));
      } else if ((holdsUpAStart() || request instanceof Request.ReadCharges)
          && set.waiting() != null) {
        // That can last for minutes, and answers from the lane's other shards wait for this one.
        fail("shard " + shard + " " + set.waiting());
      } else if (!router.answers(set.owner())) {
        reason = Outage.describe(List.of(shard));
        retryAfter(ATTEMPT_MS, this::attempt);
      } else if (request instanceof Request.Submit && (inDoubt || silent.contains(set.owner()))) {
        askBeforeSending(set.owner());
      } else {
        long id = nextId++;
        unanswered.add(id);
        awaited.put(id, response -> answered(id, response));
        send(set.owner(), new CallMessage.Call(id, router.view().epoch(), shard, request));
        if (holdMs == 0) {
          router.expectAnswer(set.owner());
        }
        lastId = id;
        inDoubt = true;
        if (holdsUpAStart() && loop.nowMs() < viewsDifferUntilMs) {
          retryAfter(Router.VIEW_SPREAD_MS, this::attempt);
          return;
        }
        retryAfter(
            holdMs + ATTEMPT_MS,
            () -> {
              silent.add(set.owner());
              shortcuts.close(set.owner());
              attempt();
            });
      }
    }

    /**
     * Tasks are costly to send, and would add to the load that delays an answer. So they wait until
     * the owner says that it would serve them, and does not have them already. If it never does,
     * and they were never sent, the failure is a plain refusal.
     */
    private void askBeforeSending(PeerId owner) {
      retryAfter(MAX_PAUSE_MS, this::attempt);
      long askedInTerm = term;
      long askedOf = lastId;
      ask(
          owner,
          id -> new CallMessage.FindCall(id, shard, askedOf),
          ATTEMPT_MS,
          answer -> {
            if (!open.contains(this) || term != askedInTerm || lastId != askedOf) {
              return;
            }
            if (answer instanceof Response.NotServed refusal) {
              pauseAfter(refusal);
            } else if (answer instanceof Response.CallKnown known && !known.pending()) {
              inDoubt = false;
              attempt();
            }
          });
    }

    private boolean holdsUpAStart() {
      return request instanceof Request.Submit
          || request instanceof Request.FindKeys
          || request instanceof Request.OpenJobs
          || request instanceof Request.FindJobs
          || request instanceof Request.SealJobs;
    }

    private String silenceOf(ReplicaSet set) {
      return "%s, which serves shard %d of the task store, did not answer"
          .formatted(router.view().nameOf(set.seats().getFirst()), shard);
    }

    private void pauseAfter(Response.NotServed refusal) {
      reason = refusal.reason();
      retryAfter(pauseMs, this::attempt);
      pauseMs = Math.min(MAX_PAUSE_MS, pauseMs + 1 + pauseMs / 4);
    }

    /**
     * A shard may drop its pending answers when its term ends, and a relay that is gone forwards
     * none.
     */
    void viewChanged() {
      ReplicaSet set = router.view().shards().set(shard);
      if (open.contains(this)
          && (tooFewPeers || set.term() != term || !router.nextHop(set.owner()).equals(via))) {
        pauseMs = 1;
        inDoubt = false;
        attempt();
      }
    }

    private void answered(long id, Response response) {
      unanswered.remove(Long.valueOf(id));
      if (response instanceof Response.NotServed refusal) {
        pauseAfter(refusal);
      } else if (response instanceof Response.Overloaded) {
        end();
        onFailure.accept(new Failure(Failure.OVERLOADED.reason(), !unanswered.isEmpty(), true));
      } else if (!unanswered.isEmpty() && refusesAny(response)) {
        // Another attempt could still store a task that this one refused.
        fail("a lane is at its limit, but another attempt may have got in");
      } else {
        end();
        onAnswer.accept(response);
      }
    }

    private static boolean refusesAny(Response response) {
      return response instanceof Response.Admissions admissions
          && admissions.tasks().stream().anyMatch(admitted -> admitted.task() == null);
    }

    private void retryAfter(long delayMs, Runnable retry) {
      if (timer != null) {
        timer.cancel();
      }
      timer =
          loop.afterMs(Math.min(delayMs, Math.max(MAX_PAUSE_MS, deadlineMs - loop.nowMs())), retry);
    }

    private void fail(String cause) {
      end();
      onFailure.accept(new Failure(cause, !unanswered.isEmpty(), false));
    }

    private void end() {
      open.remove(this);
      unanswered.forEach(awaited::remove);
      unanswered.forEach(relayedSubmits::remove);
      if (timer != null) {
        timer.cancel();
      }
    }
  }
}
