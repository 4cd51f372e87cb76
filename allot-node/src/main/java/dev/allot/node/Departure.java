package dev.allot.node;

import dev.allot.log.Log;
import dev.allot.node.loop.NettyLoop;
import dev.allot.peer.Peer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How a peer process comes to its end. Any thread may start it. */
final class Departure {
  /** Time for the last messages and replies to leave. */
  private static final long LINGER_MS = 100;

  /** Time for that, and for the process to end. */
  private static final long EXIT_MS = 1_000;

  private final Peer peer;
  private final NettyLoop loop;
  private final Log log;
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();
  private boolean draining;

  private volatile boolean restarting;
  private volatile @Nullable String expelledFor;

  Departure(Peer peer, NettyLoop loop, Duration grace, Log log) {
    this.peer = peer;
    this.loop = loop;
    this.log = log;
    loop.execute(() -> peer.onLeave(grace.toMillis(), this::end));
    loop.execute(
        () -> peer.onDrainAsked(ms -> drain(ms == null ? null : Duration.ofMillis(ms), grace)));
  }

  /**
   * Lets running tasks finish. With a limit, it also stops as on SIGTERM, just in time to be gone
   * by then.
   */
  void drain(@Nullable Duration limit, Duration grace) {
    loop.execute(
        () -> {
          if (!draining) {
            draining = true;
            log.say("draining: finishing tasks and handing over duties");
            peer.drain(this::end);
          }
          if (limit != null) {
            long leftMs = limit.toMillis() - Math.min(EXIT_MS, limit.toMillis() / 2);
            long stopMs = Math.min(leftMs, grace.toMillis());
            loop.afterMs(leftMs - stopMs, () -> within(Duration.ofMillis(stopMs)));
          }
        });
  }

  /** Is over when the grace period is, even if the pool cannot agree to it. */
  void within(Duration grace) {
    loop.execute(
        () -> {
          log.say("stopping: finishing tasks and handing over duties");
          peer.stop(grace.toMillis(), this::end);
        });
  }

  private void end(Peer.Exit exit) {
    String reason =
        switch (exit) {
          case DRAINED -> "drained; exiting";
          case STOPPED -> "stopped; exiting. Keep the data folder, as the pool may need it";
          case RESTARTING -> "stopped; exiting for the service manager to start this peer again";
          case OUT_OF_TIME ->
              "the grace period is over; exiting. Keep the data folder, as the pool may need it";
        };
    loop.afterMs(
        LINGER_MS,
        () -> {
          log.say(reason);
          restarting = exit == Peer.Exit.RESTARTING;
          over.complete(exit == Peer.Exit.DRAINED || !draining);
        });
  }

  /** The pool has revoked this worker, so its tasks end at once. */
  void expel(String cause) {
    expelledFor = cause;
    within(Duration.ZERO);
  }

  /** So that no supervisor starts it again. */
  void requireWelcome() throws MisconfiguredException {
    String cause = expelledFor;
    if (cause != null) {
      throw new MisconfiguredException(
          cause + "; to join anew, start it with another --join-token");
    }
  }

  boolean restarting() {
    return restarting;
  }

  /** Waits for the end, and tells whether the peer did as it was asked. */
  boolean await() {
    return over.join();
  }
}
