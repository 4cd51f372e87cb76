package dev.allot.gateway.lane;

import dev.allot.api.Reply;
import dev.allot.env.Context;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.shard.Shard;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives a busy lane more shards, and so more owners' threads. Keys fall evenly on a lane's shards,
 * so the owner of its first one can tell alone. It counts starts and not submissions: a deep
 * backlog of long tasks is no load.
 */
public final class LaneSpreader {
  private static final long EVERY_MS = 4_000;

  /** On one shard. That is about a third of what an owner's thread can do. */
  private static final long BUSY_STARTS_A_SECOND = 3_000;

  /** Steps are large, as a user's key is looked for once for each. */
  private static final int GROWTH = 4;

  /** A smaller part of the lane's limit would refuse tasks by chance. */
  private static final long LEAST_WAITING_ON_A_SHARD = 1_000;

  private final Context context;
  private final Router router;
  private final IntFunction<@Nullable Shard> ownShards;
  private final ConfigEditor editor;

  /** By each lane's serial. */
  private Map<Long, Reading> last = Map.of();

  private boolean planned;

  private record Reading(int width, long starts, long atMs) {}

  public LaneSpreader(
      Context context, Router router, IntFunction<@Nullable Shard> ownShards, ConfigEditor editor) {
    this.context = context;
    this.router = router;
    this.ownShards = ownShards;
    this.editor = editor;
  }

  public void viewChanged() {
    if (!planned && router.owners().contains(context.self())) {
      planned = true;
      context.loop().afterMs(EVERY_MS, this::review);
    }
  }

  private void review() {
    Map<Long, Reading> readings = new LinkedHashMap<>();
    List<Lane> busy = new ArrayList<>();
    for (int id = 0; id < router.view().shards().count(); id++) {
      Shard shard = ownShards.apply(id);
      if (shard != null) {
        shard.guarded(() -> read(shard, readings, busy));
      }
    }
    last = readings;
    if (!busy.isEmpty()) {
      editor.change(
          ConfigEditor.Edit.of(poolConfig -> spread(poolConfig, busy)), Reply.of(_ -> {}, _ -> {}));
    }
    planned = false;
    viewChanged();
  }

  private void read(Shard shard, Map<Long, Reading> readings, List<Lane> busy) {
    shard
        .metrics()
        .starts()
        .forEach(
            (id, starts) -> {
              Lane lane = router.view().poolConfig().lanes().get(id);
              if (maySpread(lane) && lane.shards().getFirst() == shard.id()) {
                Reading now = new Reading(lane.shards().size(), starts, context.loop().nowMs());
                readings.put(lane.serial(), now);
                if (busy(last.get(lane.serial()), now)) {
                  busy.add(lane);
                }
              }
            });
  }

  private static boolean busy(@Nullable Reading before, Reading now) {
    return before != null
        && before.width() == now.width()
        && 1_000 * (now.starts() - before.starts())
            >= BUSY_STARTS_A_SECOND * (now.atMs() - before.atMs());
  }

  /** A lane that was made narrow on purpose keeps the order of its tasks. */
  private boolean maySpread(Lane lane) {
    int width = lane.shards().size();
    return lane.open()
        && width >= Lane.DEFAULT_SHARDS
        && width < router.owners().size()
        && nextWidth(lane) > width;
  }

  private int nextWidth(Lane lane) {
    int width = lane.shards().size();
    long most =
        Math.min(router.view().shards().count(), lane.maxWaiting() / LEAST_WAITING_ON_A_SHARD);
    return width * (int) Math.min(GROWTH, most / width);
  }

  /** The lanes may have been edited, spread or removed since they were found busy. */
  private Revision spread(PoolConfig poolConfig, List<Lane> busy) {
    List<Lane> wider =
        busy.stream()
            .filter(lane -> poolConfig.lanes().get(lane.id()).equals(lane))
            .map(lane -> lane.spreadTo(nextWidth(lane), poolConfig.shardCount()))
            .toList();
    return Revision.ofLanes(new LaneTree.Change(wider, List.of()));
  }
}
