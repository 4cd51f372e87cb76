package dev.allot.workload.load;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.workload.driver.PeerEndpoint;
import dev.allot.workload.format.Workload.Group;
import dev.allot.workload.history.Audits;
import dev.allot.workload.history.History;
import dev.allot.workload.history.Members;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Asks for the members and audits the ledger, seldom in calm and often around a fault. */
final class Watcher {
  private static final long TICK_MS = 250;
  private static final int CALM_TICKS_A_VIEW = 4;
  private static final int CALM_TICKS_AN_AUDIT = 20;
  private static final int ALERT_TICKS_AN_AUDIT = 2;
  private static final long ALERT_MICROS = 30_000_000;

  /** An audit that waits for a dead owner must not hide the moment at which holdings return. */
  private static final int MOST_AUDITS_OPEN = 8;

  private final Client client;
  private final LongSupplier lastFaultAt;
  private final int shards;
  private final boolean slotsFromViews;
  private long lastTroubleAt = Long.MIN_VALUE;
  private long lastAuditAskedAt = Long.MIN_VALUE;
  private int auditsOpen;
  private Map<String, Group> liveInView = Map.of();

  Watcher(Client client, LongSupplier lastFaultAt, int shards, boolean slotsFromViews) {
    this.client = client;
    this.lastFaultAt = lastFaultAt;
    this.shards = shards;
    this.slotsFromViews = slotsFromViews;
  }

  void start() {
    tick(0);
  }

  void askForMembers(Runnable afterwards) {
    long askedAt = client.clock().now();
    client.call(
        client.targets().steady(),
        PeerEndpoint::peers,
        (Peers view) -> {
          take(view, askedAt);
          afterwards.run();
        },
        _ -> afterwards.run());
  }

  /** Audits on the larger side. The outcome is empty if the peer gave no answer. */
  void audit(Consumer<Optional<LedgerReport>> afterwards) {
    long askedAt = client.clock().now();
    auditAt(
        client.targets().steady(),
        audit -> {
          if (audit.isPresent() && askedAt >= lastAuditAskedAt) {
            lastAuditAskedAt = askedAt;
            client.history().members().saw(audit.get(), askedAt, client.clock().now());
          }
          afterwards.accept(audit);
        });
  }

  private void tick(long count) {
    client.clock().afterMs(TICK_MS, () -> tick(count + 1));
    long calmSince = client.clock().now() - ALERT_MICROS;
    boolean alert = Math.max(lastTroubleAt, lastFaultAt.getAsLong()) > calmSince;
    if (alert || count % CALM_TICKS_A_VIEW == 0) {
      askForMembers(() -> {});
    }
    int ticksAnAudit = alert ? ALERT_TICKS_AN_AUDIT : CALM_TICKS_AN_AUDIT;
    if (count % ticksAnAudit == 0 && auditsOpen < MOST_AUDITS_OPEN) {
      audit(audit -> audit.filter(_ -> client.targets().networkIsSplit()).ifPresent(this::compare));
    }
  }

  private void compare(LedgerReport largerSide) {
    Audits audits = client.history().audits();
    auditAt(
        client.targets().onSmallerSide(),
        audit ->
            audit.ifPresent(
                other -> audits.sawBothSides(largerSide, other, shards, client.clock().now())));
  }

  private void auditAt(int peer, Consumer<Optional<LedgerReport>> afterwards) {
    auditsOpen++;
    Consumer<Optional<LedgerReport>> onOutcome =
        audit -> {
          auditsOpen--;
          audit.ifPresent(report -> client.history().audits().saw(report, client.clock().now()));
          afterwards.accept(audit);
        };
    client.call(
        peer,
        PeerEndpoint::ledger,
        (LedgerReport audit) -> onOutcome.accept(Optional.of(audit)),
        _ -> onOutcome.accept(Optional.empty()));
  }

  private void take(Peers view, long askedAt) {
    long now = client.clock().now();
    Members members = client.history().members();
    if (!members.saw(view, askedAt, now)) {
      return;
    }
    List<Peers.Peer> live =
        view.peers().stream().filter(peer -> !peer.state().equals("suspect")).toList();
    if (live.size() < view.peers().size() || members.removedPeerStillHolds()) {
      lastTroubleAt = now;
    }
    if (slotsFromViews) {
      recordLiveness(live, liveInView.isEmpty() ? 0 : now);
    }
  }

  private void recordLiveness(List<Peers.Peer> live, long now) {
    Map<String, Group> before = liveInView;
    liveInView = new TreeMap<>();
    live.forEach(
        peer ->
            liveInView.put(
                peer.address(),
                new Group(
                    1,
                    peer.slots(),
                    requireNonNullElse(peer.labels(), List.of()),
                    "",
                    null,
                    0,
                    peer.devices())));
    recordMissing(before, liveInView, now, false);
    recordMissing(liveInView, before, now, true);
  }

  private void recordMissing(
      Map<String, Group> peers, Map<String, Group> from, long now, boolean live) {
    peers.forEach(
        (address, group) -> {
          if (!group.equals(from.get(address))) {
            client.history().liveness().add(new History.Liveness(now, address, group, live));
          }
        });
  }
}
