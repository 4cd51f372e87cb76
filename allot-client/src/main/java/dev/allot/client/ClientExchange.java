package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.allot.api.Output;
import dev.allot.client.process.CallingProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One request on its way. A write to a paused peer can block for good, and has no timeout, so it
 * has a thread of its own. A virtual one would start the JDK's pollers, which delay the JVM's exit
 * by 300 ms.
 */
final class ClientExchange implements AutoCloseable {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform()
              .name("allot-client")
              .daemon()
              .inheritInheritableThreadLocals(false)
              .factory());

  private static final String CUT = "the connection broke within the reply";

  /** The request never left, so the peer surely did not act. */
  static final class NotSentException extends IOException {
    NotSentException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final URI peer;
  private final HttpURLConnection connection;
  private final byte @Nullable [] body;
  private final CallingProcess caller;
  private final FutureTask<PeerReply> outcome = new FutureTask<>(this::run);

  private ClientExchange(
      URI peer, HttpURLConnection connection, byte @Nullable [] body, CallingProcess caller) {
    this.peer = peer;
    this.connection = connection;
    this.body = body;
    this.caller = caller;
  }

  static ClientExchange start(
      URI peer, HttpURLConnection connection, byte @Nullable [] body, CallingProcess caller) {
    if (caller.isGone()) {
      throw new CallingProcess.Gone();
    }
    var exchange = new ClientExchange(peer, connection, body, caller);
    THREADS.execute(exchange.outcome);
    return exchange;
  }

  /** Runs an errand that nobody waits for. */
  static void inBackground(Runnable errand) {
    THREADS.execute(errand);
  }

  /** Null if the peer has not answered after this long. */
  @Nullable PeerReply await(Duration limit) throws IOException {
    try {
      return outcome.get(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(e);
    }
  }

  /** Gives the request up, if it is still open. */
  @Override
  public void close() {
    if (outcome.cancel(false)) {
      // Closing a TLS socket can block as well.
      THREADS.execute(connection::disconnect);
    }
  }

  private PeerReply run() throws IOException {
    try {
      connection.connect();
    } catch (IOException e) {
      throw new NotSentException(e);
    }
    if (outcome.isCancelled() || caller.isGone()) {
      connection.disconnect();
      throw new InterruptedIOException("given up while connecting");
    }
    if (body != null) {
      try (var out = connection.getOutputStream()) {
        out.write(body);
      }
    }
    return read();
  }

  private PeerReply read() throws IOException {
    int status = connection.getResponseCode();
    boolean failed = status >= HttpURLConnection.HTTP_BAD_REQUEST;
    JsonNode json = MissingNode.getInstance();
    Output output = null;
    byte[] bytes = null;
    boolean isCut;
    try (InputStream in = failed ? connection.getErrorStream() : connection.getInputStream()) {
      if (!failed && connection.getHeaderField("Allot-Attempt") != null) {
        output = readOutput(in);
      } else if (!failed
          && Http.BYTES.equals(connection.getContentType())
          && connection.getContentLength() > 0) {
        bytes = readBytes(in);
      } else if (in != null) {
        json = PeerReply.JSON.readTree(in);
      }
      // The JDK takes a break in the headers for their end. It also withholds the body of a 401.
      isCut =
          json.isMissingNode()
              && output == null
              && bytes == null
              && connection.getContentLengthLong() != 0
              && status != HttpURLConnection.HTTP_NO_CONTENT
              && status != HttpURLConnection.HTTP_UNAUTHORIZED;
    } catch (JacksonException e) {
      if (!failed) {
        throw new IOException("the reply is not JSON; is this a peer's --http address?", e);
      }
      isCut = e instanceof JsonEOFException;
    }
    if (isCut) {
      throw new IOException(CUT);
    }
    return new PeerReply(
        peer,
        status,
        json,
        Duration.ofSeconds(connection.getHeaderFieldInt("Retry-After", 0)),
        connection.getHeaderField("Allot-Slow") != null,
        connection.getHeaderField("Allot-Owner"),
        output,
        bytes);
  }

  private byte[] readBytes(InputStream in) throws IOException {
    int length = connection.getContentLength();
    byte[] bytes = new byte[Math.max(0, length)];
    if (in.readNBytes(bytes, 0, bytes.length) != length) {
      throw new IOException(CUT);
    }
    return bytes;
  }

  private Output readOutput(InputStream in) throws IOException {
    byte[] bytes = readBytes(in);
    String ended = connection.getHeaderField("Allot-Ended");
    boolean hasAllHeaders = "true".equals(ended) || "false".equals(ended);
    if (!hasAllHeaders) {
      throw new IOException(CUT);
    }
    String file = connection.getHeaderField("Allot-File");
    return new Output(
        connection.getHeaderFieldInt("Allot-Attempt", 0),
        connection.getHeaderFieldLong("Allot-Offset", 0),
        bytes,
        Boolean.parseBoolean(ended),
        file == null ? null : URLDecoder.decode(file, UTF_8));
  }
}
