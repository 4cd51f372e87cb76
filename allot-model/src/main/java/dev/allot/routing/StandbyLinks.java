package dev.allot.routing;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Contact;
import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.env.StandingLinks;
import dev.allot.view.View;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Keeps links open among all the peers that have seats, as any of them may be an owner in the next
 * view. Dialling every other owner then would take longer than the rest of a takeover.
 */
final class StandbyLinks {
  /** Slow enough that a pool which is starting does not notice the handshakes. */
  private static final long DIAL_EVERY_MS = 250;

  private final Context context;
  private final StandingLinks links;
  private final Set<Contact> kept = new LinkedHashSet<>();
  private final SequencedSet<Contact> toOpen = new LinkedHashSet<>();
  private boolean dialling;

  StandbyLinks(Context context) {
    this.context = context;
    links = new StandingLinks(context);
  }

  void viewChanged(View view) {
    Set<PeerId> seated = new LinkedHashSet<>();
    view.shards().sets().forEach(set -> seated.addAll(set.replicas()));
    toOpen.clear();
    if (seated.contains(context.self())) {
      // One end dials, or each link would cost two handshakes.
      seated.stream()
          .filter(peer -> dials(peer) && view.trusts(peer))
          .forEach(peer -> toOpen.add(requireNonNull(view.member(peer)).contact()));
    }
    if (kept.retainAll(toOpen)) {
      links.keep(kept);
    }
    toOpen.removeAll(kept);
    dialLater();
  }

  /** Each peer dials about half of its links. */
  private boolean dials(PeerId peer) {
    int order = context.self().compareTo(peer);
    return Long.bitCount(context.self().bits() ^ peer.bits()) % 2 == 0 ? order < 0 : order > 0;
  }

  private void dialLater() {
    if (!dialling && !toOpen.isEmpty()) {
      dialling = true;
      context.loop().afterMs(DIAL_EVERY_MS, this::dialOne);
    }
  }

  private void dialOne() {
    dialling = false;
    if (!toOpen.isEmpty()) {
      kept.add(toOpen.removeFirst());
      links.keep(kept);
      dialLater();
    }
  }
}
