package dev.allot.membership.message;

import dev.allot.view.AgreedView;
import dev.allot.view.Decree;

/** What membership reports through {@link dev.allot.env.Trace#observe}. */
public sealed interface MembershipFact {
  /** The peer now holds this view, as a member or not. A worker's is only an excerpt. */
  record ViewInstalled(AgreedView view) implements MembershipFact {}

  /** This disk has synced the view of that epoch. */
  record ViewStored(long epoch) implements MembershipFact {}

  /** A quorum has durably accepted this decree. */
  record DecreeChosen(Decree decree) implements MembershipFact {}

  /** An operator made this view without a quorum. Views after its parent may be forgotten. */
  record RecoveryForced(AgreedView view) implements MembershipFact {}
}
