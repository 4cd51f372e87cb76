package dev.allot.membership.detector;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.FoundSilent;
import dev.allot.membership.message.Petition;
import dev.allot.view.Member;
import dev.allot.view.ProbationChange;
import java.util.List;
import java.util.function.Consumer;

/**
 * Weighs the sentinels' findings. One that loses packets finds many peers silent, so none is
 * believed alone while another answers: a doubted peer needs two, and any other needs most of those
 * that answer.
 */
final class SentinelQuorum {
  private static final long GATHER_MS = 25;

  /** What each sentinel leaves to the one before it, beside the ballot's round trips. */
  private static final long TURN_MS = 60;

  private static final int BALLOT_ROUND_TRIPS = 3;

  /** A sentinel that has lately stalled takes longer than the others. */
  private static final long FINDING_LIFE_MS = 500;

  private static final int MAX_FINDINGS = 16;

  private final Self self;
  private final Consumer<Petition> propose;
  private final Expiring<PeerId, FoundSilent> findings;
  private final Alarm sitting;
  private List<PeerId> sentinels = List.of();
  private long roundTripMs;

  SentinelQuorum(Self self, Consumer<Petition> propose) {
    this.self = self;
    this.propose = propose;
    findings = new Expiring<>(self, MAX_FINDINGS);
    sitting = new Alarm(self, this::sit);
  }

  void hear(PeerId from, FoundSilent finding, List<PeerId> allSentinels, long longestRoundTripMs) {
    sentinels = allSentinels;
    roundTripMs = longestRoundTripMs;
    findings.put(from, finding, FINDING_LIFE_MS + 2 * roundTripMs);
    FoundSilent own = findings.get(self.id());
    if (own != null) {
      sitting.setWithinMs(findings.values().size() >= most(own) ? 0 : GATHER_MS + roundTripMs);
    }
  }

  private long most(FoundSilent own) {
    return sentinels.stream().filter(id -> !own.silent().contains(id)).count() / 2 + 1;
  }

  private void sit() {
    FoundSilent own = findings.get(self.id());
    if (own == null) {
      return;
    }
    Multiset<PeerId> votes = HashMultiset.create();
    findings.values().forEach(finding -> votes.addAll(finding.silent()));
    long most = most(own);
    List<PeerId> silent =
        own.silent().stream()
            .filter(
                id -> votes.count(id) >= (own.doubted().contains(id) ? Math.min(2, most) : most))
            .toList();
    if (own.doubted().stream().anyMatch(silent::contains)) {
      long before =
          sentinels.stream().takeWhile(id -> !id.equals(self.id())).filter(findings::has).count();
      findings.remove(self.id());
      self.afterMs(
          before * (TURN_MS + BALLOT_ROUND_TRIPS * roundTripMs),
          () -> passOver(silent, own.doubted()));
    }
  }

  private void passOver(List<PeerId> silent, List<PeerId> doubted) {
    if (doubted.stream()
        .filter(silent::contains)
        .map(self.view()::member)
        .anyMatch(peer -> peer != null && !peer.silent())) {
      propose.accept(
          new Petition.Amend(new ProbationChange(silent, Member.Probation.SILENT, self.wallMs())));
    }
  }
}
