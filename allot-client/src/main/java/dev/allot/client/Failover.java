package dev.allot.client;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Keeps to one peer while it serves, and moves to the next when it does not, or is slow. */
final class Failover {
  private static final long FIRST_PAUSE_MS = 50;
  private static final long LONGEST_PAUSE_MS = 1_000;

  /** Trying more peers than this without a pause would turn a pool's trouble into a flood. */
  private static final int PEERS_BETWEEN_PAUSES = 3;

  /**
   * Doubles with every second silent peer, so that a call gets through where all of them are slow.
   */
  private static final Duration FIRST_PROBE_LIMIT = Duration.ofSeconds(1);

  private static final int MOST_DOUBLINGS = 4;

  /** What overtakes a change this soon after its read was made at the same time, and not later. */
  private static final Duration SAME_TIME = Duration.ofSeconds(2);

  private final ClientConfig config;
  private final Http http;
  private final Owners owners;
  private final AtomicInteger current;
  private volatile boolean everConnected;

  /** If there is one, even peers that have never answered are waited for, and it is told once. */
  private final @Nullable Consumer<String> onWait;

  private final AtomicBoolean toldOfWait = new AtomicBoolean();

  Failover(ClientConfig config, @Nullable Consumer<String> onWait) {
    this.config = config;
    this.onWait = onWait;
    http = new Http(config);
    owners = new Owners(config, http);
    current = new AtomicInteger(ThreadLocalRandom.current().nextInt(config.urls().size()));
  }

  /** Sends a call that is safe to repeat until it succeeds, fails for good, or patience ends. */
  PeerReply send(Call call) {
    return send(call, new Attempts(false));
  }

  /** As {@link #send(Call)}, but also waits for a peer that does not listen yet. */
  PeerReply sendOnceListening(Call call) {
    return send(call, new Attempts(true));
  }

  private PeerReply send(Call call, Attempts attempts) {
    do {
      PeerReply response = attempts.send(call);
      if (response != null && response.isOk()) {
        return response;
      }
      if (response != null && !response.isTransient()) {
        throw response.failure();
      }
    } while (attempts.prepareNext());
    throw attempts.lastFailure();
  }

  /**
   * Sends a change of lanes, tokens or cordons. Each try names the pool's revision, so one that is
   * left with a stalled peer cannot undo a later change.
   */
  PeerReply change(Call call) {
    Call readRevision = Call.get("/v1/revision");
    Attempts attempts = new Attempts(false);
    Long revisionInDoubt = null;
    do {
      PeerReply response = attempts.send(readRevision);
      long revision = -1;
      if (response != null && response.isOk()) {
        revision = response.body().path("revision").asLong();
        response = attempts.send(call.with("revision", revision));
        if (response != null && response.isOk()) {
          return response;
        }
        if (revisionInDoubt == null
            && (response == null ? attempts.lastWasSent() : response.isTransient())) {
          revisionInDoubt = revision;
        }
      }
      if (response != null && !response.isTransient() && !response.isOvertaken()) {
        throw revisionInDoubt == null || revisionInDoubt == revision
            ? response.failure()
            : inDoubt(response.failure());
      }
    } while (attempts.prepareNext());
    throw revisionInDoubt == null ? attempts.lastFailure() : inDoubt(attempts.lastFailure());
  }

  /**
   * Sends a change that names what {@code reader} has just read. Every try names the same, so none
   * undoes what was done while an earlier one was stalled.
   */
  PeerReply sendAsRead(Supplier<Call> reader) {
    Attempts rounds = new Attempts(false);
    while (true) {
      Call call = reader.get();
      long readAtNs = System.nanoTime();
      try {
        return send(call);
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.OVERTAKEN
            || System.nanoTime() - readAtNs > SAME_TIME.toNanos()
            || rounds.leftMs() <= 0
            || !rounds.pause(FIRST_PAUSE_MS)) {
          throw e;
        }
      }
    }
  }

  /** As {@link #sendAsRead}, for something that has a revision of its own. */
  PeerReply sendAtRevision(Call call, Call readRevision) {
    return sendAsRead(
        () -> call.with("revision", send(readRevision).body().path("revision").asText()));
  }

  private static ApiException inDoubt(ApiException last) {
    return new ApiException(
        ApiError.Code.UNAVAILABLE,
        "the outcome is unknown: a try that got no answer may have made this change, and then: "
            + last.error().message());
  }

  boolean hasOnePeer() {
    return config.urls().size() == 1;
  }

  Attempts begin() {
    return new Attempts(false);
  }

  /** The tries of one call. */
  final class Attempts {
    private long startNs = System.nanoTime();
    private long triedAtNs;
    private int count;
    private int silentPeers;
    private int peerIndex;
    private long pauseMs = FIRST_PAUSE_MS;
    private long retryAfterMs;
    private boolean lastWasSent;
    private @Nullable ApiException peersAnswer;
    private String connectionFailure = "";
    private final boolean peerMayBeStarting;
    private boolean awaitsListener;
    private boolean lastWentToOwner;

    private Attempts(boolean peerMayBeStarting) {
      this.peerMayBeStarting = peerMayBeStarting;
    }

    /**
     * As {@link #send(Call)}, for a call that submits one task. Its first try may go to the owner.
     */
    @Nullable PeerReply submit(Call call, TaskRequest task) {
      URI owner = count == 0 && !lastWentToOwner ? owners.connectedTo(task) : null;
      PeerReply response;
      if (owner == null || owner.equals(config.urls().get(current.get()))) {
        response = send(call);
      } else {
        lastWentToOwner = true;
        response = sendTo(owner, call);
        owners.answered(owner, response);
      }
      if (response != null && response.owner() != null) {
        owners.learn(task.lane(), response.owner());
      }
      return response;
    }

    /** Returns null if no reply came. */
    @Nullable PeerReply send(Call call) {
      count++;
      lastWentToOwner = false;
      peerIndex = current.get();
      triedAtNs = System.nanoTime();
      PeerReply response = sendTo(config.urls().get(peerIndex), call);
      if (count == 1) {
        long nowNs = System.nanoTime();
        startNs = nowNs - patienceSpent(Duration.ofNanos(nowNs - startNs), call.hold()).toNanos();
      }
      if (response != null && response.slow()) {
        moveOn();
      }
      return response;
    }

    private @Nullable PeerReply sendTo(URI peer, Call call) {
      try {
        boolean noOther = hasOnePeer() && !lastWentToOwner;
        PeerReply response =
            noOther ? http.send(peer, call) : http.sendUnlessSilent(peer, call, probeLimit());
        lastWasSent = true;
        everConnected = true;
        retryAfterMs = response.retryAfter().toMillis();
        peersAnswer = response.isOk() ? null : response.failure();
        return response;
      } catch (Http.SilentException e) {
        silentPeers++;
        lastWasSent = e.maybeSent;
        everConnected = true;
        connectionFailure = describe(peer, e);
        return null;
      } catch (IOException e) {
        lastWasSent = !(e instanceof ClientExchange.NotSentException);
        everConnected |= lastWasSent;
        awaitsListener |= (peerMayBeStarting || onWait != null) && isDown(e.getCause());
        connectionFailure = describe(peer, e);
        return null;
      }
    }

    private void moveOn() {
      List<URI> urls = config.urls();
      URI found = http.scouts.foundSince(triedAtNs, urls.get(peerIndex));
      current.compareAndSet(
          peerIndex, found == null ? (peerIndex + 1) % urls.size() : urls.indexOf(found));
    }

    private Duration probeLimit() {
      return FIRST_PROBE_LIMIT.multipliedBy(1L << Math.min(silentPeers / 2, MOST_DOUBLINGS));
    }

    /** Whether the last request may have reached its peer. */
    boolean lastWasSent() {
      return lastWasSent;
    }

    /**
     * Moves to the next peer, after a pause if one is due. Returns false if it is time to give up.
     */
    boolean prepareNext() {
      if (lastWentToOwner) {
        // The usual peer may have gone silent with the owner.
        URI found = http.scouts.foundSince(startNs, config.urls().get(current.get()));
        if (found != null) {
          current.set(config.urls().indexOf(found));
        }
        return !Thread.currentThread().isInterrupted();
      }
      int peers = config.urls().size();
      moveOn();
      long leftMs = leftMs();
      if (Thread.currentThread().isInterrupted()) {
        return false;
      }
      if (!lastWasSent && count < peers) {
        return true;
      }
      // URLs that have never led anywhere are more likely a mistake than an outage.
      if (!(everConnected || awaitsListener) || leftMs <= 0) {
        return false;
      }
      if (!everConnected && onWait != null && !toldOfWait.getAndSet(true)) {
        onWait.accept(connectionFailure);
      }
      if (count % Math.min(peers, PEERS_BETWEEN_PAUSES) == 0) {
        return pause(leftMs);
      }
      return true;
    }

    private long leftMs() {
      return config.patience().minusNanos(System.nanoTime() - startNs).toMillis();
    }

    /** What a peer said explains more than another's silence, so it comes first. */
    ApiException lastFailure() {
      return peersAnswer != null
          ? peersAnswer
          : new ApiException(ApiError.Code.UNAVAILABLE, connectionFailure);
    }

    private boolean pause(long leftMs) {
      long jitteredMs = ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1);
      pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
      try {
        Thread.sleep(Math.min(leftMs, Math.max(jitteredMs, retryAfterMs)));
        return true;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
    }
  }

  /**
   * What a first try takes of the patience. The wait that it asked for is no trouble, and it
   * outlasts the limit on a reply only if this process was stopped.
   */
  static Duration patienceSpent(Duration took, Duration hold) {
    return Duration.ofNanos(Math.clamp(took.minus(hold).toNanos(), 0, Http.REPLY_LIMIT.toNanos()));
  }

  /** As opposed to a wrong name or certificate, which no wait would mend. */
  private static boolean isDown(@Nullable Throwable cause) {
    return cause instanceof ConnectException
        || cause instanceof NoRouteToHostException
        || cause instanceof SocketTimeoutException;
  }

  private String describe(URI peer, IOException failure) {
    int others = config.urls().size() - 1;
    String where = others == 0 ? peer.toString() : peer + " or the other " + others;
    return "cannot reach a peer at " + where + ": " + reasonOf(failure);
  }

  private static String reasonOf(IOException failure) {
    Throwable cause = failure.getCause();
    if (cause instanceof UnknownHostException) {
      return "no such host";
    }
    if (cause instanceof SSLHandshakeException
        && cause.getCause() instanceof CertificateException) {
      return "its certificate is not trusted for that name. Use a URL that `allot peers` shows, or add the name to the peer's --http-name. ALLOT_CA must hold what `allot cert` prints for the pool's present key";
    }
    return String.valueOf(failure.getMessage());
  }
}
