package dev.allot.membership.detector;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.rules.Quorums;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When each voter was last known to be alive and connected to this peer, by any path. Every beat
 * carries these ages, a byte each, so a whole minority side notices its loss with no extra message.
 */
public final class VoterLiveness {
  /** Gossip brings a majority's news in 1 to 3 s. Older than this, something is wrong. */
  public static final long ADRIFT_MS = 6000;

  private static final long UNIT_MS = 100;
  private static final int UNKNOWN = 255;
  private static final long MISSED_AFTER_MS = 3000;

  private final Self self;
  private List<PeerId> voters = List.of();
  private long[] heardAtMs = {};
  private int ownSeat = -1;
  private long majorityAtMs;
  private long joinedAtMs = Long.MIN_VALUE;

  public VoterLiveness(Self self) {
    this.self = self;
  }

  public void viewChanged() {
    List<PeerId> next = self.view().voterIds();
    if (voters.isEmpty()) {
      majorityAtMs = self.nowMs();
      // The founders have all just answered, and no vote depends on a worker.
      if (self.epoch() > 1 && !self.workerOnly()) {
        joinedAtMs = self.nowMs();
      }
    }
    if (!next.equals(voters)) {
      heardAtMs = next.stream().mapToLong(this::lastHeard).toArray();
      voters = next;
      ownSeat = voters.indexOf(self.id());
    }
  }

  /** A new voter starts where the majority stands, so a change of seats proves nothing. */
  private long lastHeard(PeerId voter) {
    int seat = voters.indexOf(voter);
    return seat < 0 ? majorityAtMs : heardAtMs[seat];
  }

  /**
   * Takes a neighbour's ages, for the same view, which were true no earlier than the given time.
   */
  void merge(byte[] ages, long asOfMs) {
    for (int seat = 0; seat < Math.min(ages.length, heardAtMs.length); seat++) {
      int age = Byte.toUnsignedInt(ages[seat]);
      if (age != UNKNOWN) {
        heardAtMs[seat] = Math.max(heardAtMs[seat], asOfMs - age * UNIT_MS);
      }
    }
  }

  /** Rounded up, so that no age gets younger by going round in a circle. */
  byte[] ages() {
    long now = self.nowMs();
    byte[] ages = new byte[heardAtMs.length];
    for (int seat = 0; seat < ages.length; seat++) {
      long ageMs = seat == ownSeat ? 0 : now - heardAtMs[seat];
      ages[seat] = (byte) Math.min(Math.ceilDiv(ageMs, UNIT_MS), UNKNOWN);
    }
    return ages;
  }

  /** A worker has only its watchers' word for it. */
  void heardOfMajority(long atMs) {
    majorityAtMs = Math.max(majorityAtMs, atMs);
    Arrays.fill(heardAtMs, majorityAtMs);
  }

  public void tick() {
    if (ownSeat >= 0) {
      heardAtMs[ownSeat] = self.nowMs();
    }
    long[] sorted = heardAtMs.clone();
    Arrays.sort(sorted);
    majorityAtMs = sorted[sorted.length - Quorums.majority(sorted.length)];
  }

  /** For how long each voter has not been heard of. */
  public Map<PeerId, Long> silencesMs() {
    Map<PeerId, Long> silences = new HashMap<>();
    for (int seat = 0; seat < voters.size(); seat++) {
      silences.put(voters.get(seat), self.nowMs() - heardAtMs[seat]);
    }
    return silences;
  }

  /** Such a voter may have died just before, and not be a suspect yet. */
  public boolean unheardSinceJoining(PeerId voter) {
    return !voter.equals(self.id()) && lastHeard(voter) <= joinedAtMs;
  }

  /** Whether the voter has long been silent, by every path, while a majority was heard. */
  public boolean missed(PeerId voter) {
    return lastHeard(voter) < majorityAtMs - MISSED_AFTER_MS;
  }

  /** The latest moment since which a majority of the voters has been heard. */
  public long majorityAtMs() {
    return majorityAtMs;
  }
}
