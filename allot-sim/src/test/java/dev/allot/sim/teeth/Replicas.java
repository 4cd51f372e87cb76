package dev.allot.sim.teeth;

import static java.util.Objects.requireNonNull;

import dev.allot.env.PeerId;
import dev.allot.membership.MembershipFact;
import dev.allot.sim.world.Machine;
import dev.allot.sim.world.Observer;
import dev.allot.sim.world.World;
import dev.allot.view.AgreedView;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the disks of the latest view's replicas. Clients see only an owner's copy, so a hollow
 * replica would go unnoticed until it took over.
 */
final class Replicas implements Observer {
  private static final byte KEY_ROWS = 'K';

  private final World world;
  private @Nullable View latest;

  Replicas(World world) {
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
