package dev.allot.node.http;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One request and its reply. It lives on the HTTP thread and sends only long work elsewhere. */
final class Exchange {
  static final int MAX_BODY_BYTES = 16 << 20;

  /**
   * JSON beyond these sizes takes a millisecond or more, which small requests must not wait for.
   */
  private static final int LONG_BODY_BYTES = 64 << 10;

  private static final int LONG_REPLY_ITEMS = 500;

  private final HttpServer server;
  private final EventLoop thread;
  private final HttpRequest head;
  private final Runnable onReply;
  private final long startNanos = System.nanoTime();
  private final Router.Outcome routed;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private int reservedBytes;
  private boolean decided;
  private boolean keepAlive;
  private @Nullable FullHttpResponse reply;

  Exchange(HttpServer server, EventLoop thread, HttpRequest head, Runnable onReply) {
    this.server = server;
    this.thread = thread;
    this.head = head;
    this.onReply = onReply;
    this.routed = server.router().route(head);
    this.keepAlive = head.decoderResult().isSuccess() && HttpUtil.isKeepAlive(head);
  }

  /** Returns whether the body is wanted. */
  boolean begin() {
    if (routed instanceof Router.Refusal refusal) {
      refuse(refusal.response());
    } else if (HttpUtil.getContentLength(head, 0L) > MAX_BODY_BYTES) {
      refuseAsTooLarge();
    } else if (routed instanceof Router.Match match) {
      // A team's token may be found wrong only while the body is coming.
      Executor judge = match.admitted().isDone() ? Runnable::run : thread;
      var _ = match.admitted().whenCompleteAsync((_, failure) -> refuseIf(failure), judge);
    }
    return !decided;
  }

  void read(HttpContent content) {
    if (decided) {
      return;
    }
    int bytes = content.content().readableBytes();
    if (content.decoderResult().isFailure()) {
      keepAlive = false;
      refuse(Response.error(new ApiError(ApiError.Code.INVALID, "the body is cut or malformed")));
    } else if (body.size() + bytes > MAX_BODY_BYTES) {
      refuseAsTooLarge();
    } else if (!server.reserve(bytes, body.size() + bytes > LONG_BODY_BYTES)) {
      String message = "this peer holds too many large requests at once; nothing was stored";
      refuse(Response.error(new ApiError(ApiError.Code.UNAVAILABLE, message)));
    } else {
      reservedBytes += bytes;
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
      if (content instanceof LastHttpContent) {
        serve((Router.Match) routed);
      }
    }
  }

  /** The connection closed before the whole request had come. */
  void abandon() {
    if (!decided) {
      decided = true;
      server.release(reservedBytes);
    }
  }

  /** Null until the reply is ready. */
  @Nullable FullHttpResponse reply() {
    return reply;
  }

  private void refuseIf(@Nullable Throwable failure) {
    if (failure != null && !decided) {
      refuse(explain(failure));
    }
  }

  private void refuseAsTooLarge() {
    String message = "the body is over the limit of " + (MAX_BODY_BYTES >> 20) + " MiB";
    refuse(Response.error(new ApiError(ApiError.Code.TOO_LARGE, message)));
  }

  private void refuse(Response response) {
    decided = true;
    // A client that waits for leave to send its body will now never send it.
    keepAlive &= !HttpUtil.is100ContinueExpected(head);
    finish(encode(response));
  }

  private void serve(Router.Match match) {
    decided = true;
    Executor parser = body.size() > LONG_BODY_BYTES ? server.longWork() : thread;
    Route.Handler handler = match.route().handler();
    var _ =
        match
            .admitted()
            .thenComposeAsync(
                pool -> handler.handle(new Request(pool, match.parameters(), body.toByteArray())),
                parser)
            .exceptionally(this::explain)
            .thenAccept(this::encodeAndFinish);
  }

  /** Often called on the protocol loop, so it only hands the work on. */
  private void encodeAndFinish(Response response) {
    if (response.items() > LONG_REPLY_ITEMS) {
      server
          .longWork()
          .execute(
              () -> {
                FullHttpResponse encoded = encode(response);
                thread.execute(() -> finish(encoded));
              });
    } else {
      thread.execute(() -> finish(encode(response)));
    }
  }

  private Response explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof ApiException e) {
      return Response.error(e.error());
    }
    server.log().bug("failed to serve " + head.method() + " " + routed.label(), failure);
    int status = HttpResponseStatus.INTERNAL_SERVER_ERROR.code();
    return Response.error(status, "internal", "the peer failed; its log has the cause");
  }

  private FullHttpResponse encode(Response response) {
    byte[] bytes;
    try {
      bytes = response.body().get();
    } catch (RuntimeException e) {
      return encode(explain(e));
    }
    var status = HttpResponseStatus.valueOf(response.status());
    var encoded =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(bytes));
    var headers = encoded.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, response.contentType());
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    headers.set("x-content-type-options", "nosniff");
    if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
        || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      headers.setInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    response.headers().forEach(headers::set);
    if (!keepAlive) {
      headers.set(HttpHeaderNames.CONNECTION, "close");
    } else if (!head.protocolVersion().isKeepAliveDefault()) {
      headers.set(HttpHeaderNames.CONNECTION, "keep-alive");
    }
    return encoded;
  }

  private void finish(FullHttpResponse encoded) {
    server.release(reservedBytes);
    reply = encoded;
    server
        .observer()
        .served(routed.label(), encoded.status().code(), System.nanoTime() - startNanos);
    onReply.run();
  }
}
