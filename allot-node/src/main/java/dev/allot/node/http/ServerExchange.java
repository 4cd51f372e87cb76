package dev.allot.node.http;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.node.http.Accounts.Use;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request and its reply. It lives on the HTTP thread and sends only long work elsewhere. */
final class ServerExchange {

  /**
   * JSON beyond these sizes takes a millisecond or more, which small requests must not wait for.
   */
  private static final int LONG_BYTES = 64 << 10;

  private static final int SLOW_TO_PARSE_BYTES = 8 << 10;
  private static final int LONG_REPLY_ITEMS = 500;

  private static final int REST_PARTS = 4;
  private static final Duration LONGEST_REST = Duration.ofSeconds(2);

  // Estimates of memory.
  private static final int BYTES_PER_REQUEST = 2 << 10;
  private static final int BYTES_PER_HEADER = 150;
  private static final int BYTES_PER_ITEM = 300;
  private static final int BYTES_PER_STRING = 50;
  private static final int MAX_ITEMS_COUNTED = 100_000;

  private static final String UNREAD = "replies that it has not read";
  private static final Set<HttpMethod> METHODS_WITH_BODIES =
      Set.of(HttpMethod.POST, HttpMethod.PUT);

  private final HttpServer server;
  private final Channel connection;
  private final EventLoop thread;
  private final HttpRequest head;
  private final Runnable onReply;
  private final long startNanos = System.nanoTime();
  private final RequestRouter.Outcome routed;
  private final Tab tab;
  private final List<byte[]> body = new ArrayList<>(1);
  private int bodyBytes;
  private int quotes;
  private boolean hasBody;
  private boolean decided;
  private boolean abandoned;
  private BooleanSupplier unwanted = () -> abandoned;
  private boolean keepAlive;
  private @Nullable FullHttpResponse reply;
  private @Nullable Consumer<Channel> successor;

  ServerExchange(HttpServer server, Channel connection, HttpRequest head, Runnable onReply) {
    this.server = server;
    this.connection = connection;
    this.thread = connection.eventLoop();
    this.head = head;
    this.onReply = onReply;
    this.routed = server.router().route(head);
    this.keepAlive = head.decoderResult().isSuccess() && HttpUtil.isKeepAlive(head);
    Accounts accounts = server.accounts();
    String token = routed instanceof RequestRouter.Match match ? match.tokenHash() : "";
    tab = new Tab(requireNonNullElse(accounts.known(token), accounts.strangers));
    tab.add(Use.SMALL, bytesOf(head));
  }

  private static long bytesOf(HttpRequest head) {
    long bytes = BYTES_PER_REQUEST + 2L * head.uri().length();
    for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      bytes += BYTES_PER_HEADER + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  /** Whether its token holds no more than its part of the memory for small things. */
  boolean affordable() {
    return tab.hasRoom(Use.SMALL);
  }

  /** Returns whether the body is wanted. */
  boolean begin() {
    if (routed instanceof RequestRouter.Refusal refusal) {
      refuse(refusal.response());
    } else if (HttpUtil.getContentLength(head, 0L) > maxBodyBytes()) {
      refuseAsTooLarge();
    } else if (routed instanceof RequestRouter.Match match) {
      // A team's token may be found wrong only while the body is coming.
      Executor judge = match.admitted().isDone() ? Runnable::run : thread;
      var _ = match.admitted().whenCompleteAsync((_, failure) -> judged(match, failure), judge);
    }
    return !decided;
  }

  private void judged(RequestRouter.Match match, @Nullable Throwable failure) {
    if (failure != null && !decided) {
      refuse(explain(failure));
    } else if (failure == null && !match.tokenHash().isEmpty() && reply == null && !abandoned) {
      Accounts.Account account = server.accounts().of(match.tokenHash());
      account.used(connection);
      tab.moveTo(account);
    }
  }

  void read(HttpContent content) {
    if (decided) {
      return;
    }
    // No other route reads a body, and those that need no token must not be made to hold one.
    int bytes = METHODS_WITH_BODIES.contains(head.method()) ? content.content().readableBytes() : 0;
    Use use = bodyBytes + bytes > LONG_BYTES ? Use.LONG_BODIES : Use.SMALL;
    if (content.decoderResult().isFailure()) {
      keepAlive = false;
      refuse(
          ApiResponse.error(new ApiError(ApiError.Code.INVALID, "the body is cut or malformed")));
    } else if (bodyBytes + bytes > maxBodyBytes()) {
      refuseAsTooLarge();
    } else if (bodyBytes + bytes > 0 && !tab.hasRoom(use)) {
      refuse(overloaded("requests in progress; nothing was stored"));
    } else if (use == Use.LONG_BODIES && !tab.hasRoom(Use.LONG_REPLIES)) {
      refuse(overloaded(UNREAD + "; nothing was stored"));
    } else {
      keep(ByteBufUtil.getBytes(content.content(), content.content().readerIndex(), bytes), use);
      if (content instanceof LastHttpContent) {
        // Only now, or one body could shut out its own end.
        tab.add(use, BYTES_PER_STRING * Math.min(quotes / 2, (long) StrictJson.MAX_TOKENS));
        serve((RequestRouter.Match) routed);
      }
    }
  }

  private void keep(byte[] piece, Use use) {
    tab.add(use, piece.length);
    body.add(piece);
    bodyBytes += piece.length;
    if (routed instanceof RequestRouter.Match match && match.route().takesBytes()) {
      return;
    }
    for (byte each : piece) {
      quotes += each == '"' ? 1 : 0;
    }
  }

  /** The reply was sent, or never will be. A call in progress holds its memory until it ends. */
  void close() {
    abandoned = true;
    handOver();
    if (!decided || reply != null) {
      decided = true;
      tab.releaseAll();
    }
  }

  /** Whether its reply is the connection's last in HTTP. */
  boolean upgrades() {
    return successor != null;
  }

  /**
   * A successor is also given a connection that has closed, so that it lets go of what it holds.
   */
  private void handOver() {
    Consumer<Channel> next = successor;
    successor = null;
    if (next != null) {
      next.accept(connection);
    }
  }

  /** Null until the reply is ready. */
  @Nullable FullHttpResponse reply() {
    return reply;
  }

  private static ApiResponse overloaded(String what) {
    String message = "this peer holds too many of this token's " + what;
    return ApiResponse.error(new ApiError(ApiError.Code.UNAVAILABLE, message));
  }

  private int maxBodyBytes() {
    return ((RequestRouter.Match) routed).route().maxBodyBytes();
  }

  private void refuseAsTooLarge() {
    String message = "the body is over the limit of " + (maxBodyBytes() >> 20) + " MiB";
    refuse(ApiResponse.error(new ApiError(ApiError.Code.TOO_LARGE, message)));
  }

  private void refuse(ApiResponse response) {
    decided = true;
    // A client that waits for leave to send its body will now never send it.
    keepAlive &= !HttpUtil.is100ContinueExpected(head);
    finish(encode(response));
  }

  private void serve(RequestRouter.Match match) {
    decided = true;
    hasBody = bodyBytes > 0;
    var _ =
        match
            .admitted()
            .whenCompleteAsync(
                (pool, failure) -> {
                  judged(match, failure);
                  if (failure == null) {
                    awaitTurn(match, pool);
                  } else {
                    finish(encode(explain(failure)));
                  }
                },
                thread);
  }

  /** Submissions and waits last long, and are paced where it is known what they cost. */
  private void awaitTurn(RequestRouter.Match match, PoolCalls pool) {
    if (match.tokenHash().isEmpty()) {
      call(match, pool, this::answer);
    } else if (!affordable()) {
      finish(encode(overloaded("requests in progress; nothing was stored")));
    } else if (match.route().costly()) {
      callAndRest(match, pool);
    } else if (hasBody || match.parameters().containsKey("wait")) {
      call(match, pool, this::answer);
    } else if (match.route().method().equals(HttpMethod.GET)) {
      server.repeats().ask(match.tokenHash(), head.uri(), new Read(match, pool));
    } else {
      callInTurn(match, pool, this::answer);
    }
  }

  /** This request, as one whose call others may share. */
  private final class Read implements RepeatedReads.Asker {
    private final RequestRouter.Match match;
    private final PoolCalls pool;

    Read(RequestRouter.Match match, PoolCalls pool) {
      this.match = match;
      this.pool = pool;
    }

    @Override
    public boolean hungUp() {
      return abandoned;
    }

    @Override
    public void call(BooleanSupplier allHungUp, Consumer<ApiResponse> onAnswer) {
      unwanted = allHungUp;
      callInTurn(match, pool, onAnswer);
    }

    @Override
    public void answer(ApiResponse response) {
      ServerExchange.this.answer(response);
    }
  }

  private void callInTurn(
      RequestRouter.Match match, PoolCalls pool, Consumer<ApiResponse> onAnswer) {
    Accounts.Account account = tab.account();
    Consumer<ApiResponse> endTurn = _ -> account.turns.end();
    account.turns.take(() -> call(match, pool, endTurn.andThen(onAnswer)));
  }

  /** The rest keeps one token to a small part of the loop's time. */
  private void callAndRest(RequestRouter.Match match, PoolCalls pool) {
    CallTurns turns = tab.account().costlyTurns;
    turns.take(
        () -> {
          long sinceNanos = System.nanoTime();
          call(
              match,
              pool,
              response -> {
                long restNanos =
                    Math.min(REST_PARTS * (System.nanoTime() - sinceNanos), LONGEST_REST.toNanos());
                var _ = thread.schedule(turns::end, restNanos, TimeUnit.NANOSECONDS);
                answer(response);
              });
        });
  }

  private void call(RequestRouter.Match match, PoolCalls pool, Consumer<ApiResponse> onAnswer) {
    boolean onlyAnswers = head.method().equals(HttpMethod.GET) || match.route().costly();
    if ((unwanted.getAsBoolean() && onlyAnswers)
        || (mustShed() && tab.account().routesShed.contains(routed.label()))) {
      thread.execute(() -> onAnswer.accept(overloaded(UNREAD)));
      return;
    }
    ApiRequest request =
        new ApiRequest(
            pool.calledBy(connection::isActive),
            match.parameters(),
            Bytes.concat(body.toArray(byte[][]::new)),
            head.headers().get(HttpHeaderNames.UPGRADE),
            startNanos);
    Executor parser = bodyBytes > SLOW_TO_PARSE_BYTES ? server.longWork() : Runnable::run;
    body.clear();
    var _ =
        CompletableFuture.completedFuture(request)
            .thenComposeAsync(match.route().handler()::handle, parser)
            .exceptionally(this::explain)
            .thenAcceptAsync(onAnswer, thread);
  }

  private void answer(ApiResponse response) {
    successor = response.successor();
    if (abandoned) {
      tab.releaseAll();
      handOver();
    } else if (response.items() <= LONG_REPLY_ITEMS) {
      FullHttpResponse encoded = encode(response);
      finish(encoded.content().readableBytes() > LONG_BYTES && mustShed() ? shed() : encoded);
    } else if (mustShed()) {
      finish(shed());
    } else {
      tab.add(
          Use.LONG_REPLIES, BYTES_PER_ITEM * Math.min(MAX_ITEMS_COUNTED, (long) response.items()));
      var _ =
          CompletableFuture.supplyAsync(() -> encode(response), server.longWork())
              .thenAcceptAsync(this::finish, thread);
    }
  }

  /** A call with no body is harmless to repeat, so its reply can be dropped. */
  private boolean mustShed() {
    return !hasBody && !tab.hasRoom(Use.LONG_REPLIES);
  }

  private FullHttpResponse shed() {
    tab.account().routesShed.add(routed.label());
    return encode(overloaded(UNREAD));
  }

  private ApiResponse explain(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof ApiException e) {
      return ApiResponse.error(e.error());
    }
    server.log().bug("failed to serve " + head.method() + " " + routed.label(), failure);
    int status = HttpResponseStatus.INTERNAL_SERVER_ERROR.code();
    return ApiResponse.error(status, "internal", "the peer failed; its log has the cause");
  }

  private FullHttpResponse encode(ApiResponse response) {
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
    if (response.successor() != null) {
      response.headers().forEach(headers::set);
      return encoded;
    }
    headers.set(HttpHeaderNames.CONTENT_TYPE, response.contentType());
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    headers.set("x-content-type-options", "nosniff");
    if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
        || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      headers.setInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    if (server.slow()) {
      headers.set("Allot-Slow", "true");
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
    int bytes = encoded.content().readableBytes();
    body.clear();
    tab.release(Use.LONG_BODIES);
    tab.release(Use.LONG_REPLIES);
    tab.add(bytes > LONG_BYTES ? Use.LONG_REPLIES : Use.SMALL, bytes);
    reply = encoded;
    if (abandoned) {
      tab.releaseAll();
    }
    server
        .observer()
        .served(routed.label(), encoded.status().code(), System.nanoTime() - startNanos);
    onReply.run();
  }
}
