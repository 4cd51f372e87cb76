package dev.allot.replication.host;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.DiskException;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.env.StandingLinks;
import dev.allot.membership.Membership;
import dev.allot.replication.Replication;
import dev.allot.replication.ReplicationMessage;
import dev.allot.replication.ShardLog;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.storage.DiskHealth;
import dev.allot.replication.storage.GroupCommit;
import dev.allot.replication.storage.PoolMark;
import dev.allot.replication.term.HistoryPacer;
import dev.allot.replication.term.Outbox;
import dev.allot.replication.term.PatchLine;
import dev.allot.replication.term.Quarantines;
import dev.allot.replication.term.Site;
import dev.allot.replication.term.Term;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardOverview;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Routes views, messages and disk faults to this incarnation's shards. */
public final class ReplicaManager implements Replication {
  private static final int PROPOSAL_TICKS = 500 / Term.TICK_MS;

  /** In a new term, a shard's owner takes seconds to say that it still waits. */
  private static final long WAIT_RETOLD_MS = 8_000;

  private final Context context;
  private final Membership membership;
  private final DiskHealth diskHealth;
  private final PoolMark mark;
  private final GroupCommit disk;
  private final Site site;
  private final StandingLinks links;
  private final List<ReplicaHost> holdings = new ArrayList<>();

  /** The shards that have had their copies since this peer joined. */
  private final BitSet copied = new BitSet();

  /** When each shard was last known to wait for an operator. */
  private final Map<Integer, Long> waitedAtMs = new HashMap<>();

  private @Nullable View view;
  private boolean caughtUp;
  private boolean ticking;
  private long ticks;

  public ReplicaManager(Context context, Membership membership, ShardLog.Listener listener) {
    this.context = context;
    this.membership = membership;
    this.mark = new PoolMark(context.store());
    this.disk = new GroupCommit(context, mark, this::diskFaulted);
    this.diskHealth = new DiskHealth(context, disk, mark);
    this.links = new StandingLinks(context);
    Outbox outbox = new Outbox(context);
    HistoryPacer pacer = new HistoryPacer(context.loop());
    this.site =
        new Site(
            context,
            membership,
            listener,
            disk,
            outbox,
            pacer,
            new PatchLine(),
            diskHealth,
            new Quarantines(context.loop()));
  }

  @Override
  public void viewChanged(View later) {
    mark.viewChanged(later, membership.formerPool(), membership.refoundedFrom());
    if (view == null) {
      // What failed earlier is thrown at the store's first use.
      context.store().onFailure(disk::fault);
      context.store().onRoomChanged(this::roomChanged);
    }
    for (int shard = 0; view != null && shard < view.shards().count(); shard++) {
      if (view.shards().set(shard).waiting() != null) {
        waitedAtMs.put(shard, context.loop().nowMs());
      }
    }
    view = later;
    while (holdings.size() < later.shards().count()) {
      holdings.add(new ReplicaHost(site, holdings.size()));
    }
    diskHealth.setSidelined(later.shards().sidelined().contains(context.self()));
    holdings.forEach(host -> host.setView(later));
    advance();
    noteCopies(later);
    links.keep(new ShardOverview(later).setMates(context.self()));
  }

  /**
   * Neither a later failure nor one stuck shard may take every peer out of a load balancer. A peer
   * that may have lost a copy of that shard is not excused, or the next copy would be emptied too.
   */
  private void noteCopies(View later) {
    ShardOverview shards = new ShardOverview(later);
    Member self = requireNonNull(later.member(context.self()));
    caughtUp = true;
    for (int shard = 0; shard < later.shards().count(); shard++) {
      ReplicaSet set = later.shards().set(shard);
      copied.set(shard, copied.get(shard) || shards.hasEnoughCopies(set));
      caughtUp &= copied.get(shard) || (shards.needsOperator(set) && !mayHaveLost(shard, self));
    }
  }

  private boolean mayHaveLost(int shard, Member self) {
    ReplicaSet set = requireNonNull(view).shards().set(shard);
    boolean heldIt =
        set.everySeat().stream().anyMatch(seat -> seat.whole() && seat.answeredBy(self));
    return self.newDisk() || (heldIt && !holdings.get(shard).holdsHistory(set));
  }

  @Override
  public void receive(PeerId from, ReplicationMessage message) {
    List<ShardMessage> messages =
        switch (message) {
          case ReplicationMessage.Parcel parcel -> parcel.messages();
        };
    disk.guard(() -> deliver(from, messages));
    keepTicking();
  }

  private void deliver(PeerId from, List<ShardMessage> messages) {
    for (int i = 0; i < messages.size() && !disk.faulted(); i++) {
      ShardMessage message = messages.get(i);
      if (message.shard() >= 0 && message.shard() < holdings.size()) {
        holdings.get(message.shard()).receive(from, message);
      } else {
        membership.heardOf(message.term(), from);
      }
    }
  }

  @Override
  public void refused(Address address) {
    for (int shard = 0; shard < holdings.size(); shard++) {
      for (Seat seat : requireNonNull(view).shards().set(shard).seats()) {
        if (seat.address().equals(address)) {
          holdings.get(shard).refused(seat.id());
        }
      }
    }
  }

  @Override
  public boolean caughtUp() {
    return caughtUp;
  }

  @Override
  public void forceRecovery(
      int shard, boolean confirmed, AuditStamp stamp, Reply<String> whatCouldBeLost) {
    if (view == null) {
      whatCouldBeLost.fail(
          new ApiError(ApiError.Code.UNAVAILABLE, "this peer is not a member of a pool yet"));
    } else if (shard < 0 || shard >= view.shards().count()) {
      whatCouldBeLost.fail(new ApiError(ApiError.Code.NOT_FOUND, "there is no shard " + shard));
    } else if (mayStillWait(shard, view.shards().set(shard))) {
      context
          .loop()
          .afterMs(Term.TICK_MS, () -> forceRecovery(shard, confirmed, stamp, whatCouldBeLost));
    } else if (view.shards().set(shard).waiting() == null) {
      whatCouldBeLost.fail(
          new ApiError(
              ApiError.Code.CONFLICT, "shard " + shard + " is not waiting for an operator"));
    } else {
      ReplicaSet set = view.shards().set(shard);
      if (confirmed) {
        Optional<ApiError> objection = new ShardOverview(view).objectionToForcing(shard);
        if (objection.isPresent()) {
          whatCouldBeLost.fail(objection.get());
          return;
        }
        context.trace().log("an operator forces the recovery of shard " + shard);
        insist(new ShardAmendment.Force(shard, set.term(), stamp));
      }

      whatCouldBeLost.ok("Shard " + shard + " " + set.waiting() + ".");
    }
  }

  private boolean mayStillWait(int shard, ReplicaSet set) {
    Long atMs = waitedAtMs.get(shard);
    return atMs != null
        && context.loop().nowMs() - atMs < WAIT_RETOLD_MS
        && set.waiting() == null
        && !set.forced()
        && !set.whole();
  }

  @Override
  public List<String> waitingFor() {
    List<String> sentences = diskHealth.complaints();
    if (view != null && !caughtUp) {
      sentences.add(
          "Some shards have yet to be copied to a third disk. Until they are, this peer is not ready; take no other down.");
    }
    if (view != null) {
      sentences.addAll(new ShardOverview(view).waitingFor());
    }
    return sentences;
  }

  /** Repeats the operator's word for as long as the wait that it was given for lasts. */
  private void insist(ShardAmendment.Force force) {
    ReplicaSet set = requireNonNull(view).shards().set(force.shard());
    if (set.term() == force.term() && set.waiting() != null) {
      membership.propose(force);
      context.loop().afterMs((long) PROPOSAL_TICKS * Term.TICK_MS, () -> insist(force));
    }
  }

  private void advance() {
    View current = requireNonNull(view);
    Member self = requireNonNull(current.member(context.self()));
    holdings.forEach(host -> disk.guard(() -> host.advance(self)));
    disk.guard(() -> diskHealth.followHealing(new ShardOverview(current), self));
    keepTicking();
  }

  private void diskFaulted(DiskException cause) {
    boolean wasFailing = diskHealth.failing();
    holdings.forEach(ReplicaHost::diskLost);
    diskHealth.faulted(cause, requireNonNull(view).epoch());
    if (!wasFailing) {
      proposeAboutOwnDisk();
    }
    keepTicking();
  }

  private void roomChanged() {
    proposeAboutOwnDisk();
    keepTicking();
  }

  private boolean roomUntold() {
    return requireNonNull(view).shards().room(context.self()) != diskHealth.room();
  }

  private void proposeAboutOwnDisk() {
    long term = requireNonNull(view).shards().set(0).term();
    if (roomUntold()) {
      membership.propose(new ShardAmendment.DiskRoom(0, term, context.self(), diskHealth.room()));
    }
    if (diskHealth.mayReturn() && !membership.slow()) {
      membership.propose(new ShardAmendment.Reinstate(0, term, context.self()));
    }
    if (!diskHealth.failing()) {
      holdings.forEach(ReplicaHost::renewIfVacant);
    }
    if (diskHealth.room() != Room.AMPLE && !diskHealth.sidelined()) {
      membership.propose(new ShardAmendment.Sideline(0, term, context.self(), true));
    }
  }

  private void makeRoom() {
    View current = requireNonNull(view);
    Member self = requireNonNull(current.member(context.self()));
    if (diskHealth.failing()
        && new ShardOverview(current).unneeded(self)
        && diskHealth.makeRoom()) {
      holdings.forEach(ReplicaHost::diskLost);
    }
  }

  /** A peer that holds nothing needs no ticks. */
  private void keepTicking() {
    if (!ticking
        && view != null
        && (diskHealth.room() != Room.AMPLE
            || roomUntold()
            || diskHealth.sidelined()
            || holdings.stream().anyMatch(ReplicaHost::busy))) {
      ticking = true;
      context.loop().afterMs(Term.TICK_MS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    ticks++;
    disk.guard(
        () -> {
          holdings.forEach(ReplicaHost::tick);
          long epoch = requireNonNull(view).epoch();
          diskHealth.probe(epoch, () -> holdings.forEach(ReplicaHost::diskLost), this::advance);
        });
    if (ticks % PROPOSAL_TICKS == 0) {
      proposeAboutOwnDisk();
      makeRoom();
    }
    keepTicking();
  }
}
