package dev.allot.membership.consensus;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Expiring;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.Latest;
import dev.allot.membership.message.MembershipMessage.Present;
import dev.allot.membership.message.MembershipMessage.RollCall;
import dev.allot.membership.message.Petition.Inquiry;
import dev.allot.membership.rules.Quorums;
import dev.allot.view.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Answers inquiries after the latest epoch. If a majority of the voters, asked after the inquiry
 * came, has accepted nothing beyond this view, then no later view had been decided by then.
 */
final class QuorumRead {
  private static final long REPEAT_MS = 300;
  private static final long INQUIRY_LIFE_MS = 3000;
  private static final int MAX_INQUIRIES = 4096;

  private final Self self;
  private final Runnable settle;
  private final Expiring<Inquiry, Inquiry> inquiries;
  private final Set<PeerId> clear = new HashSet<>();
  private final Alarm repeat;

  /** Those that came before the present roll call began. */
  private List<Inquiry> served = List.of();

  private long nonce;

  QuorumRead(Self self, Runnable settle) {
    this.self = self;
    this.settle = settle;
    inquiries = new Expiring<>(self, MAX_INQUIRIES);
    repeat = new Alarm(self, this::tryHarder);
  }

  void take(Inquiry inquiry) {
    inquiries.put(inquiry, inquiry, INQUIRY_LIFE_MS);
    if (served.isEmpty()) {
      begin();
    }
  }

  void viewChanged() {
    if (!served.isEmpty()) {
      begin();
    }
  }

  private void begin() {
    served = inquiries.values();
    clear.clear();
    repeat.cancel();
    nonce = self.random().nextLong();
    if (!served.isEmpty()) {
      callRoll();
    }
  }

  private void callRoll() {
    RollCall call = new RollCall(self.epoch(), nonce, self.address(), false);
    for (Member voter : self.view().voters()) {
      if (!clear.contains(voter.id())) {
        self.send(voter.address(), voter.id(), call);
      }
    }
    repeat.setInMs(REPEAT_MS);
  }

  private void tryHarder() {
    if (served.stream().anyMatch(inquiries::has)) {
      settle.run();
      callRoll();
    } else {
      begin();
    }
  }

  void receive(Present present) {
    if (served.isEmpty() || present.nonce() != nonce) {
      return;
    }
    PeerId voter = present.peer().id();
    boolean unmoved = present.viewId() == self.viewId() && present.vote().accepted() == null;
    if (self.view().voterIds().contains(voter) && (unmoved || present.epoch() < self.epoch())) {
      clear.add(voter);
    }
    if (clear.size() >= Quorums.majority(self.view().voters().size())) {
      served.forEach(this::answer);
      begin();
    }
  }

  private void answer(Inquiry inquiry) {
    inquiries.remove(inquiry);
    self.send(
        inquiry.replyTo(),
        inquiry.asker(),
        new Latest(inquiry.nonce(), self.epoch(), self.address(), null));
    List<Member> ways =
        self.view().voters().stream()
            .filter(voter -> inquiry.overdue() && self.view().trusts(voter.id()))
            .filter(voter -> !voter.id().equals(self.id()) && !voter.id().equals(inquiry.asker()))
            .toList();
    if (!ways.isEmpty()) {
      self.send(
          self.anyOf(ways).address(),
          new Latest(inquiry.nonce(), self.epoch(), self.address(), inquiry));
    }
  }
}
