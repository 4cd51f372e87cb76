package dev.allot.membership.detector;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.view.Member;
import java.util.HashMap;
import java.util.Map;

/**
 * Each voter calls a suspect worker once, as the worker tries only a few voters by itself, and may
 * be able to reach just this one.
 */
public final class SuspectCalls {
  /** Most suspects that still run are restored by then. */
  private static final long CALL_AFTER_MS = 2000;

  /** Each call may open a link. */
  private static final int CALLS_PER_TICK = 2;

  private final Self self;
  private final LocalHealth health;
  private Map<PeerId, Long> dueAtMs = Map.of();

  public SuspectCalls(Self self, LocalHealth health) {
    this.self = self;
    this.health = health;
  }

  public void tick() {
    if (!self.seated()) {
      return;
    }
    long now = self.nowMs();
    // Workers fall silent for swamped voters too, and handshakes would add to that.
    int callsLeft = health.starved(now) ? 0 : CALLS_PER_TICK;
    Map<PeerId, Long> before = dueAtMs;
    dueAtMs = new HashMap<>();
    for (Member suspect : self.view().roster().suspects()) {
      long atMs = before.getOrDefault(suspect.id(), now + CALL_AFTER_MS);
      if (suspect.workerOnly() && atMs <= now && callsLeft-- > 0) {
        self.send(
            suspect.address(),
            suspect.id(),
            new MembershipMessage.NewerView(self.epoch(), self.address()));
        atMs = Long.MAX_VALUE;
      }
      dueAtMs.put(suspect.id(), atMs);
    }
  }
}
