package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact.DecreeChosen;
import dev.allot.membership.message.MembershipFact.RecoveryForced;
import dev.allot.membership.message.MembershipFact.ViewInstalled;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks membership's safety at every decision, and keeps the history of views. */
public final class Agreement implements Observer {
  private final Map<Long, Long> idByEpoch = new HashMap<>();
  private final Set<PeerId> removed = new HashSet<>();
  private final Set<PeerId> everSuspect = new HashSet<>();
  private AgreedView latest;
  private long latestChosenEpoch;
  private int suspicions;

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    switch (fact) {
      case DecreeChosen(Decree decree) -> {
        oneViewPerEpoch(decree.epoch(), decree.id());
        latestChosenEpoch = Math.max(latestChosenEpoch, decree.epoch());
      }
      case ViewInstalled(AgreedView view) -> {
        oneViewPerEpoch(view.epoch(), view.id());
        if (latest == null || view.epoch() > latest.epoch()) {
          advance(view);
        }
      }
      case RecoveryForced _ -> removed.clear();
      default -> {}
    }
  }

  private void oneViewPerEpoch(long epoch, long id) {
    if (idByEpoch.computeIfAbsent(epoch, _ -> id) != id) {
      throw new AssertionError("two views for epoch " + epoch);
    }
  }

  private void advance(AgreedView view) {
    assertThat(view.members().stream().map(Member::disk)).doesNotHaveDuplicates();
    assertThat(view.members().stream().map(Member::id).filter(removed::contains))
        .as("removed incarnations in epoch %s", view.epoch())
        .isEmpty();
    for (Member before : latest == null ? List.<Member>of() : latest.members()) {
      Member now = view.member(before.id());
      if (now == null) {
        removed.add(before.id());
      } else if (now.state() == State.SUSPECT && before.state() != State.SUSPECT) {
        everSuspect.add(before.id());
        suspicions++;
      }
    }
    latest = view;
  }

  public AgreedView latest() {
    return latest;
  }

  long latestChosenEpoch() {
    return latestChosenEpoch;
  }

  public Set<PeerId> removed() {
    return removed;
  }

  Set<PeerId> everSuspect() {
    return everSuspect;
  }

  /** How many times a member has become suspect. */
  public int suspicions() {
    return suspicions;
  }
}
