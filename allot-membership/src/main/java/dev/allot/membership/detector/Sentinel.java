package dev.allot.membership.detector;

import dev.allot.membership.Alarm;
import java.util.Comparator;
import java.util.function.Consumer;
import dev.allot.membership.Expiring;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import dev.allot.view.Member;
import dev.allot.membership.MembershipMessage;
import dev.allot.env.PeerId;
import dev.allot.membership.Petition;
import dev.allot.view.ProbationChange;
import dev.allot.membership.Self;
import java.util.Set;
import java.util.stream.Stream;
import dev.allot.view.Zones;
import static java.util.Objects.requireNonNull;

/**
 * Takes a silent owner's shards away long before it can be suspected. Three voters in different
 * zones are sentinels. On a doubt, each polls the owner, and then everyone with a seat or a vote, so
 * that one view passes over all the silent. The first sentinel that is not among them proposes it.
 *
 * <p>No promise rests on this, and whatever it leaves alone is suspected as usual.
 */
public final class Sentinel {
  private static final int SENTINELS = 3;
  private static final long STEP_MS = 20;

  /** What each sentinel leaves to the one before it, beside the ballot's round trips. */
  private static final long TURN_MS = 60;
  private static final int BALLOT_ROUND_TRIPS = 3;
  private static final long VERDICT_LIFE_MS = 1000;
  private static final int MAX_VERDICTS = 4096;
private static final long MOST_ALLOWANCE_MS = 500;

  private final Self self;
  private final LocalHealth health;
  private final Consumer<Petition> propose;
  private final Polls polls;
  private final Probations probations;
  private final Alarm step;
  private final Set<PeerId> doubted = new LinkedHashSet<>();
  private final Expiring<PeerId, PeerId> foundSilent;
  private boolean onDuty;
  private boolean polledAll;
  private long steppedAtMs;

  /** {@code propose} starts a ballot here, and {@code submit} at the usual proposer. */
  public Sentinel(Self self, LocalHealth health, Consumer<Petition> propose, Consumer<Petition> submit) {
    this.self = self;
    this.health = health;
    this.propose = propose;
    polls = new Polls(self, health);
    probations = new Probations(self, polls, submit);
    step = new Alarm(self, this::step);
    foundSilent = new Expiring<>(self, MAX_VERDICTS);
  }

  /** The first voter of each zone, and then of any. */
  private List<Member> sentinels() {
    List<Member> voters = self.view().voters().stream().filter(voter -> self.view().trusts(voter.id())).toList();
    int level = Zones.partingLevel(voters);
    Map<String, Member> firsts = new LinkedHashMap<>();
    voters.forEach(voter -> firsts.putIfAbsent(Zones.at(voter.zone(), level), voter));
    return Stream.concat(firsts.values().stream(), voters.stream()).distinct()
        .sorted(Comparator.comparing(Member::onProbation)).limit(SENTINELS).toList();
  }

  public void tick() {
    onDuty = self.seated() && sentinels().contains(self.member());
    if (onDuty) {
      probations.tick();
      polls.tick();
    } else {
      probations.forget();
      polls.forget();
    }
  }

  /** Any member may tell the sentinels of its doubt, as they look for themselves. */
  public void tell(List<PeerId> owners) {
    sentinels().forEach(to -> self.send(to.address(), to.id(), new MembershipMessage.Doubt(owners)));
  }

  public void receive(PeerId from, MembershipMessage.Poll poll) {
    Member sentinel = self.admitted() ? self.view().member(from) : null;
    if (sentinel != null) {
      self.send(sentinel.address(), from, new MembershipMessage.Polled(poll.sentAtMs()));
    }
  }

  public void receive(PeerId from, MembershipMessage.Polled answer) {
    long lateMs = polls.answered(from, answer.echoMs());
    if (foundSilent.has(from)) {
      foundSilent.remove(from);
      polls.learnFrom(lateMs);
    }
    probations.answered(from, lateMs);
    doubted.remove(from);
  }

  public void receive(MembershipMessage.Doubt doubt) {
    // Where peers are starved, each move of a shard would bring on the next.
    if (!onDuty || health.allowanceMs() > MOST_ALLOWANCE_MS) {
      return;
    }
    if (doubted.isEmpty()) {
      polledAll = false;
      steppedAtMs = self.nowMs();
    }
    for (PeerId owner : doubt.owners()) {
      if (open(owner) && !foundSilent.has(owner) && doubted.add(owner)) {
        polls.poll(owner);
        step.setWithinMs(STEP_MS);
      }
    }
  }

  /** Whether this sentinel could find it silent, and the view does not say so yet. */
  private boolean open(PeerId id) {
    PolledPeer peer = polls.peers().get(id);
    return peer != null && peer.known(self.nowMs()) && !requireNonNull(self.view().member(id)).silent();
  }

  private void step() {
    // After a stall of its own, answers may be waiting to be read.
    boolean stalled = self.nowMs() - steppedAtMs > 2 * STEP_MS;
    steppedAtMs = self.nowMs();
    doubted.removeIf(owner -> !open(owner));
    if (doubted.isEmpty()) {
      return;
    }
    if (!polledAll && doubted.stream().anyMatch(owner -> overdueMs(owner) >= STEP_MS / 2)) {
      polledAll = true;
      polls.peers().keySet().stream().filter(this::open).forEach(polls::poll);
    }
    List<PeerId> owing = polls.peers().keySet().stream().filter(id -> open(id) && polled(id).owes()).toList();
    if (polledAll && !stalled && owing.stream().allMatch(id -> overdueMs(id) >= polls.patienceMs())) {
      doubted.clear();
      conclude(owing);
    } else {
      step.setInMs(STEP_MS);
    }
  }

  private void conclude(List<PeerId> silent) {
    silent.forEach(id -> foundSilent.put(id, id, VERDICT_LIFE_MS));
    long polled = polls.peers().keySet().stream().filter(this::open).count();
    if (2L * silent.size() > polled) {
      return; // It is this sentinel that is cut off.
    }
    long waitMs = sentinels().stream().map(Member::id).takeWhile(id -> !id.equals(self.id()))
        .filter(id -> !silent.contains(id))
        .mapToLong(id -> TURN_MS + BALLOT_ROUND_TRIPS * polled(id).roundTripMs()).sum();
    self.afterMs(waitMs, () -> passOver(silent.stream().filter(id -> open(id) && polled(id).owes()).toList()));
  }

  private void passOver(List<PeerId> silent) {
    if (self.view().shards().sets().stream().anyMatch(set -> silent.contains(set.owner())
        && set.commitsWithout(set.replicas().stream().filter(silent::contains).count()))) {
      propose.accept(new Petition.Amend(new ProbationChange(silent, Member.Probation.SILENT)));
    }
  }

  private long overdueMs(PeerId id) {
    return polled(id).overdueMs(self.nowMs());
  }

  private PolledPeer polled(PeerId id) {
    return requireNonNull(polls.peers().get(id));
  }
}
