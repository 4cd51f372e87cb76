package dev.allot.gateway.lane;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Sender;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.view.AuditStamp;

/** Stamps the calls that one incarnation takes. */
public final class AuditStamps {
  private final Loop clock;
  private long nextId;

  public AuditStamps(PeerId self, Loop clock) {
    this.clock = clock;
    nextId = self.bits() >>> 2;
  }

  /** A call whose condition names nobody is the admin's. */
  public AuditStamp next(Precondition condition) {
    nextId += AuditStamp.IDS_PER_CALL;
    return new AuditStamp(
        requireNonNullElse(condition.caller(), Sender.ADMIN.name()),
        Math.max(0, clock.wallMs()),
        nextId);
  }
}
