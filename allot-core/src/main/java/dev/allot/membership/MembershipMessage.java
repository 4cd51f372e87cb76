package dev.allot.membership;

import dev.allot.env.Message;

/** The messages of membership. */
public sealed interface MembershipMessage extends Message {
  /** Asks for a sign of life. */
  record Probe(long epoch) implements MembershipMessage {}
}
