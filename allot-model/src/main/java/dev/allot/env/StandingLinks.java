package dev.allot.env;

import java.util.Collection;
import java.util.List;

/**
 * Links that one part of a peer keeps open although it may not use them for long. A handshake costs
 * more than a whole start, so no task, failover or election should be the first to need a link.
 */
public final class StandingLinks {
  /** Far within the time for which an unused link stays, as this also retries failed dials. */
  private static final long WARM_EVERY_MS = 5000;

  private final Context context;
  private List<Contact> kept = List.of();

  public StandingLinks(Context context) {
    this.context = context;
    context.loop().everyMs(WARM_EVERY_MS, this::warm);
  }

  /** Opens these links now, and lets those that were kept before fall idle. */
  public void keep(Collection<Contact> contacts) {
    kept = List.copyOf(contacts);
    warm();
  }

  private void warm() {
    kept.forEach(context.network()::warm);
  }
}
