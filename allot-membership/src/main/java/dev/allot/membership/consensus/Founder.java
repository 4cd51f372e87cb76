package dev.allot.membership.consensus;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.membership.local.Alarm;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.membership.message.MembershipMessage.Invitation;
import dev.allot.membership.message.MembershipMessage.NewerView;
import dev.allot.membership.message.Petition.Application;
import dev.allot.membership.rules.Quorums;
import dev.allot.membership.spread.ViewFeed;
import dev.allot.view.AgreedView;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to found the pool. It is Paxos among the peers in the join list, so two attempts at
 * once, or one after another that failed halfway, still make a single pool.
 */
public final class Founder implements PaxosRound.Question {
  /** How long a majority waits for the rest, and for any sign that a pool exists. */
  private static final long GATHER_MS = 1000;

  private static final long TIMEOUT_MS = 8000;

  private final Self self;
  private final ViewFeed feed;
  private final Founding founding;
  private final Reply<View> reply;
  private final Set<Address> named;
  private final Set<Address> electorate;
  private final PaxosRound round;
  private final Alarm timeout;
  private boolean poolSeen;
  private boolean done;

  public Founder(Self self, ViewFeed feed, Founding founding, Reply<View> reply) {
    this.self = self;
    this.feed = feed;
    this.founding = founding;
    this.reply = reply;
    named = new LinkedHashSet<>(self.seeds());
    electorate = new LinkedHashSet<>(named);
    electorate.add(self.address());
    round = new PaxosRound(self, this);
    timeout = new Alarm(self, this::giveUp);
  }

  public void start() {
    if (self.hasView()) {
      viewChanged();
    } else if (self.pool() != 0) {
      failAsFounded();
    } else if (electorate.size() < Quorums.MIN) {
      fail(ApiError.Code.INVALID, "a pool needs 3 peers or more, and --join names only " + named);
    } else {
      timeout.setInMs(TIMEOUT_MS);
      round.start();
    }
  }

  public boolean done() {
    return done;
  }

  public void receive(PeerId from, MembershipMessage message) {
    if (message instanceof NewerView || message instanceof Invitation) {
      // An earlier try of this very request may have founded it, which only its view can tell.
      poolSeen = true;
      round.cancel();
    } else if (!poolSeen) {
      round.receive(from, message);
    }
  }

  @Override
  public Collection<Address> unanswered(Map<Long, PeerId> answers) {
    return electorate;
  }

  @Override
  public boolean isQuorum(Map<Long, PeerId> answers) {
    int ofNamed = answers.size();
    if (!named.contains(self.address()) && answers.containsKey(self.disk().id())) {
      ofNamed--;
    }
    return answers.size() >= Quorums.MIN
        && 2 * ofNamed > named.size()
        && (answers.size() == electorate.size() || round.ageMs() >= GATHER_MS);
  }

  @Override
  public @Nullable Decree propose(List<Application> fromVoters) {
    Set<Address> addresses = new HashSet<>();
    Set<NodeId> nodes = new HashSet<>();
    List<Member> founders =
        fromVoters.stream()
            .map(Application::member)
            .filter(founding::admits)
            .filter(peer -> addresses.add(peer.address()) && nodes.add(peer.node()))
            .toList();
    if (founders.size() < Quorums.MIN) {
      return null;
    }
    return founding.decree(self.random().nextLong(), founders);
  }

  @Override
  public void closed(@Nullable Decree chosen) {
    if (chosen == null) {
      fail(
          ApiError.Code.INVALID,
          "a pool needs 3 peers or more, each with an address and a node id of its own");
    } else {
      feed.announce(chosen, electorate);
    }
  }

  public void viewChanged() {
    AgreedView view = self.view();
    if (founding.made(view)) {
      finish();
      self.disk().whenDurable(() -> reply.ok(view));
    } else {
      failAsFounded();
    }
  }

  private void giveUp() {
    if (poolSeen) {
      fail(ApiError.Code.UNAVAILABLE, "a pool exists, but has not admitted this peer yet");
      return;
    }
    int needed = Math.max(Quorums.MIN, named.size() / 2 + 1);
    fail(
        ApiError.Code.UNAVAILABLE,
        "founding needs %d of the peers at %s to be running, and %d answered"
            .formatted(needed, electorate, round.answers().size()));
  }

  private void failAsFounded() {
    fail(ApiError.Code.CONFLICT, founding.conflict());
  }

  private void fail(ApiError.Code code, String message) {
    finish();
    reply.fail(new ApiError(code, message));
  }

  private void finish() {
    done = true;
    round.cancel();
    timeout.cancel();
  }
}
