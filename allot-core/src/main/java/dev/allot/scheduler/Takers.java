package dev.allot.scheduler;

import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing.Grade;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The partitions at other owners that want slots. An offer goes to one that is drawn by lot, as
 * owners that all chose the best by the same old news would all choose the same.
 */
final class Takers {
  private static final int DRAWS = 4;

  private final Map<Grade, Lottery> byGrade = new EnumMap<>(Grade.class);

  /** Its count goes down as this owner passes it slots. */
  static final class Taker {
    final int shard;
    final int lane;
    final PartitionLoad.Want want;
    int unmet;
    private double upTo;

    Taker(int shard, int lane, PartitionLoad.Want want) {
      this.lane = lane;
      this.shard = shard;
      this.want = want;
      unmet = want.slots();
    }
  }

  private static final class Lottery {
    final List<Taker> takers = new ArrayList<>();
    double tickets;

    void add(Taker taker, double weight) {
      tickets += weight;
      taker.upTo = tickets;
      takers.add(taker);
    }

    Taker draw(RandomGenerator random) {
      double ticket = random.nextDouble() * tickets;
      int low = 0;
      for (int high = takers.size() - 1; low < high; ) {
        int middle = (low + high) >>> 1;
        if (takers.get(middle).upTo <= ticket) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return takers.get(low);
    }
  }

  Takers(PoolLoad load, IntPredicate elsewhere) {
    load.shards()
        .forEach(
            (shard, partitions) -> {
              if (elsewhere.test(shard)) {
                partitions.forEach(partition -> add(load, shard, partition));
              }
            });
  }

  /**
   * One of the best grade from {@code from} to just before {@code bar}, and that could use this
   * peer.
   */
  @Nullable Taker draw(Grade from, Grade bar, Member peer, Offer offer, RandomGenerator random) {
    for (Map.Entry<Grade, Lottery> entry : byGrade.entrySet()) {
      boolean wanted = !entry.getKey().before(from) && entry.getKey().before(bar);
      for (int draw = 0; draw < DRAWS && wanted; draw++) {
        Taker taker = entry.getValue().draw(random);
        Shape shape = taker.want.shape();
        if (taker.unmet > 0
            && taker.lane != offer.borrower()
            && (shape == null || (shape.fits(peer) && shape.slotsOn(peer) <= offer.slots()))) {
          return taker;
        }
      }
    }
    return null;
  }

  private void add(PoolLoad load, int shard, PartitionLoad partition) {
    PartitionLoad.Want want = partition.want();
    if (want != null) {
      double weight = want.grade().pays() ? want.slots() : load.share(partition.lane());
      byGrade
          .computeIfAbsent(want.grade(), _ -> new Lottery())
          .add(new Taker(shard, partition.lane(), want), weight);
    }
  }
}
