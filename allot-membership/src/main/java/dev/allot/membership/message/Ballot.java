package dev.allot.membership.message;

import dev.allot.env.PeerId;
import java.util.Comparator;

/** A Paxos ballot. Incarnations are never reused, so neither is a ballot. */
public record Ballot(long round, PeerId proposer) implements Comparable<Ballot> {
  public static final Ballot NONE = new Ballot(-1, PeerId.ANY);

  private static final Comparator<Ballot> ORDER =
      Comparator.comparingLong(Ballot::round).thenComparing(Ballot::proposer);

  @Override
  public int compareTo(Ballot other) {
    return ORDER.compare(this, other);
  }

  public boolean above(Ballot other) {
    return compareTo(other) > 0;
  }
}
