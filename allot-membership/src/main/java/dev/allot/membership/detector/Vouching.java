package dev.allot.membership.detector;

import dev.allot.membership.Expiring;
import java.util.List;
import dev.allot.view.Member;
import dev.allot.membership.MembershipMessage;
import dev.allot.env.PeerId;
import dev.allot.membership.Self;
import java.util.function.Supplier;

/**
 * Lets the sentinels speak for an accused peer. While a cut spreads, a voter on its far side may
 * propose, and hear the accusations but not the defence, which goes to the usual proposer.
 */
public final class Vouching {
  private static final long LIFE_MS = 400;
  private static final int MAX_ACCUSED = 4096;

  private record Question(PeerId asker, PeerId subject) {}

  private final Self self;
  private final Polls polls;
  private final Supplier<List<Member>> sentinels;
  private final Expiring<PeerId, PeerId> asked;
  private final Expiring<Question, Question> open;

  Vouching(Self self, Polls polls, Supplier<List<Member>> sentinels) {
    this.self = self;
    this.polls = polls;
    this.sentinels = sentinels;
    asked = new Expiring<>(self, MAX_ACCUSED);
    open = new Expiring<>(self, MAX_ACCUSED);
  }

  /** At a proposer. */
  public void askAfter(PeerId subject) {
    if (!asked.has(subject) && asked.put(subject, subject, LIFE_MS)) {
      sentinels.get().forEach(to -> self.send(to.address(), to.id(), new MembershipMessage.Accused(subject)));
    }
  }

  void receive(PeerId from, MembershipMessage.Accused accused) {
    Question question = new Question(from, accused.peer());
    open.put(question, question, LIFE_MS);
    polls.poll(accused.peer());
  }

  void answered(PeerId subject) {
    for (Question question : open.values()) {
      Member asker = question.subject().equals(subject) ? self.view().member(question.asker()) : null;
      if (asker != null) {
        open.remove(question);
        self.send(asker.address(), asker.id(), new MembershipMessage.Vouched(subject));
      }
    }
  }
}
