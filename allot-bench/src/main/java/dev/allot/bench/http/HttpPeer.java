package dev.allot.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Json;
import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.client.ClientConfig;
import dev.allot.workload.driver.PeerEndpoint;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.security.cert.CertificateException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One peer's HTTP interface. A single task goes out on the load's own thread, over connections that
 * pings keep warm. Every other call is written and parsed on another thread, so that it cannot hold
 * a watched task up.
 */
public final class HttpPeer implements PeerEndpoint {
  private static final String TIME_HEADER = "Allot-Time-Micros";
  private static final ObjectMapper JSON =
      Json.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  private record Batch(List<TaskRequest> tasks) {}

  private record Submitted(@Nullable List<Submission> tasks) {}

  private interface Reader<T> {
    /** Throws {@link ApiException} if the peer answered with an error. */
    T read(FullHttpResponse reply) throws IOException;
  }

  private final URI url;
  private final String authorization;
  private final LoadThread thread;
  private final Connections quick;
  private final Connections bulk;
  private volatile boolean saysSlow;

  private HttpPeer(URI url, String token, SslContext tls, LoadThread thread) {
    this.url = url;
    this.authorization = "Bearer " + token;
    this.thread = thread;
    SslContext secure = url.getScheme().equals("https") ? tls : null;
    quick = new Connections(url, secure, thread.loop());
    bulk = new Connections(url, secure, thread.nextCarrier());
  }

  /** One for each of the config's URLs. None is dialled yet. */
  public static List<HttpPeer> allOf(ClientConfig config, LoadThread thread) {
    try {
      SslContextBuilder builder = SslContextBuilder.forClient();
      if (config.caPem() != null) {
        builder.trustManager(new ByteArrayInputStream(config.caPem().getBytes(UTF_8)));
      }
      SslContext tls = builder.build();
      return config.urls().stream().map(u -> new HttpPeer(u, config.token(), tls, thread)).toList();
    } catch (SSLException | IllegalArgumentException e) {
      throw ApiException.invalid("the CA file is not a certificate: " + e.getMessage());
    }
  }

  @Override
  public void submit(List<TaskRequest> tasks, Reply<List<Submission>> answer) {
    Connections way = tasks.size() == 1 ? quick : bulk;
    call(way, HttpMethod.POST, "/v1/tasks", new Batch(tasks), HttpPeer::submissions, answer);
  }

  @Override
  public void cancel(String id, Reply<Task> answer) {
    String target = "/v1/tasks/" + URLEncoder.encode(id, UTF_8) + "/cancel";
    call(bulk, HttpMethod.POST, target, null, json(Task.class), answer);
  }

  @Override
  public void results(
      @Nullable String lane, @Nullable String after, long waitMs, Reply<ResultPage> answer) {
    QueryStringEncoder target = new QueryStringEncoder("/v1/results");
    target.addParam("wait", waitMs + "ms");
    if (lane != null) {
      target.addParam("lane", lane);
    }
    if (after != null) {
      target.addParam("after", after);
    }
    get(target.toString(), ResultPage.class, answer);
  }

  @Override
  public void setLanes(Lanes lanes, Reply<Lanes> answer) {
    call(bulk, HttpMethod.PUT, "/v1/lanes", lanes, json(Lanes.class), answer);
  }

  @Override
  public void peers(Reply<Peers> answer) {
    get("/v1/peers", Peers.class, answer);
  }

  @Override
  public void ledger(Reply<LedgerReport> answer) {
    get("/v1/ledger", LedgerReport.class, answer);
  }

  @Override
  public void status(Reply<PoolStatus> answer) {
    get("/v1/status", PoolStatus.class, answer);
  }

  @Override
  public boolean saysSlow() {
    return saysSlow;
  }

  /** Answers with the peer's time of day in microseconds, and warms a connection on the way. */
  public void ping(Reply<Long> answer) {
    call(quick, HttpMethod.GET, "/healthz", null, HttpPeer::time, answer);
  }

  private <T> void get(String target, Class<T> type, Reply<T> answer) {
    call(bulk, HttpMethod.GET, target, null, json(type), answer);
  }

  private <T> void call(
      Connections way,
      HttpMethod method,
      String target,
      @Nullable Object body,
      Reader<T> reader,
      Reply<T> answer) {
    way.send(
        () -> request(method, target, body),
        new Connections.Outcome() {
          @Override
          public void replied(FullHttpResponse reply) {
            saysSlow = reply.headers().contains("Allot-Slow");
            try {
              T value = reader.read(reply);
              thread.execute(() -> answer.ok(value));
            } catch (ApiException e) {
              thread.execute(() -> answer.fail(e.error()));
            } catch (IOException e) {
              failed(e);
            }
          }

          @Override
          public void failed(Throwable cause) {
            boolean distrusted =
                Throwables.getCausalChain(cause).stream()
                    .anyMatch(CertificateException.class::isInstance);
            ApiError.Code code = distrusted ? ApiError.Code.FORBIDDEN : ApiError.Code.UNAVAILABLE;
            String reason = requireNonNullElse(cause.getMessage(), cause.toString());
            thread.execute(() -> answer.fail(new ApiError(code, url + ": " + reason)));
          }
        });
  }

  private FullHttpRequest request(HttpMethod method, String target, @Nullable Object body) {
    byte[] bytes;
    try {
      bytes = body == null ? new byte[0] : JSON.writeValueAsBytes(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, target, Unpooled.wrappedBuffer(bytes));
    request
        .headers()
        .set(HttpHeaderNames.HOST, url.getAuthority())
        .set(HttpHeaderNames.AUTHORIZATION, authorization)
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    return request;
  }

  private static <T> Reader<T> json(Class<T> type) {
    return reply -> {
      if (!reply.status().equals(HttpResponseStatus.OK)) {
        throw errorIn(reply);
      }
      return JSON.readValue(bodyOf(reply), type);
    };
  }

  /** A reply that is not 200 still gives each task's status, unless the whole request failed. */
  private static List<Submission> submissions(FullHttpResponse reply) throws IOException {
    List<Submission> tasks = JSON.readValue(bodyOf(reply), Submitted.class).tasks();
    if (tasks == null) {
      throw errorIn(reply);
    }
    return tasks;
  }

  private static Long time(FullHttpResponse reply) throws IOException {
    String micros = reply.headers().get(TIME_HEADER);
    if (micros == null) {
      throw new IOException("the reply has no " + TIME_HEADER);
    }
    return Long.valueOf(micros);
  }

  private static ApiException errorIn(FullHttpResponse reply) throws IOException {
    ApiError.Code code =
        ApiError.Code.ofHttpStatus(reply.status().code()).orElse(ApiError.Code.UNAVAILABLE);
    String message = JSON.readTree(bodyOf(reply)).path("error").path("message").asText();
    return new ApiException(code, message.isEmpty() ? reply.status().toString() : message);
  }

  private static byte[] bodyOf(FullHttpResponse reply) {
    return ByteBufUtil.getBytes(reply.content());
  }
}
