package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Loop;
import dev.allot.env.Network;
import dev.allot.env.PeerConfig;
import dev.allot.env.PeerId;
import dev.allot.env.StateFile;
import dev.allot.membership.message.MembershipMessage;
import dev.allot.view.Member.State;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import dev.allot.view.View;

/** A process that runs nothing but membership, and replaces an incarnation that is removed. */
final class MembershipHost implements Network.Listener, Membership.Listener {
  private final Environment environment;
  private final PeerConfig config;
  private PeerId id;
  private ViewKeeper keeper;
  private View view;
  private boolean leaving;
  private boolean left;

  MembershipHost(Environment environment, PeerConfig config) {
    this.environment = environment;
    this.config = config;
    incarnate(null);
  }

  private void incarnate(Address member) {
    id = new PeerId(environment.random().nextLong());
    view = null;
    Life life = new Life(id);
    keeper =
        new ViewKeeper(
            new Context(
                id,
                life,
                environment.network(),
                environment.store(),
                life,
                environment.random(),
                environment.trace()),
            config,
            0,
            this);
    keeper.start(member, false, false);
  }

  PeerId id() {
    return id;
  }

  Membership keeper() {
    return keeper;
  }

  /** Null until this incarnation is admitted. */
  View view() {
    return view;
  }

  void leave() {
    leaving = true;
    keeper.drain();
    if (view != null) {
      resignIfDraining();
    }
  }

  void stop() {
    leaving = true;
    keeper.stop();
  }

  boolean leaving() {
    return leaving;
  }

  boolean left() {
    return left;
  }

  @Override
  public void viewChanged(View next) {
    assertThat(view == null || next.epoch() > view.epoch()).isTrue();
    view = next;
    resignIfDraining();
  }

  private void resignIfDraining() {
    if (leaving && view.member(id).state() == State.DRAINING) {
      keeper.leave();
      copyShards();
    }
  }

  /** No replicas run here, so this says for them that they have copied their shards. */
  void copyShards() {
    for (int shard = 0; shard < view.shards().count(); shard++) {
      ReplicaSet set = view.shards().set(shard);
      if (!set.whole()) {
        keeper.propose(new ShardAmendment.Whole(shard, set.term()));
      }
    }
  }

  @Override
  public void removed() {
    if (leaving) {
      left = true;
    } else {
      incarnate(keeper.dismissedBy());
    }
  }

  @Override
  public void receive(Envelope envelope) {
    if (envelope.to().equals(id) || envelope.to().equals(PeerId.ANY)) {
      keeper.receive(envelope.from(), (MembershipMessage) envelope.body());
    }
  }

  @Override
  public void refused(Address address) {
    keeper.refused(address);
  }

  /** Timers and disk callbacks that end with their incarnation. */
  private final class Life implements Loop, StateFile {
    private final PeerId owner;

    Life(PeerId owner) {
      this.owner = owner;
    }

    private Runnable whileAlive(Runnable action) {
      return () -> {
        if (owner.equals(id)) {
          action.run();
        }
      };
    }

    @Override
    public long nowMicros() {
      return environment.loop().nowMicros();
    }

    @Override
    public long cpuMicros() {
      return environment.loop().cpuMicros();
    }

    @Override
    public long wallMicros() {
      return environment.loop().wallMicros();
    }

    @Override
    public Timer afterMicros(long delayMicros, Runnable action) {
      return environment.loop().afterMicros(delayMicros, whileAlive(action));
    }

    @Override
    public void inBulk(Object whose, double weight, Runnable step) {
      environment.loop().inBulk(whose, weight, whileAlive(step));
    }

    @Override
    public void atEndOfTurn(Runnable action) {
      environment.loop().atEndOfTurn(whileAlive(action));
    }

    @Override
    public byte[] read(String name) {
      return environment.stateFile().read(name);
    }

    @Override
    public void write(String name, byte[] content, Runnable onDurable) {
      environment.stateFile().write(name, content, whileAlive(onDurable));
    }

    @Override
    public void reserve(String name, int bytes, Runnable onReserved) {
      environment.stateFile().reserve(name, bytes, whileAlive(onReserved));
    }

    @Override
    public void stamp(int level, Runnable onDurable) {
      environment.stateFile().stamp(level, whileAlive(onDurable));
    }

    @Override
    public boolean isCopy() {
      return false;
    }

    @Override
    public long busyMs() {
      return environment.stateFile().busyMs();
    }
  }
}
