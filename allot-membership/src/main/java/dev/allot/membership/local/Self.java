package dev.allot.membership.local;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.Credential;
import dev.allot.env.Loop;
import dev.allot.env.NodeId;
import dev.allot.env.PacketLoss;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.env.StandingLinks;
import dev.allot.membership.message.Ballot;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.view.AgreedView;
import dev.allot.view.Ancestry;
import dev.allot.view.Member;
import dev.allot.view.PlannedStop;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the parts of membership share: who this peer is, the view that it holds, and its voice. */
public final class Self {
  private final Context context;
  private final PeerConfig config;
  private final long memoryMb;
  private final VoterDisk disk;
  private final Consumer<MembershipMessage> inbox;
  private final StandingLinks links;
  private @Nullable AgreedView view;
  private @Nullable Member member;
  private boolean seated;

  private boolean ended;
  private long lastRound;

  public Self(
      Context context,
      PeerConfig config,
      long memoryMb,
      VoterDisk disk,
      Consumer<MembershipMessage> inbox) {
    this.context = context;
    this.config = config;
    this.memoryMb = memoryMb;
    this.disk = disk;
    this.inbox = inbox;
    links = new StandingLinks(context);
  }

  public PeerId id() {
    return context.self();
  }

  public Address address() {
    return config.listen();
  }

  public String zone() {
    return config.zone();
  }

  public boolean workerOnly() {
    return config.workerOnly();
  }

  public Release release() {
    return config.release();
  }

  public List<Address> seeds() {
    return config.join();
  }

  public VoterDisk disk() {
    return disk;
  }

  /** This peer as it would be admitted. */
  public Member description() {
    Credential credential = config.credential();
    return new Member(
        id(),
        address(),
        credential == null ? disk.id() : credential.disk(),
        config.slots(),
        config.labels(),
        config.zone(),
        Member.State.UP,
        memoryMb,
        config.host(),
        config.url(),
        false,
        0,
        config.deviceCounts(),
        List.of(),
        false,
        disk.pool() == 0,
        0,
        credential == null ? config.node() : new NodeId(credential.disk()),
        workerOnly(),
        Member.Probation.NONE,
        release(),
        PlannedStop.none(0),
        null,
        null,
        null,
        credential);
  }

  public void hold(AgreedView next) {
    view = next;
    member = next.member(id());
    seated = next.voterOn(disk.id()) != null;
  }

  public boolean hasView() {
    return view != null;
  }

  public AgreedView view() {
    return requireNonNull(view);
  }

  public long epoch() {
    return view == null ? 0 : view.epoch();
  }

  public long viewId() {
    return view == null ? 0 : view.id();
  }

  /** Zero if this peer knows of no pool. */
  public long pool() {
    return view == null ? disk.pool() : view.pool();
  }

  public Ancestry ancestry() {
    return view == null || view.epoch() < disk.ancestry().epoch()
        ? disk.ancestry()
        : view.ancestry();
  }

  /** Whether a peer with these is of another pool, or of another history of this one. */
  public boolean strangerTo(long otherPool, Ancestry other) {
    return (otherPool != 0 && pool() != 0 && otherPool != pool()) || other.partsFrom(ancestry());
  }

  public boolean admitted() {
    return member != null;
  }

  /** This incarnation as the view that admits it has it. */
  public Member member() {
    return requireNonNull(member);
  }

  public boolean is(Member.State state) {
    return member != null && member.state() == state;
  }

  /** Whether this disk has a seat, as this incarnation's or as an earlier one's. */
  public boolean seated() {
    return seated;
  }

  /** Whether this incarnation is the one that usually proposes. */
  public boolean firstVoter() {
    return view().voters().getFirst().id().equals(id());
  }

  /** A ballot that this incarnation has never used, above the given one and its own promise. */
  public Ballot ballotAbove(Ballot other) {
    lastRound = 1 + Math.max(lastRound, Math.max(other.round(), disk.vote().promised().round()));
    return new Ballot(lastRound, id());
  }

  /** Silences this incarnation. */
  public void end() {
    ended = true;
  }

  public boolean ended() {
    return ended;
  }

  public void send(Address address, PeerId to, MembershipMessage message) {
    if (to.equals(id()) || (to.equals(PeerId.ANY) && address.equals(address()))) {
      afterMs(0, () -> inbox.accept(message));
    } else {
      context.send(address, to, message);
    }
  }

  /** Sends to whoever is found there, even if the address is this peer's own. */
  public void dial(Address address, MembershipMessage message) {
    context.send(address, PeerId.ANY, message);
  }

  /** Sends to whichever incarnation listens there, and by their links to members that share it. */
  public void send(Address address, MembershipMessage message) {
    send(address, PeerId.ANY, message);
    List<Member> there = admitted() ? view().roster().at(address) : List.of();
    if (there.size() > 1) {
      there.forEach(peer -> send(address, peer.id(), message));
    }
  }

  public void keepLinksTo(List<Member> members) {
    links.keep(members.stream().filter(to -> !to.id().equals(id())).map(Member::contact).toList());
  }

  public void probe(Member member, Consumer<Boolean> running) {
    context.network().probe(member.contact(), running);
  }

  public PacketLoss.Degree loss() {
    return context.network().loss();
  }

  public long nowMs() {
    return context.loop().nowMs();
  }

  public long wallMs() {
    return context.loop().wallMs();
  }

  public Loop.Timer afterMs(long delayMs, Runnable action) {
    return context
        .loop()
        .afterMs(
            Math.max(0, delayMs),
            () -> {
              if (!ended) {
                action.run();
              }
            });
  }

  public RandomGenerator random() {
    return context.random();
  }

  public <T> T anyOf(List<T> choices) {
    return choices.get(random().nextInt(choices.size()));
  }

  public void log(String event) {
    context.trace().log(event);
  }

  public void bug(String event, RuntimeException failure) {
    context.trace().bug(event, failure);
  }

  public void observe(Record fact) {
    context.trace().observe(id(), fact);
  }
}
