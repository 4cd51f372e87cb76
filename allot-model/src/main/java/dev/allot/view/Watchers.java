package dev.allot.view;

import dev.allot.env.PeerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Who watches each worker-only peer. A worker ranks the voters by rendezvous hashing of their
 * disks, one zone after another. So a suspicion or a restart moves no worker, and a voter that goes
 * hands its workers to all the others.
 *
 * @param voters those that are members
 * @param zones a number for the zone of each
 */
public record Watchers(List<Member> voters, List<Integer> zones) {
  public static final int PER_WORKER = 2;

  public static Watchers of(List<Member> voters) {
    int level = Zones.partingLevel(voters);
    List<String> names = voters.stream().map(voter -> Zones.at(voter.zone(), level)).toList();
    return new Watchers(voters, names.stream().map(names::indexOf).toList());
  }

  /** The voters that the worker checks in with while they answer. */
  public List<Member> usualOf(PeerId worker) {
    return first(PER_WORKER, worker);
  }

  /** The usual ones, and then those that it turns to. */
  public List<Member> rankedBy(PeerId worker) {
    return first(voters.size(), worker);
  }

  /** The voters that must all miss the worker before it is suspected. */
  public List<Member> answerableFor(PeerId worker) {
    List<Member> usual = usualOf(worker).stream().filter(Watchers::trusted).toList();
    return usual.isEmpty()
        ? rankedBy(worker).stream().filter(Watchers::trusted).limit(1).toList()
        : usual;
  }

  /** The voter that it turns to first, if the view shows that both its usual ones have failed. */
  public Optional<Member> standInFor(PeerId worker) {
    return voters.stream().allMatch(Member::sound)
            || usualOf(worker).stream().anyMatch(Member::sound)
        ? Optional.empty()
        : rankedBy(worker).stream().filter(Member::sound).findFirst();
  }

  private static boolean trusted(Member voter) {
    return voter.state() != Member.State.SUSPECT;
  }

  private List<Member> first(int count, PeerId worker) {
    int size = voters.size();
    long[] lots = new long[size];
    int[] crowding = new int[size];
    for (int i = 0; i < size; i++) {
      lots[i] = new SplittableRandom(worker.bits() ^ voters.get(i).disk()).nextLong();
    }
    List<Member> chosen = new ArrayList<>(count);
    while (chosen.size() < Math.min(count, size)) {
      int best = 0;
      for (int i = 1; i < size; i++) {
        if (crowding[i] < crowding[best]
            || (crowding[i] == crowding[best] && lots[i] > lots[best])) {
          best = i;
        }
      }
      chosen.add(voters.get(best));
      for (int i = 0; i < size; i++) {
        crowding[i] += zones.get(i).equals(zones.get(best)) ? 1 : 0;
      }
      crowding[best] += size;
    }
    return chosen;
  }
}
