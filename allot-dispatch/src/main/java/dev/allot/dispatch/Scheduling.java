package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Context;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.scheduler.LaneReadings;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.SlowWorkers;
import dev.allot.scheduler.budget.BudgetedPart;
import dev.allot.scheduler.budget.BudgetedParts;
import dev.allot.scheduler.decider.Deciders;
import dev.allot.scheduler.decider.LaneReport;
import dev.allot.scheduler.decider.PartReport;
import dev.allot.scheduler.decider.PassedOffer;
import dev.allot.scheduler.decider.PoolPicture;
import dev.allot.scheduler.decider.Rest;
import dev.allot.shard.Shard;
import dev.allot.shard.queue.LanePart;
import dev.allot.task.Offer;
import dev.allot.task.OwnerMessage;
import dev.allot.task.Shape;
import dev.allot.view.PoolConfig;
import dev.allot.view.Roster;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of this peer's tasks start, and where, by joining its shards' budgets and its
 * deciders to the links. No promise but fairness rests on it: claims, deposits and {@link Limits}
 * are checked below it.
 */
final class Scheduling {
  private final Parts peer;
  private final PoolPicture pool;
  private final LetterBox mail;
  private final Deciders deciders;
  private final BudgetedParts parts;
  private final PermitPulls permits;
  private final HeardLanes heard = new HeardLanes();
  private final Map<Integer, Joined> shards = new TreeMap<>();
  private List<PassedOffer> passed = new ArrayList<>();
  private Roster roster = Roster.EMPTY;
  private List<PeerId> slowPeers = List.of();

  /** What it may use of its peer. */
  record Parts(
      Context context,
      Router router,
      Map<Integer, OwnedShard> shards,
      LoadTable loadTable,
      Transfers transfers,
      Limits limits,
      Runnable scheduleRound) {

    /** Keeps an error in one shard from stopping the others. */
    void forEachShard(Consumer<OwnedShard> work) {
      shards.values().forEach(owned -> owned.shard.guarded(() -> work.accept(owned)));
    }
  }

  /** One shard's lane parts. */
  private static final class Joined {
    final Map<LanePart, BudgetedPart> parts = new LinkedHashMap<>();
    long version = -1;
    boolean pulling;
  }

  Scheduling(Parts peer) {
    this.peer = peer;
    pool =
        new PoolPicture(
            peer.router().view().poolConfig().lanes(),
            () -> heard.complete(peer.context().loop().nowMs()));
    mail = new LetterBox(peer.router());
    deciders =
        new Deciders(
            peer.context().self(),
            peer.context().loop(),
            peer.context().random(),
            pool,
            mail,
            peer.scheduleRound());
    parts =
        new BudgetedParts(
            pool,
            deciders,
            mail,
            peer.context().loop(),
            (shard, work) -> requireNonNull(peer.shards().get(shard)).shard.guarded(work));
    permits = new PermitPulls(peer, parts);
  }

  /** Call it for each view, and whenever a shard has opened. */
  void follow(View view) {
    Router router = peer.router();
    pool.setPaused(view.poolConfig().awaitsResume());
    pool.setLevel(view.level());
    pool.setLinked(view.large() ? router::reachesDirectly : null);
    // A ring costs milliseconds in a fleet, and a takeover opens shard after shard in one view.
    boolean same = view.roster().equals(roster) && view.slowPeers().equals(slowPeers);
    roster = view.roster();
    slowPeers = view.slowPeers();
    pool.follow(
        view.poolConfig().lanes(),
        same ? pool.ring() : pool.ring().next(roster, view.slowPeers()),
        router.owners().stream().filter(router::answers).toList());
    pool.slowWorkers().follow(pool.ring(), peer.context().loop().nowMs());
    deciders.viewChanged(
        (owner, shard) -> router.ownerOf(shard).equals(owner) && router.answers(owner));
    parts.viewChanged();
    peer.limits().follow(pool.sureShares());
    peer.forEachShard(owned -> owned.followLanes(pool.tree()));
  }

  void closed(int shard) {
    Joined joined = shards.remove(shard);
    if (joined != null) {
      joined.parts.values().forEach(parts::remove);
    }
  }

  /**
   * Takes a worker's offers, for the next round.
   *
   * @param shard the one whose task freed the room, or a negative number
   */
  void offered(List<Offer> offers, int shard) {
    offers.forEach(offer -> parts.offered(offer, shard));
  }

  void priced(PeerId worker, OwnerMessage.Price price) {
    deciders.hear(worker, price);
  }

  void receive(PeerId from, DispatchMessage.Letters letters) {
    for (PartReport report : letters.reports()) {
      if (peer.router().ownerOf(report.shard()).equals(from)) {
        guarded(() -> deciders.hear(from, report));
      }
    }
    letters.orders().forEach(order -> parts.obey(from, order));
    passed.addAll(letters.offers());
    peer.scheduleRound().run();
  }

  void receive(DispatchMessage.AskForPermits ask) {
    permits.give(ask.shard(), ask.want());
    peer.scheduleRound().run();
  }

  /** Digests the load table. */
  void hear() {
    List<LaneReport> reports =
        heard.read(peer.loadTable(), pool.deciders(), peer.context().loop().nowMs());
    pool.rushes().hear(reports, peer.context().loop().nowMs());
    pool.hear(reports, peer.loadTable().vacancies());
    pool.slowWorkers().hear(peer.loadTable().delays(), peer.context().loop().nowMs());
    deciders.gossipHeard();
  }

  /** Starts all that can start now. The shards' batches are appended next. */
  void round() {
    peer.forEachShard(this::join);
    peer.forEachShard(permits::adopt);
    parts.round();
    List<PassedOffer> offers = passed;
    passed = new ArrayList<>();
    guarded(
        () -> {
          offers.forEach(deciders::place);
          deciders.round();
        });
    peer.forEachShard(this::pullPermits);
  }

  /** Sends what the round left for other peers. */
  void send() {
    mail.send();
  }

  /**
   * Delegates, renews the runs, and reports on the shard. Top-ups cost a write, so come in bulk.
   */
  ShardLoad tick(OwnedShard owned, boolean topUps) {
    join(owned).parts.values().forEach(part -> parts.tick(part, topUps));
    PoolConfig config = peer.router().view().poolConfig();
    if (owned.shard.sweeps()) {
      owned.sum(need(owned), config.lanes(), peer.context().loop().nowMs());
    }
    return owned.load(config, permits.overdrawn(owned));
  }

  /** See {@link Deciders#tickSome}. */
  boolean tickSomeLanes() {
    boolean[] more = {false};
    guarded(() -> more[0] = deciders.tickSome());
    return more[0];
  }

  /** Reports on the lanes for which this peer decides. */
  List<LaneReport> tickLanes() {
    List<LaneReport> reports = new ArrayList<>();
    guarded(() -> reports.addAll(deciders.tick()));
    return reports;
  }

  /** Null if {@link #tickLanes} has left none out. */
  @Nullable Rest rest() {
    return deciders.rest().any() ? deciders.rest() : null;
  }

  ShardLoad.Need need(OwnedShard owned) {
    return owned.need(
        join(owned).parts.values().stream().mapToLong(BudgetedPart::wantedSlots).sum());
  }

  boolean holdsBack() {
    return parts.holdsBack();
  }

  LaneReadings readings() {
    return pool;
  }

  SlowWorkers slowWorkers() {
    return pool.slowWorkers();
  }

  Ring ring() {
    return pool.ring();
  }

  /** Whether the lane has earned its next start. */
  boolean owed(OwnedShard owned, LanePart lanePart) {
    return requireNonNull(join(owned).parts.get(lanePart)).owed();
  }

  /** A shard holds only the permits that it uses, so the lanes' gossip tells if a limit is full. */
  @Nullable Limit blocking(OwnedShard owned, int lane, Shape shape, int slots) {
    for (Limit limit : peer.limits().limitsOn(lane, shape.neverSlowed())) {
      boolean hidden =
          !peer.limits().silentUnder(limit.lane()).isEmpty()
              && limit.slotsFor(peer.limits().usable(owned, limit)) < slots;
      boolean neverSlowed = limit.currency().neverSlowed();
      long claimed = neverSlowed ? pool.neverSlowedSlots(lane) : pool.claimedSlots(limit.lane());
      if (hidden || limit.slotsFor(limit.permits() - limit.usedBy(claimed, claimed)) < slots) {
        return limit;
      }
    }
    return null;
  }

  /**
   * An error that stopped this peer would follow its lane to the next decider, and stop them all.
   */
  private void guarded(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      peer.context().trace().bug("this peer's deciders begin anew", e);
      deciders.forgetAll();
    }
  }

  private void pullPermits(OwnedShard owned) {
    Joined joined = join(owned);
    boolean waits = false;
    for (BudgetedPart part : parts.awaitingPermits()) {
      waits |= part.shard() == owned.shard.id();
    }
    if (waits || joined.pulling) {
      permits.pull(owned);
    }
    joined.pulling = waits;
  }

  private Joined join(OwnedShard owned) {
    Shard shard = owned.shard;
    Joined joined = shards.computeIfAbsent(shard.id(), _ -> new Joined());
    if (joined.version == shard.lanePartsVersion()) {
      return joined;
    }
    joined.version = shard.lanePartsVersion();
    Set<LanePart> live = Set.copyOf(shard.laneParts());
    joined.parts.forEach(
        (lanePart, part) -> {
          if (!live.contains(lanePart)) {
            parts.remove(part);
          }
        });
    joined.parts.keySet().retainAll(live);
    for (LanePart lanePart : shard.laneParts()) {
      joined.parts.computeIfAbsent(
          lanePart,
          _ ->
              parts.add(
                  shard.id(),
                  lanePart.lane(),
                  lanePart.purse(),
                  lanePart.meter(),
                  shard.backlogOf(lanePart),
                  shape -> permits.headroom(owned, lanePart.lane(), shape)));
    }
    return joined;
  }
}
