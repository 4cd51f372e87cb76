package dev.allot.routing;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds the links in use that carry nothing, although the pool trusts both ends. Membership leaves
 * those alone, as both peers can still work. Traffic both ways is proof enough, and costs no ping.
 */
final class BrokenLinks {
  private static final long PERIOD_MS = 1_000;

  /** A peer that has failed is suspected by then, so its senders do not all try other ways. */
  private static final int PINGS_UNTIL_BROKEN = 3;

  private static final int IDLE_PERIODS_KEPT = 60;
  private static final long PROVEN_MS = 2_200;

  private final Context context;
  private final Predicate<PeerId> shouldAnswer;
  private final Consumer<PeerId> ping;
  private final Map<PeerId, Traffic> links = new LinkedHashMap<>();

  private static final class Traffic {
    boolean sent;
    boolean heard;
    int unansweredPings;
    int idlePeriods;
    long provenUntilMs = Long.MIN_VALUE;

    boolean broken() {
      return unansweredPings > PINGS_UNTIL_BROKEN;
    }
  }

  BrokenLinks(Context context, Predicate<PeerId> shouldAnswer, Consumer<PeerId> ping) {
    this.context = context;
    this.shouldAnswer = shouldAnswer;
    this.ping = ping;
    context.loop().everyMs(PERIOD_MS, this::review);
  }

  /** Notes that there is something to send on the link, and answers whether it is broken. */
  boolean wanted(PeerId to) {
    Traffic link = links.computeIfAbsent(to, _ -> new Traffic());
    link.sent = true;
    return link.broken();
  }

  boolean broken(PeerId to) {
    Traffic link = links.get(to);
    return link != null && link.broken();
  }

  void heard(PeerId from) {
    Traffic link = links.get(from);
    if (link != null) {
      link.heard = true;
    }
  }

  /** Only an answer clears a doubt, as a link can fail one way. */
  void answered(PeerId from) {
    links.remove(from);
  }

  /** A check-in has shown that the link works both ways, and the next will soon do so again. */
  void proven(PeerId with) {
    Traffic link = links.get(with);
    if (link != null) {
      link.provenUntilMs = context.loop().nowMs() + PROVEN_MS;
    }
  }

  private void review() {
    links.keySet().removeIf(shouldAnswer.negate());
    links.forEach(
        (peer, link) -> {
          if (link.unansweredPings > 0
              || (link.sent && !link.heard && context.loop().nowMs() >= link.provenUntilMs)) {
            if (link.unansweredPings++ == PINGS_UNTIL_BROKEN) {
              context.trace().log(peer + " does not answer, so messages for it go by other peers");
            }
            ping.accept(peer);
          }
          link.idlePeriods = link.sent ? 0 : link.idlePeriods + 1;
          link.sent = false;
          link.heard = false;
        });
    links.values().removeIf(link -> link.idlePeriods > IDLE_PERIODS_KEPT);
  }
}
