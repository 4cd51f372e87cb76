package dev.allot.membership.rules;

import dev.allot.env.PeerId;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import dev.allot.view.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Who votes, and how many votes are enough. */
public final class Quorums {
  public static final int MAX = 63;

  /** A pool with fewer members leaves seats vacant, so that one peer never decides alone. */
  public static final int MIN = 3;

  /** The fewest voters that recover without two of their disks, and without one. */
  private static final List<Integer> SPARING = List.of(8, 4);

  private static final Comparator<Member> BY_LOT =
      Comparator.comparingLong(Member::disk).thenComparing(Member::id);

  private Quorums() {}

  public static int majority(int voters) {
    return Math.max(MIN, voters) / 2 + 1;
  }

  /**
   * Whether the seats of suspects, and of peers that may be dead, are all that keeps the pool from
   * sparing one more voter.
   */
  public static boolean strainedBySuspects(AgreedView view, Predicate<Member> unheard) {
    Headcount now = Headcount.afterFailureOf(unheard, view.roster().stable(), view.voters());
    int trusted =
        Headcount.afterFailureOf(_ -> false, view.roster().stable(), view.voters()).votes();
    int stopped =
        (int)
            view.voters().stream()
                .filter(voter -> voter.stopping() && !view.trusts(voter.id()))
                .count();
    Headcount later = Headcount.afterRedraw(trusted, trusted + stoppedSeats(trusted, stopped));
    return later.less(1).hasMajority() && !now.less(1).hasMajority();
  }

  /** How many voters must answer if restarted ones are among them. */
  public static int recoveryQuorum(int voters) {
    return Math.max(majority(voters), Math.ceilDiv(3 * voters, 4));
  }

  /** The fewest seats that can spare as many disks as this many can, up to two. */
  static int seatsToKeep(int voters) {
    return SPARING.stream().filter(seats -> seats <= voters).findFirst().orElse(0);
  }

  /**
   * How many stopped peers keep their seats beside this many members. Without them, a pool whose
   * peers stop one by one would come to depend on every disk of the last few.
   */
  static int stoppedSeats(int members, int stopped) {
    int seats = seatsToKeep(members + stopped);
    while (seats > members && majority(seats) > members) {
      seats = seatsToKeep(seats - 1);
    }
    return Math.max(0, seats - members);
  }

  /**
   * Whether these answers settle a phase of a ballot: a majority of the very incarnations that the
   * view names, whose memory cannot be old, or else three quarters of the voters' disks. Any two
   * such quorums share a voter that has forgotten nothing, while under a quarter of disks are old.
   *
   * <p>The members need not count the seats of stopped peers, if they are still so many that every
   * quorum of disks has more of them than may be old.
   *
   * @param answers the incarnation that answered for each disk
   */
  public static boolean isQuorum(AgreedView view, Map<Long, PeerId> answers) {
    List<Member> voters = view.voters();
    List<Member> members = voters.subList(0, voters.size() - view.stoppedVoters().size());
    int spared = voters.size() - recoveryQuorum(voters.size());
    int mayBeOld = Math.max(1, (voters.size() - 1) / 4);
    return isQuorumOf(voters, answers)
        || (isQuorumOf(members, answers) && disks(members, answers) > spared + mayBeOld);
  }

  public static boolean isQuorumOf(List<Member> voters, Map<Long, PeerId> answers) {
    long survivors =
        voters.stream().filter(voter -> voter.id().equals(answers.get(voter.disk()))).count();
    return survivors >= majority(voters.size())
        || disks(voters, answers) >= recoveryQuorum(voters.size());
  }

  private static long disks(List<Member> voters, Map<Long, PeerId> answers) {
    return voters.stream().filter(voter -> answers.containsKey(voter.disk())).count();
  }

  /**
   * Draws the voters. The lot is the disk's random id, so a restart keeps its seat. A suspect or a
   * stopping peer gets no new seat, and keeps its own only if nobody else is left to take it.
   *
   * <p>A draining peer may vanish before its tasks end, so it gives up its seat as soon as the
   * others are a majority with one to spare. It takes one again only if that would be vacant.
   */
  static List<PeerId> draw(List<Member> members, List<PeerId> previous) {
    Map<PeerId, Integer> seniority = new HashMap<>();
    previous.forEach(voter -> seniority.put(voter, seniority.size()));
    members.stream().filter(Member::silent).forEach(peer -> seniority.replace(peer.id(), MAX));
    // The longest-serving come first, and so propose: they are warm and know the suspects' ages.
    Comparator<PeerId> bySeniority = Comparator.comparing(id -> seniority.getOrDefault(id, MAX));

    Predicate<Member> sitting = member -> seniority.containsKey(member.id());
    List<Member> up = select(members, State.UP, _ -> true);
    List<Member> suspects = select(members, State.SUSPECT, sitting);
    List<Member> stopping = select(members, State.DRAINING, sitting.and(Member::stopping));
    int others = Math.min(up.size() + stopping.size() + suspects.size(), MAX);
    List<Member> leaving =
        up.size() > majority(others) ? stopping : select(members, State.DRAINING, sitting);
    int vacant = Math.max(0, MIN - up.size() - leaving.size() - suspects.size());
    List<Member> recalled =
        select(members, State.DRAINING, sitting.negate()).stream().limit(vacant).toList();

    List<PeerId> voters = new ArrayList<>();
    for (List<Member> eligible : List.of(up, leaving, recalled, suspects)) {
      voters.addAll(
          acrossZones(eligible, MAX - voters.size(), 0).stream().sorted(bySeniority).toList());
    }
    return List.copyOf(voters);
  }

  private static List<Member> select(List<Member> members, State state, Predicate<Member> test) {
    return members.stream().filter(member -> member.state() == state).filter(test).toList();
  }

  /** Takes one from each zone in turn, the larger zones first, and likewise within each. */
  private static List<PeerId> acrossZones(List<Member> eligible, int wanted, int level) {
    if (level == Zones.LEVELS) {
      return eligible.stream().limit(wanted).map(Member::id).toList();
    }
    Map<String, List<Member>> byZone = new LinkedHashMap<>();
    for (Member member : eligible.stream().sorted(BY_LOT).toList()) {
      byZone.computeIfAbsent(Zones.at(member.zone(), level), _ -> new ArrayList<>()).add(member);
    }
    List<List<PeerId>> zones =
        byZone.values().stream()
            .sorted(Comparator.comparingInt(zone -> -zone.size()))
            .map(zone -> acrossZones(zone, wanted, level + 1))
            .toList();
    return IntStream.range(0, wanted)
        .boxed()
        .flatMap(turn -> zones.stream().filter(z -> turn < z.size()).map(z -> z.get(turn)))
        .limit(wanted)
        .toList();
  }
}
