package dev.allot.shard.state;

import dev.allot.env.Loop;
import dev.allot.shard.model.ShardRecord;
import dev.allot.view.Amendment;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The lanes that the next revision of the pool may remove, as they were found to be empty. They
 * take no task until there is a next one, whichever that is.
 */
public final class Closings {
  /** Under the time for which a gateway repeats a submission. */
  private static final long PATIENCE_MS = 2_000;

  private final Loop loop;
  private final Set<Integer> lanes = new TreeSet<>();
  private long revision;
  private long sinceMs;
  private boolean unsaved;

  Closings(Loop loop) {
    this.loop = loop;
  }

  void restore(ShardRecord.@Nullable Closing stored) {
    lanes.clear();
    if (stored != null) {
      revision = stored.revision();
      lanes.addAll(stored.lanes());
      sinceMs = loop.nowMs();
    }
  }

  void follow(PoolConfig poolConfig) {
    if (poolConfig.revision() != revision) {
      revision = poolConfig.revision();
      lanes.clear();
    }
  }

  public void add(List<Integer> more, long atRevision) {
    if (atRevision == revision) {
      sinceMs = any() ? sinceMs : loop.nowMs();
      unsaved |= lanes.addAll(more);
    }
  }

  public boolean any() {
    return !lanes.isEmpty();
  }

  public boolean has(int lane) {
    return lanes.contains(lane);
  }

  /** What lets them take tasks again, if the removal was refused or its peer has died. */
  public Optional<Amendment> overdue() {
    return any() && loop.nowMs() - sinceMs >= PATIENCE_MS
        ? Optional.of(new ConfigAmendment.Revised(revision, 0, Revision.EMPTY))
        : Optional.empty();
  }

  boolean unsaved() {
    return unsaved;
  }

  void saved() {
    unsaved = false;
  }

  ShardRecord.@Nullable Closing row() {
    return any() ? new ShardRecord.Closing(revision, List.copyOf(lanes)) : null;
  }
}
