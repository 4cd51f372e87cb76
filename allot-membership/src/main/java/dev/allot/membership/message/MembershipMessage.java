package dev.allot.membership.message;

import dev.allot.api.Since;
import dev.allot.env.Address;
import dev.allot.env.Message;
import dev.allot.env.PeerId;
import dev.allot.membership.message.Petition.Application;
import dev.allot.membership.message.Petition.Inquiry;
import dev.allot.view.AgreedView;
import dev.allot.view.Ancestry;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Decree;
import dev.allot.view.Excerpt;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of membership. An {@code epoch} is that of the sender's view, or zero. */
public sealed interface MembershipMessage extends Message {

  /**
   * A sign of life between neighbours.
   *
   * @param sentAtMs by the sender's clock, for the receiver to echo
   * @param nextInMs when to expect the next one
   * @param echoMs the {@code sentAtMs} of the receiver's last beat
   * @param heldMs how long ago that one came, or -1 if none has
   * @param voterAges see {@code VoterLiveness}
   * @param roundTripMs see {@code Sluggishness.ownMs}
   * @param replyTo set if it wants an answer at once
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and sent too often to box.
  record Beat(
      long epoch,
      long sentAtMs,
      long nextInMs,
      long echoMs,
      long heldMs,
      byte[] voterAges,
      long roundTripMs,
      @Nullable Address replyTo,
      @Since(7) @Nullable Delays delays)
      implements MembershipMessage {}

  /**
   * How long a stable peer has lately stalled and synced, and waited for a core in a second. Each
   * is -1 if that is not known.
   */
  @Since(7)
  record Delays(long stallMs, long syncMs, long coreWaitMs) {}

  /** Tells a sentinel that these peers have left the sender without an answer. */
  record Doubt(List<PeerId> peers) implements MembershipMessage {}

  /** A sentinel asks for an answer at once, and passes on what false alarms have taught it. */
  record Poll(long sentAtMs, long patienceMs, long zonePatienceMs) implements MembershipMessage {}

  /** The answer to a poll. */
  record Polled(long echoMs) implements MembershipMessage {}

  /** What a sentinel tells the others when doubted peers have not answered it either. */
  record FoundSilent(List<PeerId> doubted, List<PeerId> silent) implements MembershipMessage {}

  /**
   * A worker's sign of life to one of its watchers.
   *
   * @param nextInMs when to expect the next one
   * @param hears whether that watcher's answers reach it, without which it counts as silent
   * @param briefer the watcher from which it wants the news of later views, or any
   */
  record CheckIn(
      long epoch, long sentAtMs, long nextInMs, boolean hears, PeerId briefer, Address replyTo)
      implements MembershipMessage {}

  /**
   * The watcher's answer.
   *
   * @param epoch the least that the worker should have
   * @param majorityAgeMs for how long the watcher has not heard of a majority of the voters
   * @param crowded true if it watches so many that they should come half as often, or else null
   */
  record CheckedIn(
      long epoch,
      long echoMs,
      long majorityAgeMs,
      Address watcher,
      @Since(7) @Nullable Boolean crowded)
      implements MembershipMessage {}

  /** Petitions on their way to a proposer. With none, it only asks for a receipt. */
  record Petitions(
      long pool,
      Ancestry ancestry,
      long epoch,
      Address replyTo,
      long sentAtMs,
      List<Petition> petitions)
      implements MembershipMessage {}

  /** The voter on this disk has the petitions, or, if not {@code taken}, cannot help. */
  record PetitionReceipt(long disk, long sentAtMs, boolean taken) implements MembershipMessage {}

  /**
   * The answer to an inquiry: no later epoch had been decided when it was made.
   *
   * @param passOnTo set if the receiver is only a way around a broken link
   */
  record Latest(long nonce, long epoch, Address holder, @Nullable Inquiry passOnTo)
      implements MembershipMessage {}

  /** Paxos, on the view that follows {@code viewId}: phase 1, or phase 2 if there is a decree. */
  record Proposal(long epoch, long viewId, Ballot ballot, @Nullable Decree decree, Address replyTo)
      implements MembershipMessage {}

  /**
   * A durable answer to phase 1. A voter that is not a member also applies to become one.
   *
   * @param refoundClockMs as in {@link Present}
   */
  record Promised(
      long viewId,
      long disk,
      Vote vote,
      @Nullable Application application,
      @Since(6) @Nullable Long refoundClockMs)
      implements MembershipMessage {}

  /** A durable answer to phase 2. */
  record Voted(long viewId, long disk, Ballot ballot) implements MembershipMessage {}

  /** The voter has promised this higher ballot. */
  record Outbid(long viewId, Ballot promised) implements MembershipMessage {}

  /**
   * Asks how a peer stands, and binds it to nothing.
   *
   * @param forcing whether the asker is about to force a view
   */
  record RollCall(long epoch, long nonce, Address replyTo, boolean forcing)
      implements MembershipMessage {}

  /**
   * The answer to a roll call.
   *
   * @param overtaken whether another peer is about to force a view too, and has the lower nonce
   * @param refoundClockMs its date, if no view has admitted its folder since that was refounded
   */
  record Present(
      long nonce,
      long pool,
      Ancestry ancestry,
      long epoch,
      long viewId,
      Member peer,
      boolean admitted,
      Vote vote,
      boolean overtaken,
      @Since(6) @Nullable Long refoundClockMs)
      implements MembershipMessage {}

  /** Asks a voter to take the room for a large change, before that is proposed. */
  record MakeRoom(long nonce, int bytes, Address replyTo) implements MembershipMessage {}

  /** The voter on this disk has taken it. */
  record RoomMade(long nonce, long disk) implements MembershipMessage {}

  /** Decided steps, in order. */
  record Decided(List<Decree> decrees, Address holder)
      implements MembershipMessage, Message.ViewNews {}

  /** A view for a peer that is too far behind for decrees. */
  record WholeView(AgreedView view) implements MembershipMessage, Message.ViewNews {}

  /**
   * A view for a worker: the parts of its {@link Excerpt} that have changed.
   *
   * @param sinceEpoch the least that the worker must have, or zero if nothing is left out
   * @param poolConfig null unless nothing is left out
   */
  record Briefing(
      long pool,
      long sinceEpoch,
      long epoch,
      long viewId,
      Member worker,
      Excerpt.@Nullable Keepers keepers,
      List<Decree.ShardChange> owners,
      @Nullable PoolConfig poolConfig,
      List<ConfigStep> configSteps,
      Address holder)
      implements MembershipMessage, Message.ViewNews {}

  /** What the view of that epoch changed in the configuration. */
  record ConfigStep(long epoch, List<ConfigAmendment> amendments) {}

  /** The holder has reached this epoch, and can be asked for it. */
  record NewerView(long epoch, Address holder) implements MembershipMessage {}

  /** Asks for whatever follows this view. */
  record FetchView(
      long pool,
      Ancestry ancestry,
      long epoch,
      long viewId,
      boolean admitted,
      boolean workerOnly,
      Address replyTo)
      implements MembershipMessage {}

  /**
   * The receiving incarnation is not a member, and never will be again.
   *
   * @param drained the pool let it go after a drain
   */
  record Dismissed(Address by, boolean drained) implements MembershipMessage {}

  /**
   * A peer that is not a member looks for the pool.
   *
   * @param pool the pool that its disk belongs to, or zero
   * @param application set once it has been invited
   */
  record Knock(
      Member peer, long pool, Ancestry ancestry, long epoch, @Nullable Application application)
      implements MembershipMessage {}

  /**
   * A member will sponsor the peer that knocked.
   *
   * @param incumbents the members with its disk, node id or address
   * @param restarted as in a {@link Referral}
   * @param witnesses the neighbours that it must first show it can reach
   * @param stuckBecause for an operator: why the sponsor gets no view agreed, or empty
   */
  record Invitation(
      long epoch,
      List<Member> incumbents,
      List<Sighting> restarted,
      List<Member> witnesses,
      Address sponsor,
      String stuckBecause)
      implements MembershipMessage {}

  /**
   * The peer that knocked should wait, and then try {@code next} or another of its contacts.
   *
   * @param restarted voters' disks that have knocked too, with their present addresses
   * @param reason for an operator
   * @param turnedAway whether the pool is at work in another history, which that peer's does not
   *     undo
   */
  record Referral(
      @Nullable Address next,
      long waitMs,
      List<Sighting> restarted,
      String reason,
      boolean turnedAway)
      implements MembershipMessage {
    public Referral(@Nullable Address next, long waitMs, List<Sighting> restarted, String reason) {
      this(next, waitMs, restarted, reason, false);
    }
  }

  /** Where a voter's disk knocked from, that long ago. */
  record Sighting(Member voter, long ageMs) {}

  /** Tells a seed that is missing from the pool where to knock. */
  record Beckon(Address member) implements MembershipMessage {}
}
