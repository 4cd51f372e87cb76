package dev.allot.membership.consensus;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.Ballot;
import dev.allot.membership.message.MembershipFact.DecreeChosen;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.Outbid;
import dev.allot.membership.message.MembershipMessage.Promised;
import dev.allot.membership.message.MembershipMessage.Proposal;
import dev.allot.membership.message.MembershipMessage.Voted;
import dev.allot.membership.message.Petition.Application;
import dev.allot.membership.message.Vote;
import dev.allot.view.Decree;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The proposer's half of single-decree Paxos, for the view after the one held. It goes on until a
 * decree is chosen, a quorum shows that there is nothing to choose, or it is cancelled.
 */
public final class PaxosRound {
  private static final long FIRST_REPEAT_MS = 200;
  private static final long MAX_REPEAT_MS = 1000;
  private static final long FIRST_BACKOFF_MS = 40;
  private static final long MAX_BACKOFF_MS = 5000;

  /** What differs between founding a pool and changing its view. */
  public interface Question {
    /** Where to ask, given the incarnations that have answered, by their disks. */
    Collection<Address> unanswered(Map<Long, PeerId> answers);

    boolean isQuorum(Map<Long, PeerId> answers);

    /** Called only when no earlier ballot can have chosen a decree. */
    @Nullable Decree propose(List<Application> fromVoters);

    void closed(@Nullable Decree chosen);
  }

  private final Self self;
  private final Question question;
  private final long epoch;
  private final long viewId;
  private final long startedAtMs;
  private final Alarm repeat;
  private final Alarm rebid;
  private final Map<Long, PeerId> answers = new HashMap<>();
  private final Map<Long, Application> applications = new LinkedHashMap<>();
  private Ballot ballot = Ballot.NONE;
  private Ballot highestSeen = Ballot.NONE;
  private Vote latestVote = Vote.NONE;

  /** Null in phase 1. */
  private @Nullable Decree decree;

  private long repeatMs;
  private long backoffMs = FIRST_BACKOFF_MS;

  public PaxosRound(Self self, Question question) {
    this.self = self;
    this.question = question;
    epoch = self.epoch();
    viewId = self.viewId();
    startedAtMs = self.nowMs();
    repeat = new Alarm(self, this::askAgain);
    rebid = new Alarm(self, this::start);
  }

  /** Begins phase 1 of a new ballot. */
  public void start() {
    ballot = self.ballotAbove(highestSeen);
    latestVote = Vote.NONE;
    applications.clear();
    beginPhase(null);
  }

  /** Skips phase 1. Only a view's first voter may, and only once: no ballot is lower than this. */
  void startWithLowestBallot(Decree proposed) {
    ballot = new Ballot(0, self.id());
    beginPhase(proposed);
  }

  private void beginPhase(@Nullable Decree proposed) {
    decree = proposed;
    answers.clear();
    repeatMs = FIRST_REPEAT_MS;
    ask();
  }

  private void ask() {
    Proposal proposal = new Proposal(epoch, viewId, ballot, decree, self.address());
    question.unanswered(answers).forEach(voter -> self.send(voter, proposal));
    repeat.setInMs(repeatMs);
  }

  private void askAgain() {
    repeatMs = Math.min(2 * repeatMs, MAX_REPEAT_MS);
    ask();
    advanceIfQuorum();
  }

  public void receive(PeerId from, MembershipMessage message) {
    switch (message) {
      case Promised promise when promise.viewId() == viewId -> promised(from, promise);
      case Voted vote when vote.viewId() == viewId && vote.ballot().equals(ballot) -> {
        count(vote.disk(), from);
        advanceIfQuorum();
      }
      case Outbid outbid when outbid.viewId() == viewId -> outbid(outbid.promised());
      default -> {}
    }
  }

  private void promised(PeerId from, Promised promise) {
    if (decree != null || !promise.vote().promised().equals(ballot)) {
      return;
    }
    count(promise.disk(), from);
    latestVote = latestVote.orLater(promise.vote());
    if (promise.application() != null) {
      applications.put(promise.disk(), promise.application());
    }
    advanceIfQuorum();
  }

  /** A copy of a voter's data folder answers for the same disk, and must not hide the voter. */
  private void count(long disk, PeerId from) {
    if (self.hasView() && self.view().member(from) != null) {
      answers.put(disk, from);
    } else {
      answers.putIfAbsent(disk, from);
    }
  }

  /** The ballot stays open meanwhile: the other voters may still make a quorum. */
  private void outbid(Ballot promised) {
    boolean first = !highestSeen.above(ballot);
    if (promised.above(ballot) && promised.above(highestSeen)) {
      highestSeen = promised;
      if (first) {
        rebid.setInMs(self.random().nextLong(backoffMs / 2, 2 * backoffMs));
        backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
      }
    }
  }

  private void advanceIfQuorum() {
    if (!question.isQuorum(answers)) {
      return;
    }
    if (decree != null) {
      self.observe(new DecreeChosen(decree));
      close(decree);
      return;
    }
    Decree accepted = latestVote.accepted();
    Decree next =
        accepted != null ? accepted : question.propose(List.copyOf(applications.values()));
    if (next == null) {
      close(null);
    } else {
      beginPhase(next);
    }
  }

  private void close(@Nullable Decree chosen) {
    cancel();
    question.closed(chosen);
  }

  public void cancel() {
    repeat.cancel();
    rebid.cancel();
  }

  public long ageMs() {
    return self.nowMs() - startedAtMs;
  }

  /** Who has answered the present phase, by disk. */
  public Map<Long, PeerId> answers() {
    return Collections.unmodifiableMap(answers);
  }
}
