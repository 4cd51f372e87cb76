package dev.allot.routing;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Notices within a tenth of a second that a peer which owes an answer has gone silent. A pool that
 * answers quickly pays no message for this.
 */
final class SilenceWatch {
  private static final long ASK_AFTER_MS = 25;
  private static final long LEAST_PATIENCE_MS = 30;
  private static final long MOST_PATIENCE_MS = 1000;

  private static final long HALF_LIFE_MS = 2000;

  /** At growing intervals, which span the time until a silent peer is suspected. */
  private static final int MOST_DOUBTS = 6;

  /** About half a second. The sentinels replace an owner that has failed well within that. */
  private static final int DOUBTS_UNTIL_LOST = 4;

  private final Loop loop;
  private final Consumer<PeerId> ask;
  private final Consumer<PeerId> doubt;
  private final Map<PeerId, Loop.Timer> awaited = new HashMap<>();
  private final Set<PeerId> lost = new HashSet<>();
  private final Predicate<PeerId> needed;
  private long learntMs;
  private long learntAtMs;

  SilenceWatch(Loop loop, Consumer<PeerId> ask, Consumer<PeerId> doubt, Predicate<PeerId> needed) {
    this.needed = needed;
    this.loop = loop;
    this.ask = ask;
    this.doubt = doubt;
  }

  void expect(PeerId peer) {
    awaited.computeIfAbsent(
        peer, _ -> loop.afterMs(Math.max(ASK_AFTER_MS, patienceMs() / 2), () -> ask(peer, 0)));
  }

  private void ask(PeerId peer, int doubts) {
    if (doubts == DOUBTS_UNTIL_LOST && needed.test(peer)) {
      lost.add(peer);
    }
    if (doubts == MOST_DOUBTS) {
      awaited.remove(peer);
      return;
    }
    ask.accept(peer);
    awaited.put(
        peer,
        loop.afterMs(
            patienceMs() << doubts,
            () -> {
              doubt.accept(peer);
              ask(peer, doubts + 1);
            }));
  }

  /** Whether a peer that is still needed has stayed silent through many doubts. */
  boolean hasLostAny() {
    if (!lost.isEmpty()) {
      lost.removeIf(needed.negate());
    }
    return !lost.isEmpty();
  }

  void heard(PeerId peer) {
    lost.remove(peer);
    Loop.Timer timer = awaited.isEmpty() ? null : awaited.remove(peer);
    if (timer != null) {
      timer.cancel();
    }
  }

  /** One late answer at most doubles the patience. */
  void answerTookMs(long tookMs) {
    learntMs = Math.min(2 * Math.min(tookMs, patienceMs()), MOST_PATIENCE_MS);
    learntAtMs = loop.nowMs();
  }

  /** It fades by itself, as a patient peer asks nobody, and so would never learn better. */
  private long patienceMs() {
    long halvings = Math.min((loop.nowMs() - learntAtMs) / HALF_LIFE_MS, Long.SIZE - 1);
    return Math.max(LEAST_PATIENCE_MS, learntMs >> halvings);
  }
}
