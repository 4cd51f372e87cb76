package dev.allot.gateway.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.LongOutput;
import dev.allot.api.Output;
import dev.allot.api.OutputQuery;
import dev.allot.api.Reply;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.env.TaskName;
import dev.allot.gateway.call.WholeViews;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.task.Outcome;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches what an attempt printed: from its result if that has it all, or else from its peer. */
public final class OutputReader {
  private static final long TIMEOUT_MS = 5_000;
  private static final long SILENT_PEER_TIMEOUT_MS = 1_000;
  private static final long MAX_HOLD_MS = 5_000;
  private static final long FIRST_LOOK_MS = 25;
  private static final long LAST_LOOK_MS = 1_000;

  /** A peer to ask, and the id by which it would know the output. */
  private record Holder(Member peer, String name) {}

  private final WholeViews whole;
  private final RpcClient rpc;
  private final TaskCalls tasks;

  public OutputReader(WholeViews whole, RpcClient rpc, TaskCalls tasks) {
    this.whole = whole;
    this.rpc = rpc;
    this.tasks = tasks;
  }

  public void read(String text, OutputQuery query, Reply<Output> reply) {
    read(text, query, 0, reply);
  }

  /** Only a task's end cuts a hold short, so its start is looked for ever more seldom. */
  private void read(String text, OutputQuery query, long holdMs, Reply<Output> reply) {
    tasks.read(
        text,
        holdMs,
        Reply.of(
            task -> {
              int latest = task.result() == null ? Math.max(1, task.attempts()) : task.attempts();
              int wanted = requireNonNullElse(query.attempt(), latest);
              // A peer can give an attempt back unstarted, and the next then has its number.
              boolean toCome = wanted == task.attempts() + 1 && task.result() == null;
              if (toCome && query.waitMs() == 0) {
                reply.ok(nothingYet(wanted, query));
              } else if (toCome) {
                long nextMs =
                    Math.min(query.waitMs(), Math.clamp(2 * holdMs, FIRST_LOOK_MS, LAST_LOOK_MS));
                read(text, query.waiting(query.waitMs() - nextMs), nextMs, reply);
              } else if (wanted < 1 || wanted > task.attempts()) {
                reply.fail(
                    new ApiError(
                        ApiError.Code.NOT_FOUND,
                        "attempt: task " + text + " has had " + task.attempts() + " attempts"));
              } else {
                fetch(
                    task,
                    wanted,
                    query,
                    Reply.of(piece -> answer(text, task, query, piece, reply), reply::fail));
              }
            },
            reply::fail));
  }

  private void answer(
      String text, Task task, OutputQuery query, Output piece, Reply<Output> reply) {
    boolean over =
        task.result() != null
            || piece.attempt() < task.attempts()
            || (query.attempt() != null && task.state() == Task.State.WAITING);
    // A run that ends with no bytes may never have begun, and another then takes its place.
    boolean ended = piece.ended() && (over || piece.end() > 0);
    if (piece.ended() && !ended && query.waitMs() > 0) {
      read(text, query.waiting(0), Math.min(query.waitMs(), LAST_LOOK_MS), reply);
      return;
    }
    String file = query.stream() == Output.Stream.STDOUT ? task.stdoutFile() : task.stderrFile();
    reply.ok(new Output(piece.attempt(), piece.offset(), piece.bytes(), ended, file));
  }

  private void fetch(Task task, int attempt, OutputQuery query, Reply<Output> reply) {
    Output recorded = fromResult(task, attempt, query);
    if (recorded != null && recorded.offset() <= query.offset()) {
      reply.ok(recorded);
      return;
    }
    String ranOn =
        task.peers() != null
            ? task.peers().get(attempt - 1)
            : requireNonNull(requireNonNull(task.result()).peer());
    PeerId worker = PeerId.parse(ranOn);
    OutputQuery exact = query.ofAttempt(attempt, query.waitMs());
    whole.then(
        reply,
        view -> askNext(holders(view, worker, task, exact).iterator(), task, exact, null, reply));
  }

  /** {@code silence} is the answer if no later holder has it. */
  private void askNext(
      Iterator<Holder> holders,
      Task task,
      OutputQuery query,
      @Nullable ApiError silence,
      Reply<Output> reply) {
    int attempt = requireNonNull(query.attempt());
    if (!holders.hasNext()) {
      if (silence != null) {
        reply.fail(silence);
      } else {
        answerWithoutWorker(task, attempt, query, reply);
      }
      return;
    }
    Holder next = holders.next();
    Member holder = next.peer();
    PeerId worker = holder.id();
    // A silent peer is likely dead, and the reader should soon hear of the next attempt.
    boolean answers = holder.state() != Member.State.SUSPECT;
    long holdMs = answers ? Math.min(query.waitMs(), MAX_HOLD_MS) : 0;
    OutputQuery exact = query.ofAttempt(attempt, holdMs);
    rpc.ask(
        worker,
        id ->
            new CallMessage.ReadOutput(
                id, new TaskName(next.name(), task.lane(), task.key()), exact),
        answers ? holdMs + TIMEOUT_MS : SILENT_PEER_TIMEOUT_MS,
        response -> {
          if (!(response instanceof Response.Printed printed)) {
            var error =
                new ApiError(
                    ApiError.Code.UNAVAILABLE,
                    "peer " + worker + ", which may have the output, did not answer");
            askNext(holders, task, query, error, reply);
          } else if (printed.output() != null) {
            Runner.Output piece = printed.output();
            reply.ok(new Output(attempt, piece.offset(), piece.bytes(), piece.ended()));
          } else {
            askNext(holders, task, query, silence, reply);
          }
        });
  }

  /** The first copy's, and then any stable peer that might have a second. */
  private static Stream<Holder> holders(View view, PeerId worker, Task task, OutputQuery query) {
    int attempt = requireNonNull(query.attempt());
    Result result = attempt == task.attempts() ? task.result() : null;
    LongOutput named = result == null ? null : result.longOutput(query.stream());
    Long start = task.startOf(attempt);
    Stream<Holder> first = holders(view, worker).stream().map(peer -> new Holder(peer, task.id()));
    if ((start == null && attempt == task.attempts())
        || view.level() < 8
        || (named != null && named.place() == LongOutput.Place.STORE)) {
      return first;
    }
    String run = TaskName.runOf(task.id(), requireNonNullElse(start, TaskName.UNLISTED));
    return Stream.concat(
        first,
        view.roster().stable().stream()
            .sorted(Comparator.comparing(peer -> !peer.sound()))
            .map(peer -> new Holder(peer, run)));
  }

  /**
   * The members that may have what this worker kept, those that answer first. A restarted peer has
   * a new id, and the output that it kept before.
   */
  private static List<Member> holders(View view, PeerId worker) {
    if (view.trusts(worker)) {
      return List.of(requireNonNull(view.member(worker)));
    }
    return view.members().stream()
        .filter(member -> worker.mayShareDiskWith(member.id()))
        .sorted(Comparator.comparing(member -> !view.trusts(member.id())))
        .toList();
  }

  private static Output nothingYet(int attempt, OutputQuery query) {
    return new Output(attempt, query.offset(), new byte[0], false);
  }

  /** The result's tail is all that is left once the worker's copy is gone. */
  private static void answerWithoutWorker(
      Task task, int attempt, OutputQuery query, Reply<Output> reply) {
    Output recorded = fromResult(task, attempt, query);
    if (recorded != null) {
      reply.ok(recorded);
    } else if (attempt == task.attempts() && task.state() == Task.State.RUNNING) {
      reply.ok(nothingYet(attempt, query));
    } else {
      reply.fail(
          new ApiError(
              ApiError.Code.NOT_FOUND,
              (query.offset() > 0 ? "any further" : "the")
                  + " output of attempt "
                  + attempt
                  + " has expired, or is gone with its peer"));
    }
  }

  /** The bytes that the result has from the query's offset on; null unless they are exact. */
  private static @Nullable Output fromResult(Task task, int attempt, OutputQuery query) {
    Result result = task.result();
    if (result == null || attempt != task.attempts()) {
      return null;
    }
    // Any other result is the owner's own, and its empty tails say nothing.
    if (result.exitCode() == null && !Outcome.Cause.CANCELLED.reason.equals(result.reason())) {
      return null;
    }
    return result.output(query.stream(), query.offset());
  }
}
