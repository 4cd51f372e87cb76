package dev.allot.calls;

import dev.allot.api.ApiError;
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
public final class Caller {
  /** Longer than a failover takes. */
  private static final long DEADLINE_MS = 3_500;

  private static final long ATTEMPT_MS = 1_500;
  private static final long MAX_PAUSE_MS = 200;

  private final Loop loop;
  private final Router router;
  private final Map<Long, Consumer<Response>> awaited = new HashMap<>();
  private final Set<ShardCall> open = new LinkedHashSet<>();
  private final BooleanSupplier inTouch;

  /** Owners that let a call time out and have not answered one since. */
  private final Set<PeerId> silent = new HashSet<>();

  private long nextId;
  private boolean tooFewPeers;

  /**
   * Why a call got no answer.
   *
   * @param mayHaveActed some attempt went unanswered, so the shard may have acted on it
   */
  public record Failure(String reason, boolean mayHaveActed) {
    public ApiError toError() {
      return new ApiError(ApiError.Code.UNAVAILABLE, reason);
    }
  }

  public Caller(Loop loop, Router router, BooleanSupplier inTouch) {
    this.inTouch = inTouch;
    this.loop = loop;
    this.router = router;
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
    long id = nextId++;
    Loop.Timer timeout =
        loop.afterMs(
            timeoutMs,
            () -> {
              awaited.remove(id);
              onAnswer.accept(null);
            });
    awaited.put(
        id,
        response -> {
          timeout.cancel();
          onAnswer.accept(response);
        });
    router.send(peer, message.apply(id));
  }

  public void receive(PeerId from, CallMessage.Answer answer) {
    silent.remove(from);
    Consumer<Response> waiting = awaited.remove(answer.id());
    if (waiting != null) {
      waiting.accept(answer.response());
    }
  }

  public void viewChanged(View view) {
    countPeers(view);
    silent.retainAll(router.owners());
    List.copyOf(open).forEach(ShardCall::viewChanged);
  }

  private void countPeers(View view) {
    tooFewPeers =
        view.members().stream()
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
    private long pauseMs = 1;
    private String reason;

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
      reason = "the owner of shard " + shard + " did not answer";
      open.add(this);
    }

    void attempt() {
      ReplicaSet set = router.view().shards().set(shard);
      term = set.term();
      via = router.nextHop(set.owner());
      if (tooFewPeers) {
        fail("fewer than 3 replicas are reachable");
      } else if (!inTouch.getAsBoolean()) {
        fail("this peer is cut off from most of the pool");
      } else if (loop.nowMs() >= deadlineMs) {
        fail(reason);
      } else if (request instanceof Request.Submit && set.waiting() != null) {
        // That can last for minutes, and answers from the lane's other shards wait for this one.
        fail("shard " + shard + " " + set.waiting());
      } else if (!router.answers(set.owner())) {
        reason = "shard " + shard + " is out of reach";
        retryAfter(ATTEMPT_MS, this::attempt);
      } else if (request instanceof Request.Submit && silent.contains(set.owner())) {
        // Tasks are held back until it answers something, so that the failure is a plain refusal.
        ask(set.owner(), CallMessage.ReadLoad::new, ATTEMPT_MS, _ -> {});
        retryAfter(MAX_PAUSE_MS, this::attempt);
      } else {
        long id = nextId++;
        unanswered.add(id);
        awaited.put(id, response -> answered(id, response));
        router.send(set.owner(), new CallMessage.Call(id, router.view().epoch(), shard, request));
        retryAfter(
            holdMs + ATTEMPT_MS,
            () -> {
              silent.add(set.owner());
              attempt();
            });
      }
    }

    /**
     * A shard drops its pending answers when its term ends, and a relay that is gone forwards none.
     */
    void viewChanged() {
      ReplicaSet set = router.view().shards().set(shard);
      if (open.contains(this)
          && (tooFewPeers || set.term() != term || !router.nextHop(set.owner()).equals(via))) {
        pauseMs = 1;
        attempt();
      }
    }

    private void answered(long id, Response response) {
      unanswered.remove(Long.valueOf(id));
      if (response instanceof Response.NotServed refusal) {
        reason = refusal.reason();
        retryAfter(pauseMs, this::attempt);
        pauseMs = Math.min(MAX_PAUSE_MS, pauseMs + 1 + pauseMs / 4);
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
      onFailure.accept(new Failure(cause, !unanswered.isEmpty()));
    }

    private void end() {
      open.remove(this);
      unanswered.forEach(awaited::remove);
      if (timer != null) {
        timer.cancel();
      }
    }
  }
}
