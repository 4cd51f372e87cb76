package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends one call to one peer, once. It uses HttpURLConnection, as HttpClient doubles start-up time.
 */
final class Http {
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(3);
  private static final Duration REPLY_LIMIT = Duration.ofSeconds(15);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("allot-client").daemon().factory());

  /** No connection was made, so the peer surely did not act. */
  static final class NotSentException extends IOException {
    NotSentException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final String token;
  private final @Nullable SSLSocketFactory tls;

  Http(ClientConfig config) {
    token = config.token();
    tls = config.caPem() == null ? null : trusting(config.caPem());
  }

  /**
   * A write to a paused peer can block for good, and has no timeout, so the exchange has a thread
   * of its own. A virtual one would start the JDK's pollers, which delay the JVM's exit by 300 ms.
   */
  Response send(URI peer, Call call) throws IOException {
    Duration limit = REPLY_LIMIT.plus(call.hold());
    var connection =
        (HttpURLConnection) peer.resolve(call.target()).toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout(Math.clamp(limit.toMillis(), 1, Integer.MAX_VALUE));
    var exchange = new FutureTask<>(() -> exchange(connection, peer, call));
    THREADS.execute(exchange);
    try {
      return exchange.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new IOException("no reply in " + limit.toSeconds() + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(e);
    } finally {
      if (!exchange.isDone()) {
        // Closing a TLS socket can block as well.
        THREADS.execute(connection::disconnect);
      }
    }
  }

  private Response exchange(HttpURLConnection connection, URI peer, Call call) throws IOException {
    if (tls != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
    }
    connection.setConnectTimeout((int) CONNECT_LIMIT.toMillis());
    connection.setInstanceFollowRedirects(false);
    connection.setRequestMethod(call.method());
    connection.setRequestProperty("Accept", "application/json");
    if (!token.isEmpty()) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    byte[] body = call.body() == null ? null : Response.JSON.writeValueAsBytes(call.body());
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      // Streaming turns off the JDK's silent resend, which would hide that an outcome was lost.
      connection.setFixedLengthStreamingMode(body.length);
    }
    try {
      connection.connect();
    } catch (IOException e) {
      throw new NotSentException(e);
    }
    if (body != null) {
      try (var out = connection.getOutputStream()) {
        out.write(body);
      }
    }
    return read(peer, connection);
  }

  private static Response read(URI peer, HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    boolean failed = status >= HttpURLConnection.HTTP_BAD_REQUEST;
    JsonNode body = MissingNode.getInstance();
    try (InputStream in = failed ? connection.getErrorStream() : connection.getInputStream()) {
      if (in != null) {
        body = Response.JSON.readTree(in);
      }
    } catch (JacksonException e) {
      if (!failed) {
        throw new IOException("the reply is not JSON; is this a peer's --http address?", e);
      }
    }
    return new Response(
        peer, status, body, Duration.ofSeconds(connection.getHeaderFieldInt("Retry-After", 0)));
  }

  private static SSLSocketFactory trusting(String pem) {
    try {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      var in = new ByteArrayInputStream(pem.getBytes(UTF_8));
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      if (store.size() == 0) {
        throw new GeneralSecurityException("it is empty");
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException(
          "the CA file is not a certificate (" + e.getMessage() + "); `allot cert` prints one", e);
    }
  }
}
