package dev.allot.client;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the file store from deleting anything while a backup runs. A backup goes on without it, and
 * fails only if it then misses an object.
 */
final class BackupLease implements AutoCloseable {
  private static final long RENEW_SECONDS = 20;

  private final Failover failover;
  private final String path = "/v1/backup/leases/" + UUID.randomUUID();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  BackupLease(Failover failover) {
    this.failover = failover;
    renew();
    var _ =
        timer.scheduleAtFixedRate(() -> renew(), RENEW_SECONDS, RENEW_SECONDS, TimeUnit.SECONDS);
  }

  /** A refusal is not repeated, as a store that is full refuses it for long. */
  private void renew() {
    Failover.Attempts attempts = failover.begin();
    var call = new Call("PUT", path, null, Duration.ZERO, true);
    PeerReply reply;
    do {
      reply = attempts.send(call);
    } while (reply == null && attempts.prepareNext());
  }

  @Override
  public void close() {
    timer.shutdownNow();
    // It lapses by itself, and the pool may be out of reach.
    var _ = failover.begin().send(new Call("DELETE", path, null, Duration.ZERO, true));
  }
}
