package dev.allot.bench.http;

import dev.allot.api.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Pings every peer in turn, for as long as the run lasts. That keeps two connections to each warm,
 * and reads its clock.
 */
public final class Pinger {
  private static final long PERIOD_MICROS = 20_000_000;

  /** The first round and the last are quick, but not so quick that the pings delay each other. */
  private static final long QUICK_GAP_MICROS = 2000;

  private static final int PINGS_A_ROUND = 4;

  /**
   * One reading of a peer's clock. The true offset is within half the round trip of this one.
   *
   * @param atMicros on the load's clock
   * @param offsetMicros how far the peer's clock is ahead of the load's
   */
  public record Reading(long atMicros, long offsetMicros, long roundTripMicros) {}

  private final LoadThread thread;
  private final List<HttpPeer> peers;
  private final List<List<Reading>> readings = new ArrayList<>();

  public Pinger(LoadThread thread, List<HttpPeer> peers) {
    this.thread = thread;
    this.peers = peers;
    peers.forEach(_ -> readings.add(new ArrayList<>()));
  }

  public void start() {
    long doneMicros = visitAll(this::ping);
    for (int i = 0; i < peers.size(); i++) {
      int peer = i;
      thread.afterMicros(doneMicros + PERIOD_MICROS * peer / peers.size(), () -> keepWarm(peer));
    }
  }

  /** Reads every clock once more. Returns in how many microseconds the last peer is asked. */
  public long pingAll() {
    return visitAll(this::ping);
  }

  /** Spreads one act for each peer over a short time, and returns that time in microseconds. */
  public long visitAll(IntConsumer act) {
    for (int i = 0; i < peers.size(); i++) {
      int peer = i;
      thread.afterMicros(peer * QUICK_GAP_MICROS, () -> act.accept(peer));
    }
    return peers.size() * QUICK_GAP_MICROS;
  }

  /** The best reading of each round. */
  public List<Reading> readings(int peer) {
    return List.copyOf(readings.get(peer));
  }

  private void keepWarm(int peer) {
    ping(peer);
    thread.afterMicros(PERIOD_MICROS, () -> keepWarm(peer));
  }

  /** The first two go together, so that a spare connection is ready when one is in use. */
  private void ping(int peer) {
    peers.get(peer).ping(Reply.of(_ -> {}, _ -> {}));
    read(peer, new ArrayList<>());
  }

  private void read(int peer, List<Reading> round) {
    if (round.size() == PINGS_A_ROUND) {
      Comparator<Reading> quickest = Comparator.comparingLong(Reading::roundTripMicros);
      readings.get(peer).add(Collections.min(round, quickest));
      return;
    }
    long sentAt = thread.nowMicros();
    Consumer<Long> onTime =
        peerMicros -> {
          long roundTrip = thread.nowMicros() - sentAt;
          long midway = sentAt + roundTrip / 2;
          round.add(new Reading(midway, peerMicros - midway, roundTrip));
          read(peer, round);
        };
    peers.get(peer).ping(Reply.of(onTime, _ -> {}));
  }
}
