package dev.allot.client;

import dev.allot.client.process.CallingProcess;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends one call to one peer, once. It uses HttpURLConnection, as HttpClient doubles start-up time.
 *
 * <p>A paused peer's kernel still takes connections, so only a second request can tell it from a
 * peer that is busy with the call, or holds it on purpose. That request is a probe of /healthz.
 */
final class Http {
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(3);
  static final Duration REPLY_LIMIT = Duration.ofSeconds(15);

  private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);
  static final String BYTES = "application/octet-stream";
  static final Call PROBE = Call.get("/healthz");

  /** The JDK lets clients share a connection or a TLS session only if they share its factory. */
  private static final Map<String, SSLSocketFactory> TLS_BY_CA = new ConcurrentHashMap<>();

  private static final SSLSocketFactory PUBLIC_TLS =
      new LayeredTls(_ -> HttpsURLConnection.getDefaultSSLSocketFactory());

  /** The peer did not answer a probe in time. */
  static final class SilentException extends IOException {
    /** Whether the call itself had been started. */
    final boolean maybeSent;

    SilentException(boolean maybeSent) {
      super("it was silent");
      this.maybeSent = maybeSent;
    }
  }

  final Scouts scouts;
  private final CallingProcess caller = CallingProcess.current();
  private final String token;
  private final @Nullable SSLSocketFactory tls;

  /** Lets the threads that wait for one peer share their probes. */
  private final Map<URI, Long> probedAtNs = new ConcurrentHashMap<>();

  Http(ClientConfig config) {
    token = config.token();
    scouts = new Scouts(config.urls(), this::answersProbe);
    if (config.caPem() != null) {
      tls = TLS_BY_CA.computeIfAbsent(config.caPem(), pem -> new LayeredTls(Trust.only(pem)));
    } else if (config.urls().stream().anyMatch(url -> "https".equals(url.getScheme()))) {
      tls = PUBLIC_TLS;
    } else {
      tls = null;
    }
  }

  /** Waits for the reply for as long as any peer may take. */
  PeerReply send(URI peer, Call call) throws IOException {
    if (call.body() instanceof Call.Upgrade upgrade) {
      return upgrade(peer, call, upgrade);
    }
    try (ClientExchange exchange = start(peer, call)) {
      PeerReply response = exchange.await(limitOf(call));
      if (response == null) {
        throw noReply(call);
      }
      return response;
    }
  }

  /**
   * As {@link #send}, but gives up on a peer that leaves a probe unanswered for {@code probeLimit},
   * or while another peer answers one.
   */
  PeerReply sendUnlessSilent(URI peer, Call call, Duration probeLimit) throws IOException {
    if (call.harmlessIfLate()) {
      return sendWhileProbing(peer, call, probeLimit);
    }
    if (isSilent(peer, probeLimit)) {
      throw new SilentException(false);
    }
    return send(peer, call);
  }

  private PeerReply sendWhileProbing(URI peer, Call call, Duration probeLimit) throws IOException {
    long startNs = System.nanoTime();
    long deadlineNs = startNs + limitOf(call).toNanos();
    boolean held = !call.hold().isZero();
    Duration period = held ? PROBE_PERIOD : Scouts.LONGEST_STEP;
    try (ClientExchange exchange = start(peer, call)) {
      PeerReply response = exchange.await(held ? period : scouts.step());
      while (response == null) {
        if (System.nanoTime() - deadlineNs >= 0) {
          throw noReply(call);
        }
        boolean silent = !answeredJustNow(peer) && isSilent(peer, probeLimit);
        response = exchange.await(silent ? Duration.ZERO : period);
        if (silent && response == null) {
          throw new SilentException(true);
        }
      }
      if (!held) {
        scouts.callTookNs(System.nanoTime() - startNs);
      }
      return response;
    }
  }

  private boolean answeredJustNow(URI peer) {
    Long atNs = probedAtNs.get(peer);
    return atNs != null && System.nanoTime() - atNs < scouts.step().toNanos();
  }

  private boolean isSilent(URI peer, Duration limit) {
    long startNs = System.nanoTime();
    try (ClientExchange probe = start(peer, PROBE)) {
      PeerReply reply;
      for (int round = 1; (reply = probe.await(scouts.step())) == null; round++) {
        if (System.nanoTime() - startNs >= limit.toNanos()
            || (round > 1 && scouts.foundSince(startNs, peer) != null)) {
          return true;
        }
        scouts.send(peer, round);
      }
      if (reply.slow()) {
        // It may answer clients and yet not reach its pool.
        scouts.send(peer, 1);
        LockSupport.parkNanos(scouts.step().toNanos());
        return scouts.foundSince(startNs, peer) != null;
      }
      probedAtNs.put(peer, System.nanoTime());
    } catch (IOException _) {
      // A failure is no silence: the call itself meets it too, or goes on unharmed.
    }
    return false;
  }

  private boolean answersProbe(URI peer) {
    try {
      PeerReply reply = send(peer, PROBE);
      return reply.isOk() && !reply.slow();
    } catch (IOException _) {
      return false;
    }
  }

  private PeerReply upgrade(URI peer, Call call, Call.Upgrade upgrade) throws IOException {
    UpgradedConnection connection;
    try {
      connection = UpgradedConnection.to(peer, tls, CONNECT_LIMIT);
    } catch (IOException e) {
      throw new ClientExchange.NotSentException(e);
    }
    try {
      connection.limitSilence(limitOf(call));
      PeerReply reply = connection.upgrade(call, upgrade, token);
      if (reply.isOk()) {
        connection.limitSilence(upgrade.longestSilence());
        upgrade.taker().accept(connection);
      } else {
        connection.close();
      }
      return reply;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }

  private ClientExchange start(URI peer, Call call) throws IOException {
    var connection =
        (HttpURLConnection) peer.resolve(call.target()).toURL().openConnection(Proxy.NO_PROXY);
    if (tls != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
      if (peer.getHost() == null) {
        secure.setHostnameVerifier(Trust.EXACT_NAME);
      }
    }
    connection.setConnectTimeout((int) CONNECT_LIMIT.toMillis());
    connection.setReadTimeout(Math.clamp(limitOf(call).toMillis(), 1, Integer.MAX_VALUE));
    connection.setInstanceFollowRedirects(false);
    connection.setRequestMethod(call.method());
    connection.setRequestProperty("Accept", "application/json");
    if (!token.isEmpty()) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    byte[] body =
        switch (call.body()) {
          case null -> null;
          case byte[] raw -> raw;
          case Call.Encoded encoded -> encoded.json();
          default -> PeerReply.JSON.writeValueAsBytes(call.body());
        };
    if (body == null && !call.method().equals("GET")) {
      body = new byte[0];
    }
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty(
          "Content-Type", call.body() instanceof byte[] ? BYTES : "application/json");
      // Streaming turns off the JDK's silent resend, which would hide that an outcome was lost.
      connection.setFixedLengthStreamingMode(body.length);
    }
    return ClientExchange.start(peer, connection, body, caller);
  }

  private static Duration limitOf(Call call) {
    return REPLY_LIMIT.plus(call.hold());
  }

  private static IOException noReply(Call call) {
    return new IOException("no reply in " + limitOf(call).toSeconds() + " s");
  }
}
