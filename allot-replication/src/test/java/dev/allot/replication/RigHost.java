package dev.allot.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Network;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.membership.Membership;
import dev.allot.membership.consensus.Founding;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.replication.host.ReplicaManager;
import dev.allot.testkit.Machine;
import dev.allot.view.Amendment;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member;
import dev.allot.view.ShardAmendment;
import dev.allot.view.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One incarnation: the shipped replication, with a writer on each shard that it owns. */
final class RigHost implements Network.Listener, ShardLog.Listener, Membership {
  private final ReplicationRig rig;
  private final Machine machine;
  private final Member member;
  private final ReplicaManager replicas;
  private final Map<Integer, Writer> writers = new TreeMap<>();
  private long epoch;
  private boolean dead;

  RigHost(
      ReplicationRig rig, Machine machine, long disk, boolean newDisk, Environment environment) {
    this.rig = rig;
    this.machine = machine;
    PeerId id = new PeerId(environment.random().nextLong());
    member =
        new Member(
            id,
            machine.address(),
            disk,
            1,
            List.of(),
            rig.zoneOf(machine),
            Member.State.UP,
            0,
            machine.address().host(),
            "",
            false,
            0,
            Map.of(),
            List.of(),
            false,
            newDisk,
            0,
            new NodeId(machine.index()),
            false);
    Context context =
        new Context(
            id,
            environment.loop(),
            rig.bug().network(environment.network()),
            rig.bug().store(environment),
            environment.stateFile(),
            environment.random(),
            environment.trace());
    replicas = new ReplicaManager(context, this, this);
  }

  PeerId id() {
    return member.id();
  }

  Member member() {
    return member;
  }

  Machine machine() {
    return machine;
  }

  ReplicaManager replicas() {
    return replicas;
  }

  @Nullable Writer writer(int shard) {
    return dead ? null : writers.get(shard);
  }

  void died() {
    dead = true;
  }

  void run(Runnable action) {
    if (!dead) {
      machine.run(action);
    }
  }

  void learn(View view) {
    run(
        () -> {
          if (view.epoch() > epoch) {
            epoch = view.epoch();
            replicas.viewChanged(rig.bug().view(view));
          }
        });
  }

  @Override
  public void receive(Envelope envelope) {
    if (envelope.to().equals(id())) {
      replicas.receive(envelope.from(), (ReplicationMessage) envelope.body());
    }
  }

  @Override
  public void refused(Address address) {
    replicas.refused(address);
  }

  @Override
  public void opened(int shard, ShardLog log) {
    Writer writer = new Writer(rig.history(shard), log, rig.random());
    assertThat(writers.put(shard, writer)).as("a log that was never closed").isNull();
    writer.checkContent();
  }

  @Override
  public void closed(int shard) {
    assertThat(writers.remove(shard)).as("the log that closes").isNotNull();
  }

  @Override
  public void propose(Amendment amendment) {
    rig.views().propose((ShardAmendment) amendment);
  }

  @Override
  public void need(PeerId other) {}

  @Override
  public void doubt(List<PeerId> peers) {}

  @Override
  public void heardOf(long laterEpoch, PeerId other) {}

  @Override
  public Address dismissedBy() {
    return null;
  }

  @Override
  public void start(Address member, boolean onceWritable, boolean wasMember) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void receive(PeerId from, MembershipMessage message) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void found(Founding founding, Reply<View> reply) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void refresh(Reply<View> reply) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void drain() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void leave() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void stop() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean mayBeListed() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long formerPool() {
    return 0;
  }

  @Override
  public List<Long> refoundedFrom() {
    return List.of();
  }

  @Override
  public long pool() {
    return 0;
  }

  @Override
  public boolean drained() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean halting() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void makeRoom(int bytes, Reply<View> reply) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void stepDownIfUnwritable() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean steppingDown() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void testDisk() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void synced(long tookMs) {}

  @Override
  public boolean relieved() {
    return false;
  }

  @Override
  public boolean slow() {
    return false;
  }

  @Override
  public boolean strainedBySuspects() {
    return false;
  }

  @Override
  public void resign() {}

  @Override
  public long inTouchForMs() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean inTouch() {
    throw new UnsupportedOperationException();
  }

  @Override
  public @Nullable Outlook outlookIfCutOff() {
    return null;
  }

  @Override
  public List<String> waitingFor() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void forceRecovery(boolean confirmed, AuditStamp stamp, Reply<String> whatCouldBeLost) {
    throw new UnsupportedOperationException();
  }
}
