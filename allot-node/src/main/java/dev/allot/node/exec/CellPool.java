package dev.allot.node.exec;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps cells between tasks, since making one costs several times as much as a short task. A cell
 * serves only the lane that first used it, so nothing that a task does to it reaches another team.
 * One unused cell stands by for the next new lane.
 */
final class CellPool implements AutoCloseable {
  private static final int IDLE_CELLS_BEYOND_SLOTS = 128;
  private static final Duration IDLE_LIFE = Duration.ofMinutes(5);
  private static final int MOST_TRIES = 3;

  /** Whom a cell serves. The slots fix its memory limit. */
  record Tenant(String lane, int slots) {}

  private record Idle(Cell cell, Tenant tenant, long sinceNanos) {}

  private final Sandbox sandbox;
  private final Executor background;
  private final int mostIdle;

  /** The most recently used comes first. */
  private final Deque<Idle> idle = new ArrayDeque<>();

  private final AtomicBoolean everUsed = new AtomicBoolean();

  private @Nullable Cell spare;
  private boolean makingSpare;

  CellPool(Sandbox sandbox, int slots, Executor background) {
    this.sandbox = sandbox;
    this.background = background;
    mostIdle = slots + IDLE_CELLS_BEYOND_SLOTS;
  }

  long memoryBytes(Tenant tenant) {
    return sandbox.memoryBytes(tenant.slots());
  }

  Cell take(Tenant tenant) throws IOException {
    if (!everUsed.getAndSet(true)) {
      background.execute(sandbox::joinCells);
    }
    MountPlan plan = sandbox.currentPlan(tenant.lane());
    for (Cell used = takeIdle(tenant); used != null; used = takeIdle(tenant)) {
      if (used.canServe(plan)) {
        return used;
      }
      background.execute(used::destroy);
    }
    Cell cell = unusedCell(tenant.lane(), plan);
    try {
      MemoryGroup memory = cell.files().memory();
      if (memory != null) {
        memory.limit(memoryBytes(tenant));
      }
    } catch (IOException e) {
      cell.destroy();
      throw e;
    }
    background.execute(() -> makeSpare(tenant.lane()));
    return cell;
  }

  synchronized void giveBack(Cell cell, Tenant tenant) {
    idle.addFirst(new Idle(cell, tenant, System.nanoTime()));
    expire();
  }

  synchronized void expire() {
    long now = System.nanoTime();
    while (idle.size() > mostIdle
        || (!idle.isEmpty() && now - idle.getLast().sinceNanos() > IDLE_LIFE.toNanos())) {
      background.execute(idle.removeLast().cell()::destroy);
    }
  }

  private synchronized @Nullable Cell takeIdle(Tenant tenant) {
    for (Iterator<Idle> candidates = idle.iterator(); candidates.hasNext(); ) {
      Idle candidate = candidates.next();
      if (candidate.tenant().equals(tenant)) {
        candidates.remove();
        return candidate.cell();
      }
    }
    return null;
  }

  private Cell unusedCell(String lane, MountPlan plan) throws IOException {
    Cell standing;
    synchronized (this) {
      standing = spare;
      spare = null;
    }
    if (standing != null) {
      if (standing.canServe(plan)) {
        return standing;
      }
      background.execute(standing::destroy);
    }
    return create(lane, plan, MOST_TRIES);
  }

  /** Tries again if the plan has changed meanwhile, as when a neighbour's data was deleted. */
  private Cell create(String lane, MountPlan plan, int triesLeft) throws IOException {
    try {
      return sandbox.createCell(plan);
    } catch (IOException e) {
      MountPlan now = sandbox.currentPlan(lane);
      if (triesLeft == 1 || now.equals(plan)) {
        throw e;
      }
      return create(lane, now, triesLeft - 1);
    }
  }

  void makeSpare(String lane) {
    synchronized (this) {
      if (spare != null || makingSpare) {
        return;
      }
      makingSpare = true;
    }
    Cell made = null;
    try {
      made = sandbox.createCell(sandbox.currentPlan(lane));
    } catch (IOException | RejectedExecutionException _) {
      // The next task makes its own cell, and reports the fault if it lasts.
    } finally {
      synchronized (this) {
        spare = made;
        makingSpare = false;
      }
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (this) {
      for (Idle unused : idle) {
        unused.cell().kill();
      }
      if (spare != null) {
        spare.kill();
      }
    }
    sandbox.close();
  }
}
