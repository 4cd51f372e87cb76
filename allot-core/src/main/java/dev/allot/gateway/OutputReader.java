package dev.allot.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiError;
import dev.allot.api.Output;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.calls.CallMessage;
import dev.allot.calls.Caller;
import dev.allot.calls.Response;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.routing.Router;
import dev.allot.view.Member;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Fetches what an attempt printed from the peer that ran it. */
final class OutputReader {
  private static final long TIMEOUT_MS = 5_000;

  private final Router router;
  private final Caller caller;
  private final TaskCalls tasks;

  OutputReader(Router router, Caller caller, TaskCalls tasks) {
    this.router = router;
    this.caller = caller;
    this.tasks = tasks;
  }

  void read(String text, @Nullable Integer attempt, long offset, Reply<Output> reply) {
    tasks.read(
        text,
        0,
        Reply.of(
            task -> {
              int wanted = requireNonNullElse(attempt, task.attempts());
              if (wanted < 1 || wanted > task.attempts()) {
                reply.fail(
                    new ApiError(
                        ApiError.Code.NOT_FOUND,
                        "attempt: task " + text + " has had " + task.attempts() + " attempts"));
              } else {
                fetch(task, wanted, Math.max(0, offset), reply);
              }
            },
            reply::fail));
  }

  private void fetch(Task task, int attempt, long offset, Reply<Output> reply) {
    String ranOn =
        task.peers() != null
            ? task.peers().get(attempt - 1)
            : requireNonNull(requireNonNull(task.result()).peer());
    PeerId worker = presentLifeOf(new PeerId(HexFormat.fromHexDigitsToLong(ranOn)));
    if (worker == null) {
      answerWithoutWorker(task, attempt, offset, reply);
      return;
    }
    caller.ask(
        worker,
        id -> new CallMessage.ReadOutput(id, task.id(), attempt, offset),
        TIMEOUT_MS,
        response -> {
          if (!(response instanceof Response.Printed printed)) {
            reply.fail(
                new ApiError(
                    ApiError.Code.UNAVAILABLE,
                    "peer " + worker + ", which has the output, did not answer"));
          } else if (printed.output() != null) {
            Runner.Output piece = printed.output();
            reply.ok(new Output(attempt, piece.offset(), piece.bytes(), piece.ended()));
          } else {
            answerWithoutWorker(task, attempt, offset, reply);
          }
        });
  }

  /** A restarted peer has a new id, and the output that it kept before. */
  private @Nullable PeerId presentLifeOf(PeerId worker) {
    if (router.answers(worker)) {
      return worker;
    }
    return router.view().members().stream()
        .map(Member::id)
        .filter(id -> id.mayShareDiskWith(worker) && router.answers(id))
        .findFirst()
        .orElse(router.view().member(worker) == null ? null : worker);
  }

  /** The result's tail is all that is left once the worker's copy is gone. */
  private static void answerWithoutWorker(
      Task task, int attempt, long offset, Reply<Output> reply) {
    boolean latest = attempt == task.attempts();
    if (latest && task.state() == Task.State.RUNNING) {
      reply.ok(new Output(attempt, offset, new byte[0], false));
    } else if (latest && task.result() != null && offset == 0) {
      reply.ok(new Output(attempt, 0, task.result().output().getBytes(UTF_8), true));
    } else {
      reply.fail(
          new ApiError(
              ApiError.Code.NOT_FOUND,
              "attempt: the output of attempt "
                  + attempt
                  + " has expired, or is gone with its peer"));
    }
  }
}
