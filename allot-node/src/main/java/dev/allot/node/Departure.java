package dev.allot.node;

import dev.allot.log.Log;
import dev.allot.node.loop.NettyLoop;
import dev.allot.peer.Peer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** How a peer process comes to its end. Any thread may start it. */
final class Departure {
  /** Time for the last messages and replies to leave. */
  private static final long LINGER_MS = 100;

  /** The end of a grace period that is kept for leaving, after tasks have been stopped. */
  private static final long LEAVE_MS = 3000;

  private final Peer peer;
  private final NettyLoop loop;
  private final Log log;
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private boolean draining;

  Departure(Peer peer, NettyLoop loop, Log log) {
    this.peer = peer;
    this.loop = loop;
    this.log = log;
  }

  /** Lets running tasks finish, however long they take. */
  void drain() {
    loop.execute(
        () -> {
          if (!draining) {
            draining = true;
            log.say("draining: finishing tasks and handing over duties");
            peer.leave(() -> loop.afterMs(LINGER_MS, () -> end("drained; exiting")));
          }
        });
  }

  /** Drains, but is over when the grace period is, even if the pool cannot agree to it. */
  void within(Duration grace) {
    drain();
    long leaveMs = Math.min(LEAVE_MS, grace.toMillis() / 2);
    loop.execute(
        () -> {
          peer.stopTasks(grace.toMillis() - leaveMs);
          loop.afterMs(
              grace.toMillis(),
              () -> end("the grace period is over; exiting before the pool has let this peer go"));
        });
  }

  private void end(String reason) {
    if (!over.isDone()) {
      log.say(reason);
      over.complete(null);
    }
  }

  void await() {
    over.join();
  }
}
