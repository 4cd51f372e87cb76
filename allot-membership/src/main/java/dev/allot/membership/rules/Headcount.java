package dev.allot.membership.rules;

import dev.allot.env.PeerId;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides whether the pool would work without some of its peers, for every grant and every warning.
 *
 * @param peers the stable members that would run
 * @param votes the seats that those would fill
 * @param seats all the seats, those of suspects and of stopped peers too
 */
record Headcount(int peers, int votes, int seats) {
  /** These fail at once, so that no view can give their seats to others first. */
  static Headcount afterFailureOf(
      Predicate<Member> failing, List<Member> stable, List<Member> voters) {
    List<Member> left = running(stable, failing);
    Set<PeerId> seated = voters.stream().map(Member::id).collect(Collectors.toSet());
    int votes = (int) left.stream().map(Member::id).filter(seated::contains).count();
    return new Headcount(left.size(), votes, voters.size());
  }

  /**
   * These stop in good order, and keep only the seats that {@link Quorums} leaves to such peers.
   */
  static Headcount afterStopOf(Predicate<Member> stopping, List<Member> stable, int seats) {
    int staying = (int) stable.stream().filter(stopping.negate()).count();
    return afterRedraw(
        running(stable, stopping).size(), Math.max(staying, Quorums.seatsToKeep(seats)));
  }

  /** So many run, of so many that have a claim to a seat. */
  static Headcount afterRedraw(int running, int claims) {
    return new Headcount(running, Math.min(running, Quorums.MAX), Math.min(claims, Quorums.MAX));
  }

  private static List<Member> running(List<Member> stable, Predicate<Member> absent) {
    return stable.stream()
        .filter(peer -> peer.state() != Member.State.SUSPECT && !absent.test(peer))
        .toList();
  }

  /** So many more voters fail. */
  Headcount less(int voters) {
    return new Headcount(peers - voters, votes - voters, seats);
  }

  /** Whether they stay in touch, and can agree on the next view. */
  boolean hasMajority() {
    return votes >= Quorums.majority(seats);
  }

  /** Whether they can also keep the shards. */
  boolean works() {
    return hasMajority() && peers >= ReplicaSet.COPIES;
  }
}
