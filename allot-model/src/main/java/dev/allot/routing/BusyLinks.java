package dev.allot.routing;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The links on which reports and orders pass by the homes. Relaying costs an owner as much as its
 * own work, so it opens links to the workers that report to it most, and they answer on those
 * links. It dials them itself, as thousands that dialled it at once would swamp it.
 */
final class BusyLinks {
  private static final long PERIOD_MS = 1_000;
  private static final int BUSY_MESSAGES_A_PERIOD = 3;

  /** Each handshake takes a millisecond or two of the owner's loop. */
  private static final int NEW_LINKS_A_PERIOD = 16;

  /** Well within the time for which an unused link stays open. */
  private static final long KEEP_MS = 10_000;

  private final Loop loop;
  private final Consumer<PeerId> open;
  private final Multiset<PeerId> reports = LinkedHashMultiset.create();
  private final Map<PeerId, Long> usableUntilMs = new HashMap<>();
  private final List<PeerId> opening = new ArrayList<>();

  BusyLinks(Loop loop, Consumer<PeerId> open) {
    this.loop = loop;
    this.open = open;
    loop.everyMs(PERIOD_MS, this::review);
  }

  boolean has(PeerId peer) {
    return usableUntilMs.containsKey(peer);
  }

  void reported(PeerId worker) {
    reports.add(worker);
  }

  void keep(PeerId peer) {
    usableUntilMs.put(peer, loop.nowMs() + KEEP_MS);
  }

  /** A link is used only well after it was dialled, so that no message waits for it. */
  private void review() {
    opening.forEach(this::keep);
    opening.clear();
    for (Multiset.Entry<PeerId> busiest : Multisets.copyHighestCountFirst(reports).entrySet()) {
      PeerId peer = busiest.getElement();
      if (busiest.getCount() < BUSY_MESSAGES_A_PERIOD) {
        break;
      } else if (has(peer)) {
        keep(peer);
      } else if (opening.size() < NEW_LINKS_A_PERIOD) {
        opening.add(peer);
        loop.afterMs(opening.size() * PERIOD_MS / 2 / NEW_LINKS_A_PERIOD, () -> open.accept(peer));
      }
    }
    reports.clear();
    long nowMs = loop.nowMs();
    usableUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
  }
}
