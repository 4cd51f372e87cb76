package dev.allot.peer;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Pause;
import dev.allot.api.Stops;
import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.Credential;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Loop;
import dev.allot.env.Network;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.env.Scope;
import dev.allot.gateway.lane.AuditStamps;
import dev.allot.gateway.pool.StopList;
import dev.allot.membership.Membership;
import dev.allot.membership.ViewKeeper;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.replication.Replication;
import dev.allot.replication.ReplicationMessage;
import dev.allot.replication.ShardLog;
import dev.allot.replication.host.NoReplicas;
import dev.allot.replication.host.ReplicaManager;
import dev.allot.view.Member;
import dev.allot.view.View;
import dev.allot.worker.Orphans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One life of a peer, from its request to join until it is removed. */
final class Incarnation implements Membership.Listener, ShardLog.Listener {
  final Context context;
  private final Network network;
  final Membership membership;
  final Replication replication;
  final OpenReplies replies = new OpenReplies();

  /** What it says of its own stop, once it has left. */
  @Nullable Stops farewell;

  boolean wasAdmitted;

  boolean drainNoted;

  final AuditStamps stamps;

  final PeerConfig config;
  final WorkerGate gate;
  Consumer<@Nullable Long> onDrainAsked = _ -> {};
  private final Runner runner;
  private final Orphans orphans;
  private final Loop processLoop;
  private final Scope scope;
  private final PoolClock clock;
  private final Consumer<Member> onView;
  private final Runnable onEnd;
  private @Nullable Duties duties;

  /** It stays true, or a later failure would take every peer out of a load balancer. */
  private boolean couldSpareAVoter;

  Incarnation(
      PeerConfig config,
      Environment world,
      Orphans orphans,
      Consumer<Member> onView,
      Runnable onEnd) {
    this.onView = onView;
    this.config = config;
    this.onEnd = onEnd;
    this.orphans = orphans;
    runner = world.runner();
    processLoop = world.loop();
    network = world.network();
    scope = new Scope(world.loop());
    ScopedDisk disk =
        new ScopedDisk(world.store(), world.stateFile(), scope, new SyncTimer(scope, this::synced));
    Credential credential = config.credential();
    PeerId id =
        credential == null
            ? PeerId.draw(world.random(), runner.placeOfOutput(config.listen()))
            : PeerId.draw(world.random(), credential);
    context =
        new Context(
            id,
            scope,
            new WorkerOutlet(
                world.network(),
                this::view,
                world.sealer(),
                new GateRefusals(world.trace(), "to a worker")),
            disk,
            disk,
            world.random(),
            world.trace(),
            this::pool,
            world.sealer(),
            world.notifier());
    gate = new WorkerGate(context, this::view, config.credential());
    clock = new PoolClock(context);
    stamps = new AuditStamps(id, clock);
    membership = new ViewKeeper(context.on(clock), config, runner.memoryMb(), this);
    replication =
        config.workerOnly() ? new NoReplicas() : new ReplicaManager(context, membership, this);
  }

  long dateMs() {
    return clock.wallMs();
  }

  @Nullable View view() {
    return duties == null ? null : duties.router.view();
  }

  private void synced(long tookMs) {
    membership.synced(tookMs);
  }

  /** Null until a view admits it. */
  @Nullable Duties duties() {
    return duties;
  }

  void receive(Envelope envelope) {
    boolean forThis = envelope.to().equals(context.self());
    if (scope.closed() || !(forThis || envelope.to().equals(PeerId.ANY)) || foreign(envelope)) {
      return;
    }
    switch (envelope.body()) {
      case MembershipMessage message -> {
        if (duties != null
            && (message instanceof MembershipMessage.CheckedIn
                || (message instanceof MembershipMessage.CheckIn checkIn && checkIn.hears()))) {
          duties.router.checkedIn(envelope.from());
        }
        membership.receive(envelope.from(), message);
      }
      case ReplicationMessage message -> replication.receive(envelope.from(), message);
      default -> {
        if (duties != null) {
          duties.router.heardDirectly(envelope.from(), envelope.body());
          duties.receive(envelope.from(), envelope.body());
        }
      }
    }
  }

  private long pool() {
    return membership.pool();
  }

  /**
   * A pool that was founded on copies knows the original's ids and addresses. Only a knock, a
   * search for a view and their refusal pass between two pools, so that an operator learns why a
   * peer stays out.
   */
  private boolean foreign(Envelope envelope) {
    return envelope.pool() != pool()
        && envelope.pool() != 0
        && pool() != 0
        && !(envelope.body() instanceof MembershipMessage.Knock
            || envelope.body() instanceof MembershipMessage.FetchView
            || envelope.body() instanceof MembershipMessage.Referral);
  }

  void refused(Address address) {
    if (!scope.closed()) {
      replication.refused(address);
      membership.refused(address);
    }
  }

  @Override
  public void viewChanged(View view) {
    if (duties == null) {
      duties =
          new Duties(
              context, clock, runner, membership, view, config, replies, stamps, processLoop);
      duties.onDrainAsked = withinMs -> onDrainAsked.accept(withinMs);
      duties.worker.inherit(orphans);
    }
    wasAdmitted = true;
    // Shards that this view takes away are closed before anything acts on it.
    duties.router.viewChanged(view);
    replication.viewChanged(view);
    noteSpareVoter();
    duties.viewChanged(view);
    onView.accept(requireNonNull(view.member(context.self())));
  }

  @Override
  public void removed() {
    if (scope.closed()) {
      return;
    }
    scope.close();
    if (duties != null) {
      duties.worker.leave(orphans);
      duties = null;
    }
    onEnd.run();
    replies.abandon(PeerApi.NOT_READY);
  }

  @Override
  public void opened(int shard, ShardLog log) {
    requireNonNull(duties).open(shard, log);
  }

  @Override
  public void closed(int shard) {
    if (duties != null) {
      duties.close(shard);
    }
  }

  private void noteSpareVoter() {
    couldSpareAVoter =
        couldSpareAVoter
            || (duties != null && replication.caughtUp() && !membership.strainedBySuspects());
  }

  /** See {@link Peer#caughtUp}. */
  boolean caughtUp() {
    noteSpareVoter();
    return duties() != null && membership.inTouch() && replication.caughtUp() && couldSpareAVoter;
  }

  /** To a peer that is no member, a pool that it cannot talk to looks like one that is lost. */
  @Nullable String otherRelease() {
    String words = duties == null ? network.otherRelease() : null;
    return words == null
        ? null
        : "This peer has %s. The pool may be running there, so start this peer on that release, or stop the other."
            .formatted(words);
  }

  List<String> waitingFor() {
    String otherRelease = otherRelease();
    if (otherRelease != null) {
      return List.of(otherRelease);
    }
    List<String> sentences = new ArrayList<>(membership.waitingFor());
    sentences.addAll(replication.waitingFor());
    noteSpareVoter();
    if (replication.caughtUp() && !couldSpareAVoter) {
      sentences.add(
          "A silent peer still has a vote. Until it answers or is removed, this peer is not ready; take no other down.");
    }
    if (duties != null && duties.router.view().poolConfig().awaitsResume()) {
      sentences.add(Pause.NOTICE + " Teams' tokens are suspended until then.");
    }
    if (duties != null && !config.workerOnly()) {
      sentences.addAll(new StopList(duties.router.view(), clock.wallMs()).heldBy());
    }
    return sentences;
  }
}
