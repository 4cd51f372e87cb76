package dev.allot.replication;

import com.google.common.reflect.Reflection;
import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import dev.allot.env.Store;
import dev.allot.replication.ReplicationMessage.Parcel;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Mistakes planted around the shipped code, to show that the checks would notice them. */
enum Bug {
  NONE,

  /** A sync calls back without waiting for the disk. */
  SKIP_SYNC,

  /** A replica says that it has synced one batch more than it has, so two disks are enough. */
  ACKNOWLEDGE_EARLY,

  /** A new owner is not told of the earlier sets, and so seals nothing. */
  SKIP_SEAL,

  /** A restarted peer passes for the incarnation that had its disk. */
  TRUST_OLD_DISK,

  /** A new owner takes a set of four for one of three, so that one witness seals it. */
  ONE_WITNESS,
  /** The same of a set of five, which two witnesses then seal. */
  TWO_WITNESSES,
  /** A patch does not say that its source has written on, so newer rows pass for older ones. */
  GOAL_STANDS_STILL;

  Store store(Environment environment) {
    if (this != SKIP_SYNC) {
      return environment.store();
    }
    return Reflection.newProxy(
        Store.class,
        (_, method, arguments) -> {
          if (method.getName().equals("sync")) {
            environment.loop().afterMicros(0, (Runnable) arguments[0]);
            return null;
          }
          return method.invoke(environment.store(), arguments);
        });
  }

  Network network(Network real) {
    if (!Set.of(ACKNOWLEDGE_EARLY, GOAL_STANDS_STILL).contains(this)) {
      return real;
    }
    return new Network() {
      @Override
      public void send(Address to, Envelope envelope) {
        List<ShardMessage> messages =
            ((Parcel) envelope.body()).messages().stream().map(Bug.this::falsify).toList();
        real.send(to, new Envelope(envelope.from(), envelope.to(), new Parcel(messages)));
      }

      @Override
      public void identify(PeerId self) {
        real.identify(self);
      }

      @Override
      public void warm(Contact to) {
        real.warm(to);
      }

      @Override
      public void probe(Contact to, Consumer<Boolean> running) {
        real.probe(to, running);
      }
    };
  }

  View view(View real) {
    if (!Set.of(SKIP_SEAL, TRUST_OLD_DISK, ONE_WITNESS, TWO_WITNESSES).contains(this)) {
      return real;
    }
    List<ReplicaSet> sets = real.shards().sets().stream().map(set -> distort(set, real)).toList();
    ShardTable shards = new ShardTable(sets, real.shards().sidelined());
    return new FixedView(real.epoch(), ((FixedView) real).byId(), shards, real.level());
  }

  private ReplicaSet distort(ReplicaSet set, View view) {
    if (set.whole()) {
      return set;
    }
    List<ReplicaSet.Earlier> earlier =
        set.earlier().stream()
            .filter(_ -> this != SKIP_SEAL)
            .map(old -> new ReplicaSet.Earlier(old.term(), distort(old.seats(), view)))
            .toList();
    long wholeTerm = this == SKIP_SEAL ? 0 : set.wholeTerm();
    return new ReplicaSet(
        set.term(),
        set.seats(),
        earlier,
        wholeTerm,
        set.forced(),
        set.waiting(),
        set.quarantine(),
        set.bestDisks(),
        set.grace());
  }

  private List<Seat> distort(List<Seat> seats, View view) {
    return switch (this) {
      case ONE_WITNESS -> seats.subList(0, ReplicaSet.COPIES);
      case TWO_WITNESSES -> seats.stream().limit(ReplicaSet.USUAL_SEATS).toList();
      default -> seats.stream().map(seat -> usurp(seat, view)).toList();
    };
  }

  private static Seat usurp(Seat seat, View view) {
    return view.members().stream()
        .filter(member -> member.disk() == seat.disk())
        .map(member -> new Seat(member, seat.whole()))
        .findFirst()
        .orElse(seat);
  }

  private ShardMessage falsify(ShardMessage message) {
    int shard = message.shard();
    long term = message.term();
    return switch (message) {
      case ShardMessage.Synced real when this == ACKNOWLEDGE_EARLY && real.index() > 0 ->
          new ShardMessage.Synced(shard, term, real.index() + 1, real.round(), real.whole());
      case ShardMessage.Patch real
          when this == GOAL_STANDS_STILL && real.undoRecords().size() > 1 ->
          new ShardMessage.Patch(
              shard,
              term,
              real.request(),
              real.at() - 1,
              real.undoRecords().subList(0, real.undoRecords().size() - 1),
              real.rows());
      default -> message;
    };
  }
}
