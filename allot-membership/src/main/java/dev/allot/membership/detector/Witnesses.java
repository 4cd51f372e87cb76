package dev.allot.membership.detector;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.view.Member;
import dev.allot.view.Roster;
import java.util.List;
import java.util.function.Predicate;

/**
 * Who watched each member before the latest run of changes. In a large failure most of them may be
 * lost with it, and its new neighbours have yet to open their links.
 */
public final class Witnesses {
  private static final long RUN_OF_CHANGES_MS = 10_000;

  private final Self self;
  private Roster earlier = Roster.EMPTY;
  private Roster latest = Roster.EMPTY;
  private long renewAtMs;

  public Witnesses(Self self) {
    this.self = self;
  }

  public void membersChanged() {
    if (self.nowMs() >= renewAtMs) {
      earlier = latest;
      renewAtMs = self.nowMs() + RUN_OF_CHANGES_MS;
    }
    latest = self.view().roster();
  }

  boolean allLost(PeerId member) {
    List<Member> witnesses = of(member);
    return !witnesses.isEmpty() && witnesses.stream().map(Member::id).allMatch(this::lost);
  }

  /** Whether most of the member's witnesses are lost or pass the test. */
  boolean mostAreLostOr(PeerId member, Predicate<PeerId> test) {
    List<Member> witnesses = of(member);
    return 2 * witnesses.stream().map(Member::id).filter(test.or(this::lost)).count()
        > witnesses.size();
  }

  private List<Member> of(PeerId member) {
    return (earlier.get(member) == null ? latest : earlier).neighbours(member);
  }

  private boolean lost(PeerId witness) {
    return !self.view().trusts(witness);
  }
}
