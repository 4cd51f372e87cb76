package dev.allot.workload.load;

import dev.allot.api.ApiError;
import dev.allot.api.LedgerReport;
import dev.allot.api.PoolStatus;
import dev.allot.workload.driver.PeerEndpoint;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Waits until every peer is a ready member, every shard is served, and the view has come to rest.
 */
final class Settling {
  private static final long POLL_MS = 250;
  private static final long REST_MICROS = 3_000_000;
  private static final long LIMIT_MICROS = 600_000_000;

  private final Client client;
  private final BooleanSupplier feedsCaughtUp;
  private final IntConsumer onSettled;
  private final Consumer<String> onFailure;
  private final BitSet ready = new BitSet();
  private final BitSet asked = new BitSet();
  private long epoch = -1;
  private long epochSince;
  private String waitingFor = "the first answer";

  /** {@code onSettled} gets the number of shards. */
  Settling(
      Client client,
      BooleanSupplier feedsCaughtUp,
      IntConsumer onSettled,
      Consumer<String> onFailure) {
    this.client = client;
    this.feedsCaughtUp = feedsCaughtUp;
    this.onSettled = onSettled;
    this.onFailure = onFailure;
  }

  String waitingFor() {
    return waitingFor;
  }

  void poll() {
    client.call(client.targets().any(), PeerEndpoint::status, this::take, this::failed);
  }

  private void take(PoolStatus status) {
    if (status.epoch() > epoch) {
      epoch = status.epoch();
      epochSince = client.clock().now();
    }
    int wanted = client.workload().initialPeers().size();
    long unserved = status.shards().stream().filter(shard -> !shard.serving()).count();
    if (!status.ready() || status.peers() < wanted) {
      waitFor("members: " + status.peers() + " of " + wanted + " " + status.waitingFor());
    } else if (unserved > 0 || status.shards().isEmpty()) {
      waitFor(unserved + " shards to be served");
    } else if (client.clock().now() - epochSince < REST_MICROS) {
      waitFor("the view to come to rest, now at epoch " + epoch);
    } else if (ready.cardinality() < client.targets().count()) {
      askTheRest();
      waitFor("peers to be ready: " + ready.cardinality() + " of " + client.targets().count());
    } else if (!feedsCaughtUp.getAsBoolean()) {
      waitFor("the end of the result feed");
    } else {
      openLedger(status.shards().size());
    }
  }

  private void askTheRest() {
    for (int peer = 0; peer < client.targets().count(); peer++) {
      int unsure = peer;
      if (!ready.get(peer) && !asked.get(peer)) {
        asked.set(peer);
        client
            .calls()
            .askIfReady(
                peer,
                isReady -> {
                  asked.clear(unsure);
                  ready.set(unsure, isReady);
                });
      }
    }
  }

  private void openLedger(int shards) {
    client.call(
        client.targets().any(),
        PeerEndpoint::ledger,
        (LedgerReport audit) -> {
          if (audit.unreachableShards().isEmpty()) {
            client.history().audits().open(audit);
            onSettled.accept(shards);
          } else {
            waitFor("the ledger of " + audit.unreachableShards().size() + " shards");
          }
        },
        this::failed);
  }

  private void failed(ApiError error) {
    if (error.code() == ApiError.Code.UNAVAILABLE) {
      waitFor("an answer: " + error.message());
    } else {
      onFailure.accept("the pool turned the load away: " + error.message());
    }
  }

  private void waitFor(String what) {
    waitingFor = what;
    if (client.clock().now() > LIMIT_MICROS) {
      onFailure.accept("the pool did not settle in 10 minutes, waiting for " + what);
    } else {
      client.clock().afterMs(POLL_MS, this::poll);
    }
  }
}
