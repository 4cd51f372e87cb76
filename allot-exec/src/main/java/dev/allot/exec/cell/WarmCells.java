package dev.allot.exec.cell;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The idle cells that hold a {@link ForkServer}. They may use only memory that no running task's
 * limit claims, and the lane that holds the most gives it up first. So they cost no other lane any.
 */
final class WarmCells {
  private static final Duration IDLE_LIFE = Duration.ofMinutes(1);
  private static final int MOST_PER_SLOT = 4;

  private record Idle(
      Cell cell, CellPool.Tenant tenant, ForkServer.Kind kind, long bytes, long sinceNanos) {}

  private final Consumer<Cell> discard;

  /** The most recently used comes first. */
  private final Deque<Idle> idle = new ArrayDeque<>();

  private int most;
  private long unclaimedBytes;

  WarmCells(int slots, long memoryBytes, Consumer<Cell> discard) {
    this.discard = discard;
    most = MOST_PER_SLOT * slots;
    unclaimedBytes = memoryBytes;
  }

  synchronized @Nullable Cell take(CellPool.Tenant tenant, ForkServer.Kind kind) {
    for (Idle candidate : idle) {
      if (candidate.tenant().equals(tenant) && candidate.kind().equals(kind)) {
        return remove(candidate);
      }
    }
    return null;
  }

  synchronized void keep(Cell cell, CellPool.Tenant tenant, ForkServer.Kind kind, long bytes) {
    idle.addFirst(new Idle(cell, tenant, kind, bytes, System.nanoTime()));
    claim(bytes);
  }

  synchronized void claim(long bytes) {
    unclaimedBytes -= bytes;
    while (idle.size() > most || (unclaimedBytes < 0 && !idle.isEmpty())) {
      discard.accept(remove(oldestOfLargestLane()));
    }
  }

  synchronized void release(long bytes) {
    unclaimedBytes += bytes;
  }

  synchronized void expire(long nowNanos) {
    while (!idle.isEmpty() && nowNanos - idle.getLast().sinceNanos() > IDLE_LIFE.toNanos()) {
      discard.accept(remove(idle.getLast()));
    }
  }

  synchronized void close() {
    most = 0;
    claim(0);
  }

  private Idle oldestOfLargestLane() {
    Map<Integer, Long> bytes =
        idle.stream()
            .collect(Collectors.toMap(each -> each.tenant().laneId(), Idle::bytes, Long::sum));
    return Collections.max(
        idle.reversed(),
        Comparator.comparing(each -> requireNonNull(bytes.get(each.tenant().laneId()))));
  }

  private Cell remove(Idle one) {
    idle.remove(one);
    unclaimedBytes += one.bytes();
    return one.cell();
  }
}
