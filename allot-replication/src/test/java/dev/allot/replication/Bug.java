package dev.allot.replication;

import com.google.common.reflect.Reflection;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Network;
import dev.allot.env.Store;
import dev.allot.replication.ReplicationMessage.Parcel;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import java.util.List;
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
  TRUST_OLD_DISK;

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
    if (this != ACKNOWLEDGE_EARLY) {
      return real;
    }
    return new Network() {
      @Override
      public void send(Address to, Envelope envelope) {
        List<ShardMessage> messages =
            ((Parcel) envelope.body()).messages().stream().map(Bug::boast).toList();
        real.send(to, new Envelope(envelope.from(), envelope.to(), new Parcel(messages)));
      }

      @Override
      public void warm(Address to) {
        real.warm(to);
      }

      @Override
      public void probe(Address to, Consumer<Boolean> running) {
        real.probe(to, running);
      }
    };
  }

  View view(View real) {
    if (this != SKIP_SEAL && this != TRUST_OLD_DISK) {
      return real;
    }
    List<ReplicaSet> sets = real.shards().sets().stream().map(set -> distort(set, real)).toList();
    ShardTable shards = new ShardTable(sets, real.shards().sidelined());
    return new FixedView(real.epoch(), ((FixedView) real).byId(), shards);
  }

  private ReplicaSet distort(ReplicaSet set, View view) {
    if (set.whole()) {
      return set;
    }
    List<ReplicaSet.Earlier> earlier =
        set.earlier().stream()
            .filter(_ -> this != SKIP_SEAL)
            .map(
                old ->
                    new ReplicaSet.Earlier(
                        old.term(), old.seats().stream().map(seat -> usurp(seat, view)).toList()))
            .toList();
    long wholeTerm = this == SKIP_SEAL ? 0 : set.wholeTerm();
    return new ReplicaSet(
        set.term(), set.seats(), earlier, wholeTerm, set.forced(), set.waiting(), set.quarantine());
  }

  private static Seat usurp(Seat seat, View view) {
    return view.members().stream()
        .filter(member -> member.disk() == seat.disk())
        .map(member -> new Seat(member.id(), seat.disk(), seat.address(), seat.whole()))
        .findFirst()
        .orElse(seat);
  }

  private static ShardMessage boast(ShardMessage message) {
    return message
                instanceof
                ShardMessage.Synced(int shard, long term, long index, long round, boolean whole)
            && index > 0
        ? new ShardMessage.Synced(shard, term, index + 1, round, whole)
        : message;
  }
}
