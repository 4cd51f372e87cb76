package dev.allot.exec.cell;

import dev.allot.api.TaskSignal;
import dev.allot.exec.host.Counters;
import dev.allot.exec.host.ProcessTree;
import dev.allot.exec.limit.CellGroups;
import dev.allot.exec.limit.Janitor;
import dev.allot.exec.limit.KillOrder;
import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Signals and meters the processes of a cell's task, through its cgroups where it has them. */
public final class CellProcesses {
  private static final int MOST_PASSES = 100;

  /** A task may take a few looks to come to its stop. */
  private static final int MOST_STIRRINGS = 3;

  /** A parent that gets no CPU must not keep its children running. */
  private static final long PARENTS_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long PARENT_LOOK_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long CPU_FOR_A_SIGNAL_MS = 20;
  private static final long WATCH_WOKEN_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long WOKEN_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ProcessHandle first;
  private final CellGroups groups;
  private final MemoryCount memory = new MemoryCount();
  private final Set<ProcessHandle> keepers = ConcurrentHashMap.newKeySet();
  private final AtomicLongArray broadcasts = new AtomicLongArray(Long.SIZE + 1);
  private volatile boolean outlived;
  private volatile KillOrder killOrder = KillOrder.USUAL;
  private long turns;
  private int stirrings;
  private Set<Long> wokenParents = Set.of();
  private long wokenAtNanos;

  /**
   * What a task holds.
   *
   * @param threads 0 if a cgroup limits them
   */
  public record Sample(long memoryBytes, long threads) {}

  CellProcesses(ProcessHandle first, CellGroups groups) {
    this.first = first;
    this.groups = groups;
  }

  ProcessHandle first() {
    return first;
  }

  KillOrder killOrder() {
    return killOrder;
  }

  /** For a frozen cell of an earlier process, whose entered commands have lost their clients. */
  void takeOver() {
    Janitor.killAll(
        () -> {
          List<Long> all = groups.members();
          Set<Long> own = Set.copyOf(list());
          return all.stream().filter(pid -> !own.contains(pid)).toList();
        },
        () -> true);
    killOrder = KillOrder.PAST_CEILING;
    setKillOrder(KillOrder.USUAL);
  }

  /** Its children count as the task's from now on. Any thread may call this and the next. */
  void addKeeper(ProcessHandle keeper) {
    keepers.add(keeper);
  }

  void removeKeeper(ProcessHandle keeper) {
    keepers.remove(keeper);
  }

  /** The task's own, and while it has any, those that have entered it. */
  public List<Long> list() {
    List<Long> own = below(first);
    return (own.isEmpty() && !outlived) || keepers.isEmpty()
        ? own
        : Stream.concat(own.stream(), keepers.stream().flatMap(keeper -> below(keeper).stream()))
            .toList();
  }

  /** From now on those that have entered it count by themselves. The cell serves no other task. */
  public void countEnteredAlone() {
    outlived = true;
  }

  static List<Long> below(ProcessHandle parent) {
    return parent.isAlive() ? ProcessTree.descendants(parent.pid()) : List.of();
  }

  /** Those children of the first process that have these numbers in the cell. */
  public Set<Long> childrenKnownAs(List<Long> pidsInCell) {
    return pidsInCell.isEmpty()
        ? Set.of()
        : ProcessTree.children(first.pid()).stream()
            .filter(pid -> pidsInCell.stream().anyMatch(own -> ProcessTree.knowsItselfAs(pid, own)))
            .collect(Collectors.toSet());
  }

  /** Returns false if the task has no process yet. */
  public boolean signal(int signal) {
    broadcasts.incrementAndGet(signal);
    List<Long> all = list();
    all.forEach(pid -> Kernel.signal(pid, signal));
    return !all.isEmpty();
  }

  /** How often this signal was sent to all of them. Any thread may ask. */
  public long broadcasts(int signal) {
    return broadcasts.get(signal);
  }

  /** If the main process is a {@link ForkServer}, its oldest child stands for it. */
  public void signal(TaskSignal signal, long mainPidInCell, boolean mainIsServer) {
    String variable = signal.variable();
    Stream<Long> chosen = list().stream();
    if (variable != null) {
      chosen = chosen.filter(pid -> ProcessTree.hasVariable(pid, variable));
    } else if (!TaskSignal.ALL.equals(signal.to())) {
      // A pid namespace of the task's own may use that number again, further down.
      chosen = chosen.filter(pid -> ProcessTree.knowsItselfAs(pid, mainPidInCell)).limit(1);
      if (mainIsServer) {
        chosen = chosen.flatMap(pid -> ProcessTree.descendants(pid).stream()).limit(1);
      }
    } else {
      broadcasts.incrementAndGet(signal.number());
    }
    chosen.toList().forEach(pid -> Kernel.signal(pid, signal.number()));
  }

  /** Parents come first, from the cell's first process on, so that new children inherit it. */
  public void setKillOrder(KillOrder wanted) {
    if (wanted != killOrder && first.isAlive()) {
      killOrder = wanted;
      ProcessTree.setKillScore(first.pid(), wanted.score());
      list().forEach(pid -> ProcessTree.setKillScore(pid, wanted.score()));
    }
  }

  /** Returns false if it must be tried again. */
  public boolean freeze() throws IOException {
    if (groups.setFrozen(true)) {
      return true;
    }
    // A process may fork before its turn comes.
    Set<Long> stopped = new HashSet<>();
    long untilNanos = System.nanoTime() + PARENTS_PATIENCE_NANOS;
    for (int pass = 0; pass < MOST_PASSES; pass++) {
      List<Long> running = list().stream().filter(stopped::add).toList();
      if (running.isEmpty()) {
        return pass > 0;
      }
      running.forEach(pid -> stop(pid, untilNanos));
    }
    return false;
  }

  /** A shell with job control that saw its child stop first would go on to its next line. */
  private static void stop(long pid, long untilNanos) {
    Kernel.signal(pid, Linux.SIGSTOP);
    while (System.nanoTime() - untilNanos < 0
        && isParent(pid)
        && ProcessTree.load(List.of(pid)).runnable() > 0) {
      LockSupport.parkNanos(PARENT_LOOK_NANOS);
    }
  }

  private static boolean isParent(long pid) {
    return !ProcessTree.children(pid).isEmpty();
  }

  /** A {@link #freeze} returns before that, and a fork that has begun is still carried out. */
  public boolean haveStopped() throws IOException {
    if (groups.hasUnified()) {
      return groups.hasStopped();
    }
    List<Long> all = list();
    return all.stream().allMatch(ProcessTree::isStopped) && Set.copyOf(all).containsAll(list());
  }

  /**
   * Without the freezer of version 2, a SIGCONT may have woken some, as from the task's own timer.
   */
  public void keepFrozen() throws IOException {
    if (!groups.hasUnified()) {
      long before = turns;
      turns = list().stream().mapToLong(ProcessTree::turns).sum();
      if (turns != before && ++stirrings > MOST_STIRRINGS) {
        groups.setHeld(true);
      }
      var _ = signal(Linux.SIGSTOP);
    }
  }

  public void thaw() throws IOException {
    release();
    if (!groups.setFrozen(false)) {
      // Children first, so that no shell sees one stopped.
      List<Long> all = list();
      wokenParents = all.stream().filter(CellProcesses::isParent).collect(Collectors.toSet());
      wokenAtNanos = System.nanoTime();
      Set<Long> topmost = Set.copyOf(ProcessTree.children(first.pid()));
      for (long pid : all.reversed()) {
        Kernel.signal(pid, Linux.SIGCONT);
        if (wokenParents.contains(pid) && !topmost.contains(pid) && stopsItself(pid)) {
          Kernel.signal(pid, Linux.SIGCONT);
        }
      }
    }
  }

  /** Gives a parent that has just been woken the time to do so. See {@link #keepThawed}. */
  private boolean stopsItself(long pid) {
    ProcessTree.Load load = ProcessTree.load(List.of(pid));
    long enoughMs = load.cpuMs() + CPU_FOR_A_SIGNAL_MS;
    while (load.runnable() > 0
        && load.cpuMs() < enoughMs
        && System.nanoTime() - wokenAtNanos < PARENTS_PATIENCE_NANOS) {
      LockSupport.parkNanos(PARENT_LOOK_NANOS);
      load = ProcessTree.load(List.of(pid));
    }
    return ProcessTree.isStopped(pid);
  }

  /**
   * A parent still gets the SIGCHLD of its child's stop, at which some stop themselves, as {@code
   * script} does. Returns how long to wait for the next look.
   */
  public long keepThawed() {
    if (wokenParents.isEmpty()) {
      return Long.MAX_VALUE;
    }
    list().reversed().stream()
        .filter(pid -> wokenParents.contains(pid) && ProcessTree.isStopped(pid))
        .forEach(pid -> Kernel.signal(pid, Linux.SIGCONT));
    if (System.nanoTime() - wokenAtNanos > WATCH_WOKEN_NANOS) {
      wokenParents = Set.of();
    }
    return WOKEN_LOOK_NANOS;
  }

  /** Under the freezer, none can fork, or take another's death for the end of its input. */
  public void killAllBut(List<Long> pidsInCell) throws IOException {
    broadcasts.incrementAndGet(Linux.SIGKILL);
    groups.setFrozen(true);
    Set<Long> spared = childrenKnownAs(pidsInCell);
    list().forEach(pid -> Kernel.signal(pid, spared.contains(pid) ? Linux.SIGCONT : Linux.SIGKILL));
    groups.setFrozen(false);
    release();
  }

  private void release() throws IOException {
    stirrings = 0;
    groups.setHeld(false);
  }

  /**
   * Whether it holds more than this, with no cgroup to prevent that. A sample counts shared pages
   * for each process, and the true count takes long, so that is made only if the sample is over.
   */
  public boolean holdsUnlimited(Sample sample, long limitBytes) {
    if (groups.countsMemory() || sample.memoryBytes() <= limitBytes) {
      memory.forget();
      return false;
    }
    return memory.sureKb(list()) << 10 > limitBytes;
  }

  public Sample sample() throws IOException {
    long residentKb = 0;
    long threads = 0;
    if (!groups.countsMemory() || !groups.countsProcesses()) {
      for (long pid : list()) {
        Counters status = ProcessTree.status(pid);
        residentKb += status.sum("RssAnon:", "RssShmem:", "VmPTE:");
        threads += status.sum("Threads:");
      }
    }
    return new Sample(
        groups.countsMemory() ? groups.heldBytes() : residentKb << 10,
        groups.countsProcesses() ? 0 : threads);
  }
}
