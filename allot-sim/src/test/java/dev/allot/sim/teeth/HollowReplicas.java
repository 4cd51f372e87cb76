package dev.allot.sim.teeth;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.World;
import dev.allot.view.AgreedView;
import dev.allot.view.Seat;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the disks of the latest view's replicas. Clients see only an owner's copy, so a hollow
 * replica would go unnoticed until it took over.
 */
final class HollowReplicas implements Observer {
  private static final byte KEY_ROWS = 'K';

  private static final byte END_OF_ROWS = -1;

  private final World world;
  private @Nullable View latest;

  HollowReplicas(World world) {
    this.world = world;
    world.watch(this);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof MembershipFact.ViewInstalled(AgreedView view)
        && (latest == null || view.epoch() > latest.epoch())) {
      latest = view;
    }
  }

  /** The shards that do not have the same rows on a different disk for each seat. */
  long unevenShards() {
    ShardTable shards = requireNonNull(latest).shards();
    return IntStream.range(0, shards.count())
        .filter(shard -> !sameOnEveryDisk(shard, shards.set(shard).seats()))
        .count();
  }

  private boolean sameOnEveryDisk(int shard, List<Seat> seats) {
    return seats.stream().map(Seat::disk).distinct().count() == seats.size()
        && seats.stream().map(seat -> rows(shard, seat)).distinct().count() == 1;
  }

  private List<ByteBuffer> rows(int shard, Seat seat) {
    return requireNonNull(world.machineAt(seat.address()))
        .disk()
        .scan(new byte[] {0, (byte) shard}, new byte[] {0, (byte) shard, END_OF_ROWS})
        .stream()
        .flatMap(row -> Stream.of(row.key(), row.value()))
        .map(ByteBuffer::wrap)
        .toList();
  }

  /** The tasks whose keys are on the poorest copy of their shard. */
  long tasksOnEveryCopy() {
    ShardTable shards = requireNonNull(latest).shards();
    long tasks = 0;
    for (int shard = 0; shard < shards.count(); shard++) {
      byte[] from = {0, (byte) shard, KEY_ROWS};
      byte[] to = {0, (byte) shard, KEY_ROWS + 1};
      tasks +=
          shards.set(shard).seats().stream()
              .map(seat -> requireNonNull(world.machineAt(seat.address())).disk())
              .mapToInt(disk -> disk.scan(from, to).size())
              .min()
              .orElseThrow();
    }
    return tasks;
  }
}
