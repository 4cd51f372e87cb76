package dev.allot.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import dev.allot.env.Contact;
import dev.allot.env.Context;
import dev.allot.env.Message;
import dev.allot.env.PeerId;
import dev.allot.env.StandingLinks;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Shard owners talk to each other directly. In a large pool every other peer talks through its
 * home, an owner that consistent hashing picks. So the links that a task's start needs are always
 * open already. Heavy traffic between a worker and an owner takes {@link BusyLinks}, and a message
 * goes around {@link BrokenLinks}.
 */
public final class Router {
  /** Within this time, peers that have yet to hear of new owners lose messages at the old. */
  public static final long VIEW_SPREAD_MS = 50;

  /**
   * Peers whose views differ may disagree about homes; after this many hops a message goes direct.
   */
  private static final int MAX_HOPS = 2;

  private final Context context;
  private final BiConsumer<PeerId, Message> local;
  private final Set<PeerId> owners = new LinkedHashSet<>();
  private final Map<PeerId, PeerId> homes = new HashMap<>();
  private final StandingLinks links;
  private final StandbyLinks standbyLinks;
  private final BusyLinks busyLinks;
  private final BrokenLinks brokenLinks;
  private final SilenceWatch silences;
  private final BooleanSupplier inTouch;
  private View view;
  private boolean lostARelay;

  public Router(
      Context context,
      View view,
      BiConsumer<PeerId, Message> local,
      Consumer<List<PeerId>> doubt,
      BooleanSupplier inTouch) {
    silences =
        new SilenceWatch(
            context.loop(),
            to -> send(to, new RoutingMessage.Nudge(context.loop().nowMs())),
            to -> doubtTheWayTo(to, doubt),
            to -> owners().contains(to) && sound(view(), to));
    this.context = context;
    this.local = local;
    this.view = view;
    this.inTouch = inTouch;
    links = new StandingLinks(context);
    standbyLinks = new StandbyLinks(context);
    busyLinks = new BusyLinks(context.loop(), this::openLink);
    brokenLinks =
        new BrokenLinks(context, this::shouldAnswer, to -> transmit(to, new RoutingMessage.Ping()));
    findOwners();
    links.keep(nextHopsToOwners());
  }

  public void viewChanged(View next) {
    boolean moved = !next.shards().equals(view.shards());
    lostARelay =
        next.large()
            && owners.stream().anyMatch(owner -> sound(view, owner) && !sound(next, owner));
    view = next;
    homes.clear();
    if (moved) {
      findOwners();
    }
    links.keep(nextHopsToOwners());
  }

  private static boolean sound(View in, PeerId peer) {
    Member member = in.member(peer);
    return member != null && member.sound();
  }

  /** Whether the latest view shows that a home has failed, and may have swallowed messages. */
  public boolean lostARelay() {
    return lostARelay;
  }

  public View view() {
    return view;
  }

  public Set<PeerId> owners() {
    return owners;
  }

  public PeerId ownerOf(int shard) {
    return view.shards().set(shard).owner();
  }

  /** The owner that relays for a peer and is first offered its slots. An owner is its own home. */
  public PeerId homeOf(PeerId peer) {
    return view.member(peer) == null ? findHome(peer) : homes.computeIfAbsent(peer, this::findHome);
  }

  private PeerId findHome(PeerId peer) {
    if (owners.contains(peer)) {
      return peer;
    }
    Member member = view.member(peer);
    if (member != null && member.workerOnly()) {
      // It has links to both already, so neither a start nor a failover waits for a handshake.
      for (Member watcher : view.watchers().usualOf(peer)) {
        if (owners.contains(watcher.id()) && makesAHome(watcher.id())) {
          return watcher.id();
        }
      }
      Optional<PeerId> standIn = view.watchers().standInFor(peer).map(Member::id);
      if (standIn.filter(owners::contains).isPresent()) {
        return standIn.get();
      }
    }
    int count = view.shards().count();
    int first = Hashing.consistentHash(peer.bits(), count);
    for (int step = 0; step < count; step++) {
      PeerId owner = ownerOf((first + step) % count);
      if (makesAHome(owner)) {
        return owner;
      }
    }
    return ownerOf(first);
  }

  private boolean makesAHome(PeerId owner) {
    Member member = view.member(owner);
    return answers(owner) && member != null && !member.relieved();
  }

  /** Whether the peer is a member that nobody suspects. */
  public boolean answers(PeerId peer) {
    return view.trusts(peer);
  }

  /**
   * A worker that is out of touch has no broken link. It would go on to dial every stable peer, and
   * each of those dials would cost a handshake at the moment when its whole zone returns.
   */
  private boolean shouldAnswer(PeerId peer) {
    return answers(peer) && (!view.isExcerpt() || inTouch.getAsBoolean());
  }

  /**
   * False while the view shows that the shard lacks an owner, waits for disks or is quarantined.
   */
  public boolean inReach(int shard) {
    ReplicaSet set = view.shards().set(shard);
    return answers(set.owner()) && set.waiting() == null && set.quarantine() == null;
  }

  public boolean isSelf(PeerId peer) {
    return peer.equals(context.self());
  }

  public void send(PeerId to, Message message) {
    if (to.equals(context.self())) {
      context.loop().atEndOfTurn(() -> local.accept(to, message));
      return;
    }
    PeerId next = nextHop(to);

    // Calls keep their way, as an owner drops a submission that another has overtaken.
    if ((message instanceof OwnerMessage || message instanceof WorkerMessage)
        && busyLinks.has(to)) {
      next = to;
    }
    sendBy(next, to, message);
  }

  public void receive(PeerId from, RoutingMessage message) {
    switch (message) {
      case RoutingMessage.Relay relay -> forward(from, relay);
      case RoutingMessage.Ping _ -> transmit(from, new RoutingMessage.Pong());
      case RoutingMessage.Pong _ -> brokenLinks.answered(from);
      case RoutingMessage.Nudge nudge -> send(from, new RoutingMessage.Nudged(nudge.sentAtMs()));
      case RoutingMessage.Nudged answer ->
          silences.answerTookMs(context.loop().nowMs() - answer.echoMs());
    }
  }

  private void forward(PeerId from, RoutingMessage.Relay relay) {
    if (relay.to().equals(context.self())) {
      silences.heard(relay.from());
      if (relay.body() instanceof OwnerMessage && !nextHop(relay.from()).equals(relay.from())) {
        busyLinks.reported(relay.from());
      }
      local.accept(relay.from(), relay.body());
      return;
    }
    PeerId next = relay.hops() < MAX_HOPS ? nextHop(relay.to()) : relay.to();
    // A worker stays a member while it reaches any one stable peer, so each may have to be tried.
    Member target = view.member(relay.to());
    boolean anyMayReachIt = target != null && target.workerOnly() && inTouch.getAsBoolean();
    boolean triedAll =
        relay.hops() > MAX_HOPS + (anyMayReachIt ? 1 + view.roster().stable().size() : 2);
    PeerId way = triedAll ? next : working(next, relay.to(), from, relay.hops() >= MAX_HOPS);
    transmit(way, relay(relay.from(), relay.to(), relay.hops() + 1, way, next, relay.body()));
  }

  /** Call it for each message that comes on a link of the sender's own. */
  public void heardDirectly(PeerId from, Message message) {
    silences.heard(from);
    if (!(message instanceof RoutingMessage.Ping)) {
      brokenLinks.heard(from);
    }
    if (message instanceof OwnerMessage && !nextHop(from).equals(from)) {
      busyLinks.reported(from);
    } else if (message instanceof WorkerMessage && !nextHop(from).equals(from)) {
      busyLinks.keep(from);
    }
  }

  /** Call it for a check-in or its answer, which saves a ping to each of thousands of workers. */
  public void checkedIn(PeerId with) {
    if (view.large()) {
      brokenLinks.proven(with);
    }
  }

  /** The peer has just been sent something that a start waits for, and should answer at once. */
  public void expectAnswer(PeerId from) {
    if (!from.equals(context.self())) {
      silences.expect(from);
    }
  }

  /** Whether an owner is silent and no view says so. It may then be this peer that is cut off. */
  public boolean hasLostAnOwner() {
    return silences.hasLostAny();
  }

  private void doubtTheWayTo(PeerId to, Consumer<List<PeerId>> doubt) {
    List<PeerId> doubted =
        Stream.of(nextHop(to), to)
            .distinct()
            .map(view::member)
            .filter(peer -> peer != null && !peer.workerOnly() && !peer.silent())
            .map(Member::id)
            .toList();
    if (!doubted.isEmpty() && answers(to)) {
      doubt.accept(doubted);
    }
  }

  public PeerId nextHop(PeerId to) {
    boolean addressUnknown = view.isExcerpt() && view.member(to) == null;
    if (!view.large() && !addressUnknown) {
      return to;
    }
    PeerId self = context.self();
    PeerId next = homeOf(owners.contains(self) ? to : self);
    return next.equals(self) ? to : next;
  }

  /** Whether an owner's orders to this worker pass no other peer. */
  public boolean reachesDirectly(PeerId worker) {
    return busyLinks.has(worker) || nextHop(worker).equals(worker);
  }

  /** Past any home, on a link that may have to be opened first. */
  public void sendDirect(PeerId to, Message message) {
    sendBy(to, to, message);
  }

  private void sendBy(PeerId next, PeerId to, Message message) {
    PeerId way = working(next, to, context.self(), false);
    transmit(way, way.equals(to) ? message : relay(context.self(), to, 1, way, next, message));
  }

  /** After a detour it passes no home, which could send it back to the broken link. */
  private static RoutingMessage.Relay relay(
      PeerId from, PeerId to, int hops, PeerId way, PeerId usual, Message body) {
    return new RoutingMessage.Relay(
        from, to, way.equals(usual) ? hops : Math.max(hops, MAX_HOPS), body);
  }

  /**
   * The usual next hop, or another if the link to it is broken. The choice lasts, so that messages
   * stay in order. A message that is on a detour goes round the stable peers in one order, as it
   * would otherwise circle among the first few.
   */
  private PeerId working(PeerId usual, PeerId to, PeerId cameFrom, boolean onDetour) {
    if (!brokenLinks.wanted(usual)) {
      return usual;
    }
    List<PeerId> round =
        Streams.concat(
                watchersOf(to), owners.stream(), view.roster().stable().stream().map(Member::id))
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.rotate(round, onDetour ? -1 - round.indexOf(context.self()) : 0);
    PeerId way =
        Streams.concat(watchersOf(context.self()), Stream.of(to), round.stream())
            .filter(peer -> !peer.equals(context.self()) && !peer.equals(cameFrom))
            .filter(peer -> answers(peer) && !brokenLinks.broken(peer))
            .findFirst()
            .orElse(usual);
    brokenLinks.wanted(way);
    return way;
  }

  /** A worker has links to these already. Thousands that dialled others would swamp them. */
  private Stream<PeerId> watchersOf(PeerId peer) {
    Member member = view.member(peer);
    return member != null && member.workerOnly()
        ? view.watchers().usualOf(peer).stream().map(Member::id)
        : Stream.empty();
  }

  private void transmit(PeerId to, Message message) {
    Member member = view.member(to);
    if (member != null) {
      context.send(member.address(), to, message);
    }
  }

  private void openLink(PeerId to) {
    Member member = view.member(to);
    if (member != null) {
      context.network().warm(member.contact());
    }
  }

  private List<Contact> nextHopsToOwners() {
    return owners.stream()
        .map(this::nextHop)
        .distinct()
        .filter(peer -> !peer.equals(context.self()) && answers(peer))
        .map(peer -> requireNonNull(view.member(peer)).contact())
        .toList();
  }

  private void findOwners() {
    owners.clear();
    view.shards().sets().forEach(set -> owners.add(set.owner()));
    standbyLinks.viewChanged(view);
  }
}
