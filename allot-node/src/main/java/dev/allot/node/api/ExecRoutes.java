package dev.allot.node.api;

import com.google.common.base.Throwables;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ExecFrame;
import dev.allot.api.ExecRequest;
import dev.allot.api.Sender;
import dev.allot.env.Address;
import dev.allot.gateway.task.EntryCalls;
import dev.allot.node.http.Access;
import dev.allot.node.http.ApiRequest;
import dev.allot.node.http.ApiResponse;
import dev.allot.node.http.PoolCalls;
import dev.allot.node.http.Route;
import dev.allot.node.log.Failures;
import dev.allot.node.stream.Splice;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Runs a command inside a task, and joins the caller's connection to one with its worker. */
public final class ExecRoutes {
  private final Function<Address, CompletableFuture<Channel>> dial;

  public ExecRoutes(Function<Address, CompletableFuture<Channel>> dial) {
    this.dial = dial;
  }

  List<Route> routes() {
    return List.of(Route.post("/v1/tasks/{id}/exec", Access.TEAM, this::exec));
  }

  private CompletableFuture<ApiResponse> exec(ApiRequest request) {
    ExecRequest command = request.pool().bearer().withheldFrom(request.json(ExecRequest.class));
    ApiRequest.required(command.command(), "command");
    if (!request.asksToUpgradeTo(ExecFrame.PROTOCOL)) {
      throw ApiException.invalid(
          "Upgrade: this call needs the header `Upgrade: %s`, and any proxy must pass that on"
              .formatted(ExecFrame.PROTOCOL));
    }
    return TaskNames.idIn(request)
        .thenCompose(
            id ->
                Revisions.whileCallerWaits(request)
                    .<EntryCalls.Pass>call(
                        (api, reply) -> api.enter(id, command, Sender.ADMIN, reply)))
        .thenCompose(this::connect)
        .thenApply(
            worker ->
                ApiResponse.upgrade(
                    ExecFrame.PROTOCOL, client -> join(client, worker, request.pool())));
  }

  private CompletableFuture<Channel> connect(EntryCalls.Pass pass) {
    return dial.apply(pass.worker())
        .handle(
            (worker, failure) -> {
              if (failure != null) {
                throw new ApiException(
                    ApiError.Code.UNAVAILABLE,
                    "this peer cannot reach %s, which runs the task: %s"
                        .formatted(pass.worker(), Failures.reason(failure)));
              }
              byte[] ticket = ExecFrame.of(ExecFrame.Kind.TICKET, pass.ticket()).encode();
              var _ = worker.writeAndFlush(Unpooled.wrappedBuffer(ticket));
              return worker;
            });
  }

  private static void join(Channel client, Channel worker, PoolCalls pool) {
    Splice.join(client, worker, ExecFrame.LONGEST_SILENCE.plus(ExecFrame.PING_PERIOD));
    long periodMs = ExecFrame.PING_PERIOD.toMillis();
    var checks =
        client
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> closeIfTokenEnded(client, pool), periodMs, periodMs, TimeUnit.MILLISECONDS);
    client.closeFuture().addListener(_ -> checks.cancel(false));
  }

  /** A shell must not outlast its token. A peer that cannot tell just now lets it go on. */
  private static void closeIfTokenEnded(Channel client, PoolCalls pool) {
    var _ =
        pool.<Boolean>change((_, reply) -> reply.ok(true))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null
                      && Throwables.getRootCause(failure) instanceof ApiException e
                      && e.error().code() == ApiError.Code.UNAUTHORIZED) {
                    var _ = client.close();
                  }
                });
  }
}
