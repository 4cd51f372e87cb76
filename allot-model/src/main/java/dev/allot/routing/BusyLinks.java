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
 * own work, so a worker opens links to the owners that it has much to say to, and they answer on
 * those links. Links thus grow with the traffic, and not with the pool.
 */
final class BusyLinks {
  private static final long PERIOD_MS = 1_000;
  private static final int BUSY_MESSAGES_A_PERIOD = 3;

  /** Each handshake takes a millisecond or two of the owner's loop. */
  private static final int NEW_LINKS_A_PERIOD = 2;

  /** Well within the time for which an unused link stays open. */
  private static final long KEEP_MS = 10_000;

  private final Loop loop;
  private final Consumer<PeerId> open;
  private final Multiset<PeerId> sent = LinkedHashMultiset.create();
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

  void sent(PeerId to) {
    sent.add(to);
  }

  void keep(PeerId peer) {
    usableUntilMs.put(peer, loop.nowMs() + KEEP_MS);
  }

  /** A link is used only a period after it was dialled, so that no message waits for it. */
  private void review() {
    opening.forEach(this::keep);
    opening.clear();
    for (Multiset.Entry<PeerId> busiest : Multisets.copyHighestCountFirst(sent).entrySet()) {
      PeerId peer = busiest.getElement();
      if (busiest.getCount() < BUSY_MESSAGES_A_PERIOD) {
        break;
      } else if (has(peer)) {
        keep(peer);
      } else if (opening.size() < NEW_LINKS_A_PERIOD) {
        opening.add(peer);
        open.accept(peer);
      }
    }
    sent.clear();
    long nowMs = loop.nowMs();
    usableUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
  }
}
