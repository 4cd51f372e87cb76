package dev.allot.membership;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.env.StandingLinks;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the parts of membership share: who this peer is, the view that it holds, and its voice. */
final class Self {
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

  Self(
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

  PeerId id() {
    return context.self();
  }

  Address address() {
    return config.listen();
  }

  String zone() {
    return config.zone();
  }

  List<Address> seeds() {
    return config.join();
  }

  VoterDisk disk() {
    return disk;
  }

  /** This peer as it would be admitted. */
  Member description() {
    return new Member(
        id(),
        address(),
        disk.id(),
        config.slots(),
        config.labels(),
        config.zone(),
        Member.State.UP,
        memoryMb,
        config.host(),
        config.url(),
        false,
        0,
        config.deviceCounts());
  }

  void hold(AgreedView next) {
    view = next;
    member = next.member(id());
    seated = next.voterOn(disk.id()) != null;
  }

  boolean hasView() {
    return view != null;
  }

  AgreedView view() {
    return requireNonNull(view);
  }

  long epoch() {
    return view == null ? 0 : view.epoch();
  }

  long viewId() {
    return view == null ? 0 : view.id();
  }

  /** Zero if this peer knows of no pool. */
  long pool() {
    return view == null ? disk.pool() : view.pool();
  }

  boolean admitted() {
    return member != null;
  }

  boolean is(Member.State state) {
    return member != null && member.state() == state;
  }

  /** Whether this disk has a seat, as this incarnation's or as an earlier one's. */
  boolean seated() {
    return seated;
  }

  /** Whether this incarnation is the one that usually proposes. */
  boolean firstVoter() {
    return view().voters().getFirst().id().equals(id());
  }

  /** A ballot that this incarnation has never used, above the given one and its own promise. */
  Ballot ballotAbove(Ballot other) {
    lastRound = 1 + Math.max(lastRound, Math.max(other.round(), disk.vote().promised().round()));
    return new Ballot(lastRound, id());
  }

  /** Silences this incarnation. */
  void end() {
    ended = true;
  }

  boolean ended() {
    return ended;
  }

  void send(Address address, PeerId to, MembershipMessage message) {
    if (address.equals(address())) {
      afterMs(0, () -> inbox.accept(message));
    } else {
      context.send(address, to, message);
    }
  }

  /** Sends to whichever incarnation listens there. */
  void send(Address address, MembershipMessage message) {
    send(address, PeerId.ANY, message);
  }

  void keepLinksTo(List<Member> members) {
    links.keep(members.stream().map(Member::address).filter(to -> !to.equals(address())).toList());
  }

  void probe(Address address, Consumer<Boolean> running) {
    context.network().probe(address, running);
  }

  long nowMs() {
    return context.loop().nowMs();
  }

  long wallMs() {
    return context.loop().wallMs();
  }

  Loop.Timer afterMs(long delayMs, Runnable action) {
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

  RandomGenerator random() {
    return context.random();
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random().nextInt(choices.size()));
  }

  void log(String event) {
    context.trace().log(event);
  }

  void bug(String event, RuntimeException failure) {
    context.trace().bug(event, failure);
  }

  void observe(Record fact) {
    context.trace().observe(id(), fact);
  }
}
