package dev.allot.membership.consensus;

import dev.allot.api.ApiError;
import dev.allot.api.AuditAction;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipFact.RecoveryForced;
import dev.allot.membership.message.MembershipMessage.Present;
import dev.allot.membership.message.MembershipMessage.RollCall;
import dev.allot.membership.message.MembershipMessage.WholeView;
import dev.allot.membership.message.Petition.Application;
import dev.allot.membership.message.Vote;
import dev.allot.membership.rules.Quorums;
import dev.allot.membership.rules.ViewDraft;
import dev.allot.view.AgreedView;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.Member.State;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One forced recovery: the only way to a view without a quorum. It takes the latest that the
 * answering peers know, makes them the voters, and marks everyone else as suspect.
 */
public final class ForcedRecovery {
  private static final long LISTEN_MS = 2500;
  static final long REPEAT_MS = 500;

  /** After a longer gap, the peers may have forgotten this recovery and let another one go on. */
  private static final long MAX_GAP_MS = 3 * REPEAT_MS;

  /** The lost disks may have seen later epochs, and no epoch may be used twice. */
  private static final long EPOCH_LEAP = 1_000_000;

  /** Nor may a lane's serial, which shards know it by. This covers the largest lane file. */
  private static final int SERIAL_LEAP = 5_000;

  private final Self self;
  private final Supplier<Stream<Member>> waitingPeers;
  private final boolean confirmed;
  private final AuditStamp stamp;
  private final Reply<String> reply;
  private final Map<Long, Present> byDisk = new LinkedHashMap<>();
  private final RefoundDate date;
  private long nonce;
  private long deadlineMs;
  private long calledAtMs;
  private boolean done;

  public ForcedRecovery(
      Self self,
      Supplier<Stream<Member>> waitingPeers,
      boolean confirmed,
      AuditStamp stamp,
      Reply<String> reply) {
    this.self = self;
    this.waitingPeers = waitingPeers;
    this.confirmed = confirmed;
    this.stamp = stamp;
    this.reply = reply;
    date = new RefoundDate(self);
    nonce = self.random().nextLong();
    calledAtMs = self.nowMs();
    deadlineMs = calledAtMs + LISTEN_MS;
  }

  public boolean done() {
    return done;
  }

  public void start() {
    if (self.nowMs() - calledAtMs > MAX_GAP_MS) {
      // A lower nonce shuts out the answers still on their way, and is not overtaken by the last.
      nonce--;
      byDisk.clear();
      deadlineMs = self.nowMs() + LISTEN_MS;
    }
    calledAtMs = self.nowMs();
    if (self.nowMs() >= deadlineMs) {
      conclude();
      return;
    }
    Set<Address> everyone = wanted();
    if (self.hasView()) {
      self.view().voters().forEach(voter -> everyone.add(voter.address()));
    }
    RollCall call = new RollCall(self.epoch(), nonce, self.address(), confirmed);
    everyone.forEach(to -> self.send(to, call));
    self.afterMs(REPEAT_MS, this::start);
  }

  /** Where an empty peer is meant for this pool. One at a voter's old address may be another's. */
  private Set<Address> wanted() {
    Set<Address> wanted = new LinkedHashSet<>(self.seeds());
    wanted.add(self.address());
    waitingPeers.get().forEach(peer -> wanted.add(peer.address()));
    return wanted;
  }

  public void receive(Present present) {
    if (present.nonce() == nonce && !present.peer().workerOnly()) {
      byDisk.put(present.peer().disk(), present);
      date.hear(present.peer().disk(), present.refoundClockMs());
    }
  }

  private void conclude() {
    // This peer may have learned its own pool and history only since they answered.
    byDisk.values().removeIf(peer -> self.strangerTo(peer.pool(), peer.ancestry()));
    Set<Address> wanted = wanted();
    byDisk.values().removeIf(peer -> peer.pool() == 0 && !wanted.contains(peer.peer().address()));
    if (!self.hasView()) {
      fail(
          ApiError.Code.UNAVAILABLE,
          "no peer that answers remembers the pool; start more of its peers on their data folders");
      return;
    }
    if (byDisk.values().stream().anyMatch(peer -> peer.epoch() > self.epoch())) {
      fail(ApiError.Code.UNAVAILABLE, "this peer is still catching up; try again");
      return;
    }
    Map<Long, PeerId> answers = new HashMap<>();
    byDisk.forEach((disk, present) -> answers.put(disk, present.peer().id()));
    // A quorum of the members alone can admit peers, but runs no tasks until it has.
    if (Quorums.isQuorumOf(self.view().voters(), answers)) {
      succeed("Nothing to force: enough peers answer for the pool to agree by itself.");
      return;
    }
    // Two forced views would part the peers into two histories.
    if (byDisk.values().stream().anyMatch(Present::overtaken)) {
      fail(ApiError.Code.CONFLICT, "a recovery is under way at another peer; see `allot status`");
      return;
    }
    AgreedView base = latestPossible();
    Decree decree = draft(base);
    if (decree == null) {
      fail(ApiError.Code.UNAVAILABLE, whyTooFewAt(ViewDraft.levelAfter(base)));
      return;
    }
    String risk = describeRisk(answers);
    if (confirmed) {
      AgreedView view = base.next(decree);
      self.log("an operator forced recovery. " + risk);
      self.observe(new RecoveryForced(view));
      byDisk.values().forEach(peer -> self.send(peer.peer().address(), new WholeView(view)));
    }
    succeed(risk);
  }

  private String whyTooFewAt(int level) {
    List<Address> unable =
        byDisk.values().stream()
            .map(Present::peer)
            .filter(peer -> !peer.release().speaks(level))
            .map(Member::address)
            .toList();
    return unable.isEmpty()
        ? "recovery needs two running peers, even if one disk is empty"
        : "the pool may have finished its upgrade to level %d; start the peers at %s on a release that speaks it, and try again"
            .formatted(level, unable);
  }

  /** A decree that was accepted may have been chosen, so it is kept. */
  private AgreedView latestPossible() {
    Decree accepted =
        byDisk.values().stream()
            .filter(peer -> peer.viewId() == self.viewId())
            .map(Present::vote)
            .reduce(Vote.NONE, Vote::orLater)
            .accepted();
    return accepted == null ? self.view() : self.view().next(accepted);
  }

  private @Nullable Decree draft(AgreedView base) {
    ViewDraft draft = new ViewDraft(base, date.wallMs());
    base.members().forEach(member -> draft.mark(member.id(), State.SUSPECT));
    int heard = 0;
    for (Present present : byDisk.values()) {
      Member peer = present.peer();
      if (!present.admitted()) {
        List<PeerId> ended = base.roster().incumbents(peer).stream().map(Member::id).toList();
        draft.admit(new Application(peer, base.epoch(), ended, List.of(), false));
      }
      if (present.refoundClockMs() != null || self.disk().justRefounded()) {
        draft.noteRefound();
      }
      draft.mark(peer.id(), State.UP);
      heard += draft.member(peer.id()) == null ? 0 : 1;
    }
    // Drawn at random, in case an earlier forced view was itself lost.
    long epoch = base.epoch() + self.random().nextLong(EPOCH_LEAP, 2 * EPOCH_LEAP);
    draft.amend(new ConfigAmendment.Leap(self.random().nextInt(SERIAL_LEAP, 2 * SERIAL_LEAP)));
    draft.amend(new ConfigAmendment.Recovered(epoch));
    draft.noteForce();
    draft.amend(
        new ConfigAmendment.AuditNoted(
            AuditRecord.ofPool(stamp, AuditAction.POOL_RECOVER, "", "from epoch " + base.epoch())));
    return heard < 2 ? null : draft.finish(self.random().nextLong(), epoch, List.of());
  }

  private String describeRisk(Map<Long, PeerId> answers) {
    List<Member> voters = self.view().voters();
    List<Address> missing =
        voters.stream().filter(v -> !answers.containsKey(v.disk())).map(Member::address).toList();
    return ("Recovery goes on from epoch %d with %d of its %d voters' disks; those at %s are missing."
            + " Whatever only they knew is lost: later changes of lanes, tokens and cordons, the"
            + " tasks and results of lanes that were made since, minted allowance, and where"
            + " shards were moved to, with the tasks stored there since. If they are in fact running"
            + " and only cut off, there will be two pools.")
        .formatted(self.epoch(), voters.size() - missing.size(), voters.size(), missing);
  }

  private void succeed(String outcome) {
    done = true;
    reply.ok(outcome);
  }

  public void fail(ApiError.Code code, String message) {
    done = true;
    reply.fail(new ApiError(code, message));
  }
}
