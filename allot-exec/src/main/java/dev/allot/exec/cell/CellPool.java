package dev.allot.exec.cell;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Runner;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.isolation.Exposure;
import dev.allot.exec.limit.CellGroups;
import dev.allot.exec.mount.FilePlan;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps cells between tasks, since making one costs several times as much as a short task. A cell
 * serves only the lane that first used it, so nothing that a task does to it reaches another team.
 * A few unused cells stand by for urgent tasks.
 */
public final class CellPool implements AutoCloseable {
  private static final int IDLE_CELLS_BEYOND_SLOTS = 128;
  private static final int MOST_SPARES = 4;
  private static final Duration IDLE_LIFE = Duration.ofMinutes(5);
  private static final int MOST_BUILDS = 8;
  private static final int MOST_TRIES = 3;
  private static final Duration LONGEST_IN_LINE = Duration.ofSeconds(3);

  /** A cell whose plan is out of date will do in the end, but a failure will not. */
  private static final int MOST_TRIES_IF_FAILING = 6;

  /**
   * Whom a cell serves. A lane's name can pass to another team, but its id cannot.
   *
   * @param gpus see {@link CellMaker#keepToGpus}
   * @param image the root of the image that its tasks run in
   */
  public record Tenant(
      int laneId,
      String lane,
      TaskUser user,
      boolean deniedGpus,
      Set<Integer> gpus,
      @Nullable Path image) {
    FilePlan.Viewer viewer() {
      return new FilePlan.Viewer(user.isRoot(), deniedGpus);
    }
  }

  /** How a launch waits, if a cell must be built for it. */
  public interface Waiter {
    Runner.Rank rank();

    void setInLine(boolean inLine);
  }

  private record Busy(Tenant tenant, Exposure exposure, long memoryBytes) {}

  private record Idle(Cell cell, Tenant tenant, long sinceNanos) {}

  private final CellMaker cellMaker;
  private final Executor background;
  private final int mostIdle;
  private final int mostSpares;

  /** The most recently used comes first. */
  private final Deque<Idle> idle = new ArrayDeque<>();

  private final BuildLine line =
      new BuildLine(
          1 + Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, MOST_BUILDS),
          LONGEST_IN_LINE);
  private final WarmCells warm;
  private final Deque<Cell> spares = new ArrayDeque<>();
  private final Map<Cell, Busy> busy = new ConcurrentHashMap<>();
  private boolean makingSpares;
  private boolean closed;

  public CellPool(CellMaker cellMaker, int slots, Executor background) {
    this.cellMaker = cellMaker;
    this.background = background;
    mostIdle = slots + IDLE_CELLS_BEYOND_SLOTS;
    mostSpares = Math.min(slots, MOST_SPARES);
    warm = new WarmCells(slots, cellMaker.memoryBytes(), this::discard);
  }

  /**
   * The cell must then be given back or destroyed here.
   *
   * @param kind of the server that it may already hold
   */
  public Cell take(
      Tenant tenant, CellGroups.Limits limits, ForkServer.@Nullable Kind kind, Waiter waiter)
      throws IOException {
    var exposure = new Exposure(cellMaker.isolation());
    try {
      Cell cell = find(tenant, limits, kind, waiter);
      cell.spareHidden(exposure);
      busy.put(cell, new Busy(tenant, exposure, limits.memoryBytes()));
      warm.claim(limits.memoryBytes());
      return cell;
    } catch (IOException | RuntimeException e) {
      exposure.close();
      throw e;
    }
  }

  /** As {@link #take}, for a cell whose task an earlier process started. */
  public Cell takeOver(Cell cell, Tenant tenant) throws IOException {
    long memoryBytes = cell.groups().limits().memoryBytes();
    var exposure = new Exposure(cellMaker.isolation());
    try {
      cell.hideMore(cellMaker.currentPlan(tenant.viewer()), exposure);
    } catch (IOException | RuntimeException e) {
      exposure.close();
      throw e;
    }
    busy.put(cell, new Busy(tenant, exposure, memoryBytes));
    warm.claim(memoryBytes);
    return cell;
  }

  private Cell find(
      Tenant tenant, CellGroups.Limits limits, ForkServer.@Nullable Kind kind, Waiter waiter)
      throws IOException {
    boolean mayTakeSpare = waiter.rank() != Runner.Rank.BACKLOG;
    Cell ready = findReady(tenant, limits, kind, mayTakeSpare);
    if (ready != null) {
      return ready;
    }
    try (BuildLine.Turn turn = line.join(waiter.rank())) {
      if (!turn.called()) {
        waiter.setInLine(true);
        turn.await();
        waiter.setInLine(false);
        // Brief tasks have left their cells by now.
        ready = findReady(tenant, limits, kind, mayTakeSpare);
      }
      return ready != null ? ready : build(tenant, limits);
    }
  }

  private @Nullable Cell findReady(
      Tenant tenant, CellGroups.Limits limits, ForkServer.@Nullable Kind kind, boolean mayTakeSpare)
      throws IOException {
    FilePlan plan = cellMaker.currentPlan(tenant.viewer());
    Cell ready;
    while ((ready = takeReady(tenant, kind, mayTakeSpare)) != null) {
      if (ready.canServe(plan) && ready.groups().exist() && ready.groups().limitAgain(limits)) {
        return ready;
      }
      discard(ready);
    }
    return null;
  }

  private Cell build(Tenant tenant, CellGroups.Limits limits) throws IOException {
    Cell made = create(cellMaker.currentPlan(tenant.viewer()), tenant, 1);
    try {
      made.groups().limit(limits);
      return made;
    } catch (IOException e) {
      discard(made);
      throw e;
    }
  }

  public void giveBack(Cell cell, Tenant tenant) {
    release(cell).close();
    ForkServer server = cell.server();
    if (!cell.vacate()) {
      // At once, so that the memory which its task left is free for the next.
      cellMaker.destroy(cell);
    } else if (server == null) {
      keep(cell, tenant);
    } else {
      try {
        warm.keep(cell, tenant, server.kind(), cell.groups().heldBytes());
      } catch (IOException _) {
        discard(cell);
      }
    }
  }

  public void destroy(Cell taken) {
    try (var _ = release(taken)) {
      cellMaker.destroy(taken);
    }
  }

  private Exposure release(Cell taken) {
    Busy use = requireNonNull(busy.remove(taken));
    warm.release(use.memoryBytes());
    return use.exposure();
  }

  /** Covers, in the cells that are in use, the secrets that have been made or replaced. */
  public void keepHidden(Log log) {
    Map<FilePlan.Viewer, FilePlan> plans = new HashMap<>();
    busy.forEach(
        (cell, use) -> {
          FilePlan.Viewer viewer = use.tenant().viewer();
          try {
            if (!plans.containsKey(viewer)) {
              plans.put(viewer, cellMaker.currentPlan(viewer));
            }
            cell.hideMore(requireNonNull(plans.get(viewer)), use.exposure());
          } catch (IOException | RuntimeException e) {
            if (busy.containsKey(cell)) {
              log.sayRarely("hide", "a running task may see a secret that was replaced: " + e);
            }
          }
        });
  }

  private synchronized void keep(Cell cell, Tenant tenant) {
    idle.addFirst(new Idle(cell, tenant, System.nanoTime()));
    expire();
  }

  /** Destroys it in the background. */
  void discard(Cell cell) {
    background.execute(() -> cellMaker.destroy(cell));
  }

  public synchronized void expire() {
    long now = System.nanoTime();
    warm.expire(now);
    while (idle.size() > (closed ? 0 : mostIdle)
        || (!idle.isEmpty() && now - idle.getLast().sinceNanos() > IDLE_LIFE.toNanos())) {
      discard(idle.removeLast().cell());
    }
  }

  private synchronized @Nullable Cell takeReady(
      Tenant tenant, ForkServer.@Nullable Kind kind, boolean mayTakeSpare) {
    Cell serving = kind == null ? null : warm.take(tenant, kind);
    if (serving != null) {
      return serving;
    }
    for (Iterator<Idle> candidates = idle.iterator(); candidates.hasNext(); ) {
      Idle candidate = candidates.next();
      if (candidate.tenant().equals(tenant)) {
        candidates.remove();
        return candidate.cell();
      }
    }
    if (!makingSpares) {
      makingSpares = true;
      background.execute(this::makeSpares);
    }
    return mayTakeSpare && tenant.image() == null && tenant.viewer().equals(FilePlan.Viewer.USUAL)
        ? spares.poll()
        : null;
  }

  /** Tries again if the plan has changed meanwhile, as when a secret was replaced or deleted. */
  private Cell create(FilePlan plan, Tenant tenant, int tries) throws IOException {
    FilePlan.Viewer viewer = tenant.viewer();
    try {
      Cell cell = cellMaker.createCell(plan, tenant.image());
      if (tries >= MOST_TRIES || isCurrent(plan, viewer)) {
        return cell;
      }
      discard(cell);
    } catch (IOException e) {
      if (tries >= MOST_TRIES_IF_FAILING || isCurrent(plan, viewer)) {
        throw e;
      }
    }
    return create(cellMaker.currentPlan(viewer), tenant, tries + 1);
  }

  private boolean isCurrent(FilePlan plan, FilePlan.Viewer viewer) {
    try {
      return cellMaker.currentPlan(viewer).equals(plan);
    } catch (IOException _) {
      return false;
    }
  }

  private void makeSpares() {
    try {
      while (lacksSpares()) {
        try (BuildLine.Turn turn = line.join(Runner.Rank.MODEST)) {
          turn.await();
          addSpare(cellMaker.createCell(cellMaker.currentPlan(FilePlan.Viewer.USUAL), null));
        }
      }
    } catch (IOException _) {
      // The next task makes its own cell, and reports the fault if it lasts.
    } finally {
      synchronized (this) {
        makingSpares = false;
      }
    }
  }

  private synchronized boolean lacksSpares() {
    return !closed && spares.size() < mostSpares;
  }

  private synchronized void addSpare(Cell cell) {
    if (closed) {
      discard(cell);
    } else {
      spares.add(cell);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    warm.close();
    expire();
    spares.forEach(this::discard);
    spares.clear();
  }
}
