package dev.allot.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Probes other peers while one is late. If they answer and it does not, the fault is not this
 * client's, so it can leave that peer early, and for one that is known to be there.
 */
final class Scouts {
  private static final long LEAST_STEP_NS = Duration.ofMillis(40).toNanos();
  static final Duration LONGEST_STEP = Duration.ofMillis(300);
  private static final int A_ROUND = 3;
  private static final int MOST_ROUNDS = 3;

  private record Find(URI peer, long atNs) {}

  private final List<URI> peers;
  private final Predicate<URI> answers;
  private long usualNs;
  private long sentAtNs = System.nanoTime() - LONGEST_STEP.toNanos();
  private volatile @Nullable Find latest;

  Scouts(List<URI> peers, Predicate<URI> answers) {
    this.peers = peers;
    this.answers = answers;
  }

  /** How long to wait before each probe: twice what calls have lately taken. */
  synchronized Duration step() {
    return usualNs == 0
        ? LONGEST_STEP
        : Duration.ofNanos(Math.clamp(2 * usualNs, LEAST_STEP_NS, LONGEST_STEP.toNanos()));
  }

  synchronized void callTookNs(long tookNs) {
    long countedNs = Math.min(tookNs, 2 * step().toNanos());
    usualNs = usualNs == 0 ? countedNs : usualNs + (countedNs - usualNs) / 8;
  }

  /** The threads that wait for one peer share each round. */
  synchronized void send(URI late, int round) {
    if (round > MOST_ROUNDS || System.nanoTime() - sentAtNs < step().toNanos() / 2) {
      return;
    }
    sentAtNs = System.nanoTime();
    List<URI> others = new ArrayList<>(peers);
    others.removeIf(late::equals);
    Collections.shuffle(others);
    others.stream()
        .limit(A_ROUND)
        .forEach(
            other ->
                ClientExchange.inBackground(
                    () -> {
                      if (answers.test(other)) {
                        latest = new Find(other, System.nanoTime());
                      }
                    }));
  }

  /** A peer other than this one that has answered a scout since then. */
  @Nullable URI foundSince(long sinceNs, URI late) {
    Find find = latest;
    return find != null && find.atNs() - sinceNs > 0 && !find.peer().equals(late)
        ? find.peer()
        : null;
  }
}
