package dev.allot.exec.limit;

import static java.util.Objects.requireNonNull;

import dev.allot.exec.host.CellDescriptors;
import dev.allot.exec.host.Counters;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cgroups of one cell's tasks. Its first process stays outside, so that it is never frozen or
 * killed with them. The files that are read after every task are kept open.
 */
public final class CellGroups {
  /** A smaller change of weight is not worth a write. */
  private static final double LEAST_WEIGHT_CHANGE = 0.05;

  private static final String IDLE = "cpu.idle";
  private static final String INNER = "task";

  /** Version 2 has it since Linux 6.11, and since then counts a refusal only at the limit met. */
  private static final String OWN_PROCESS_EVENTS = "pids.events.local";

  /** Files in a tmpfs pin the kernel's memory, and nothing tells those from its caches. */
  private static final long MOST_KERNEL_BYTES_KEPT = 8 << 20;

  private static final int LIMIT_PER_KERNEL_BYTES_KEPT = 16;

  /** Of one task. */
  public record Limits(long memoryBytes, long processes) {}

  /** An idle group has no weight of its own, so the weight lies one level above the processes. */
  private final Cgroups outer;

  /** Where the processes are, and so where programs look for their limits. */
  private final Cgroups groups;

  private final WeightScale scale;
  private final List<Cgroup> distinct;
  private final List<Descriptor> opened = new ArrayList<>();
  private @Nullable Descriptor memoryEvents;
  private @Nullable Descriptor memoryStatistics;
  private @Nullable Descriptor kernelMemory;
  private @Nullable Descriptor processEvents;
  private @Nullable String nameInKernelLog;
  private @Nullable Descriptor processCount;
  private @Nullable Descriptor cpuStatistics;
  private @Nullable Descriptor ownShortages;
  private @Nullable Descriptor widerShortages;
  private @Nullable Cgroup spared;
  private long ownShortageCount;
  private long widerShortageCount;
  private double weight;
  private boolean idle;
  private boolean held;
  private boolean killsAll = true;
  private long brakeBytes = Long.MAX_VALUE;
  private long memoryLimitBytes = Long.MAX_VALUE;
  private long processLimit;

  public CellGroups(Cgroups outer, WeightScale scale) {
    this.outer = outer;
    this.scale = scale;
    Cgroup cpu = outer.cpu();
    groups = cpu != null && cpu.parent().has(IDLE) ? outer.childOfCpu(INNER) : outer;
    distinct = groups.distinct();
  }

  /** Makes the groups, and adds the calls by which the first process opens the ways into them. */
  public void create(CallList list) throws IOException {
    for (Cgroup group : distinct) {
      if (!outer.distinct().contains(group)) {
        Files.createDirectory(group.parent().folder());
        outer.enableControllers();
      }
      Files.createDirectory(group.folder());
    }
    openWaysIn(list);
    if (hasBrake()) {
      requireNonNull(groups.memory()).write("memory.oom.group", "1");
    }
    openFiles();
  }

  /** For groups that an earlier process made, and gave these limits. */
  public void reopen(Limits limits) throws IOException {
    openFiles();
    memoryLimitBytes = limits.memoryBytes();
    processLimit = limits.processes();
    // The task has outlived any earlier kill, which was therefore at its own limit.
    ownShortageCount = ranOutOfMemory() ? 1 : 0;
    // Neither is known, so both are written again.
    idle = true;
    brakeBytes = 0;
    brakeAt(Long.MAX_VALUE);
  }

  /** By the freezer's account. */
  public List<Long> members() {
    return Janitor.members(requireNonNull(groups.freezer()).folder()).toList();
  }

  public List<Path> folders() {
    return outer.folders();
  }

  public boolean exist() {
    return groups.exist();
  }

  public Limits limits() {
    return new Limits(memoryLimitBytes, processLimit);
  }

  private void openFiles() throws IOException {
    Cgroup memory = groups.memory();
    if (memory != null) {
      memoryEvents = open(memory, memory.unified() ? "memory.events" : "memory.oom_control");
      memoryStatistics = open(memory, "memory.stat");
      if (!memory.unified()) {
        kernelMemory = memory.has(Cgroup.KERNEL_USAGE) ? open(memory, Cgroup.KERNEL_USAGE) : null;
        // In this order, a shortage in between is not taken for the task's own.
        widerShortages = countShortages(memory.parent());
        ownShortages = countShortages(memory);
      }
    }
    Cgroup pids = groups.pids();
    processEvents = pids == null ? null : open(pids, "pids.events");
    processCount = pids == null ? null : open(pids, "pids.current");
    if (pids != null && pids.has(OWN_PROCESS_EVENTS)) {
      nameInKernelLog = requireNonNull(outer.pids()).folder().getFileName().toString();
      RefusedForks.watch(nameInKernelLog);
    }
    Cgroup unified = groups.freezer();
    cpuStatistics = unified == null ? null : open(unified, "cpu.stat");
  }

  /** Adds the calls that open the descriptors which {@link #join} needs. */
  public void openWaysIn(CallList list) {
    for (int index = 0; index < distinct.size(); index++) {
      Cgroup group = distinct.get(index);
      CallList.Call open =
          group.unified()
              ? list.open(list.path(group.folder()), Linux.O_RDONLY)
              : list.open(list.path(group.folder().resolve("tasks")), Linux.O_WRONLY);
      open.require(group.folder().toString());
      list.keepAs(descriptorOf(index));
    }
  }

  /** Counts the times that the group or one above it is out of memory, if the kernel can. */
  private @Nullable Descriptor countShortages(Cgroup group) throws IOException {
    Descriptor count = Descriptor.event();
    opened.add(count);
    try (Descriptor control = Descriptor.open(group.folder().resolve("memory.oom_control"))) {
      group.write("cgroup.event_control", count.number() + " " + control.number());
      return count;
    } catch (IOException _) {
      return null;
    }
  }

  private Descriptor open(Cgroup group, String file) throws IOException {
    opened.add(Descriptor.open(group.folder().resolve(file)));
    return opened.getLast();
  }

  private int descriptorOf(int index) {
    return distinct.get(index).unified()
        ? CellDescriptors.UNIFIED
        : CellDescriptors.UNIFIED + 1 + index;
  }

  /** Moving a process in version 2 takes milliseconds, so a task must be born there. */
  public boolean hasUnified() {
    return distinct.stream().anyMatch(Cgroup::unified);
  }

  /** Adds the calls by which a task's process joins the others, and loses the ways in. */
  public void join(CallList list) {
    for (int index = 0; index < distinct.size(); index++) {
      if (!distinct.get(index).unified()) {
        list.call(Syscall.WRITE, descriptorOf(index), list.text("0"), 1)
            .require("cannot join a cgroup");
      }
      list.call(Syscall.CLOSE, descriptorOf(index));
    }
  }

  /** Returns false if what earlier tasks left could count against this one. */
  public boolean limitAgain(Limits limits) {
    try {
      if (limits.processes() < processLimit
          || kernelBytes() > limits.memoryBytes() / LIMIT_PER_KERNEL_BYTES_KEPT) {
        return false;
      }
      limit(limits);
      return true;
    } catch (IOException _) {
      // Version 1 refuses a limit below what it cannot reclaim at once.
      return false;
    }
  }

  public void limit(Limits limits) throws IOException {
    long memoryBytes = limits.memoryBytes();
    long processes = limits.processes();
    brakeAt(Long.MAX_VALUE);
    if (memoryBytes != memoryLimitBytes) {
      groups.limitMemory(memoryBytes, memoryLimitBytes);
      memoryLimitBytes = memoryBytes;
    }
    if (processes != processLimit) {
      groups.limitProcesses(processes);
      processLimit = processes;
    }
  }

  /** Whether version 2 kills every process for a lack of memory. Version 1 always kills one. */
  public void setKillsAll(boolean wanted) throws IOException {
    if (wanted != killsAll && hasBrake()) {
      requireNonNull(groups.memory()).write("memory.oom.group", wanted ? "1" : "0");
      killsAll = wanted;
    }
  }

  public boolean hasBrake() {
    Cgroup memory = groups.memory();
    return memory != null && memory.unified();
  }

  /** In version 2, the kernel slows growth beyond this, even while the peer is stopped. */
  public void brakeAt(long bytes) throws IOException {
    Cgroup memory = groups.memory();
    if (memory != null && hasBrake() && bytes != brakeBytes) {
      memory.write("memory.high", Long.toString(bytes));
      brakeBytes = bytes;
    }
  }

  /** For how long all its processes have waited for memory. 0 if the kernel does not count that. */
  public long memoryWaitMicros() {
    try {
      String pressure = requireNonNull(groups.memory()).read("memory.pressure").strip();
      return Long.parseLong(pressure.substring(pressure.lastIndexOf('=') + 1));
    } catch (IOException _) {
      return 0;
    }
  }

  public boolean hasWeight() {
    return groups.cpu() != null;
  }

  public void setWeight(double wantedShares) throws IOException {
    Cgroup cpu = outer.cpu();
    if (cpu == null) {
      return;
    }
    double shares = scale.fit(this, wantedShares, cpu.mostShares());
    if (Math.abs(shares - weight) > LEAST_WEIGHT_CHANGE * weight) {
      cpu.setWeight(shares);
      weight = shares;
    }
  }

  /** Comes after a task, whose weight no longer bears on others'. */
  public void vacate() {
    scale.release(this);
  }

  /**
   * Linux 5.15 and later treats a core that runs only such groups as free, when it places others.
   */
  public void setIdle(boolean wanted) throws IOException {
    Cgroup cpu = groups.cpu();
    if (wanted != idle && cpu != null && !cpu.equals(outer.cpu())) {
      cpu.write(IDLE, wanted ? "1" : "0");
      idle = wanted;
    }
  }

  /** Whether the groups can tell {@link #cpuMicros} and {@link #threads}. */
  public boolean countsLoad() {
    return cpuStatistics != null && processCount != null;
  }

  /** Of all the cell's tasks so far. */
  public long cpuMicros() throws IOException {
    return read(cpuStatistics).sum("usage_usec");
  }

  public long threads() throws IOException {
    return Long.parseLong(requireNonNull(processCount).reread().strip());
  }

  public boolean countsMemory() {
    return groups.memory() != null;
  }

  public boolean countsProcesses() {
    return groups.pids() != null;
  }

  /** Whether they count CPU time, processes and memory, so that no process need be looked at. */
  public boolean countsAll() {
    return countsMemory() && countsLoad();
  }

  public Descriptor openFreezer() throws IOException {
    Cgroup freezer = requireNonNull(groups.freezer());
    return Descriptor.open(freezer.folder().resolve("cgroup.freeze"), Linux.O_WRONLY);
  }

  /** Returns false if there is no freezer. */
  public boolean setFrozen(boolean frozen) throws IOException {
    Cgroup freezer = groups.freezer();
    if (freezer != null) {
      freezer.write("cgroup.freeze", frozen ? "1" : "0");
    }
    return freezer != null;
  }

  /** Uses the freezer of version 1, if the host has only that. */
  public void setHeld(boolean wanted) throws IOException {
    Cgroup freezer = groups.oldFreezer();
    if (freezer != null && wanted != held) {
      freezer.setHeld(wanted);
      held = wanted;
    }
  }

  /** False while the freezer has yet to stop some process. */
  public boolean hasStopped() throws IOException {
    Cgroup freezer = groups.freezer();
    return freezer == null || new Counters(freezer.read("cgroup.events")).sum("frozen") > 0;
  }

  public boolean ranOutOfMemory() throws IOException {
    return read(memoryEvents).sum("oom_kill") > 0;
  }

  /** Can be read as soon as version 1 is about to kill some process for memory. */
  public @Nullable Descriptor shortageAlarm() {
    return widerShortages == null ? null : ownShortages;
  }

  /** Whether it ran out at its own limit, and not for a shortage all around. Resets the alarm. */
  public boolean reachedOwnMemoryLimit() throws IOException {
    if (ownShortages != null && widerShortages != null) {
      // The parent hears of its shortage first, so it is read last.
      ownShortageCount += takeCount(ownShortages);
      widerShortageCount += takeCount(widerShortages);
      return ownShortageCount > widerShortageCount;
    }
    return ranOutOfMemory() && (!hasBrake() || read(memoryEvents).sum("oom") > 0);
  }

  private static long takeCount(Descriptor event) throws IOException {
    ByteBuffer count = event.read();
    return count != null && count.hasRemaining() ? count.getLong() : 0;
  }

  public boolean ranOutOfProcesses() throws IOException {
    return read(processEvents).sum("max") > 0
        || (nameInKernelLog != null && RefusedForks.struck(nameInKernelLog));
  }

  /** A fork may also have been refused at the limit of all tasks. */
  public boolean reachedOwnProcessLimit() throws IOException {
    Cgroup pids = groups.pids();
    return pids != null
        && ranOutOfProcesses()
        && (!pids.has("pids.peak")
            || Long.parseLong(pids.read("pids.peak").strip()) >= processLimit);
  }

  /** Whether its tasks have left it too little memory to matter to the next. */
  public boolean isClean() throws IOException {
    return !holdsSharedMemory() && kernelBytes() <= MOST_KERNEL_BYTES_KEPT;
  }

  private long kernelBytes() throws IOException {
    return kernelMemory != null
        ? Long.parseLong(kernelMemory.reread().strip())
        : read(memoryStatistics).sum("slab");
  }

  private boolean holdsSharedMemory() throws IOException {
    return read(memoryStatistics).sum("shmem") >= Leftovers.LEAST_BYTES;
  }

  /** If the memory group holds shared memory, {@link #remove} leaves it to the caller. */
  public @Nullable Cgroup spareIfSharing() {
    try {
      spared = holdsSharedMemory() ? outer.memory() : null;
    } catch (IOException _) {
      // The group is gone.
    }
    return spared;
  }

  /** All that the kernel cannot take back without swap. */
  public long heldBytes() throws IOException {
    Cgroup memory = groups.memory();
    Counters statistics = read(memoryStatistics);
    // These lists have shared memory too, and files that are locked in memory.
    long pageBytes = statistics.sum("active_anon", "inactive_anon", "unevictable");
    // Version 1 cannot tell the kernel's own memory from its caches, which can be far larger.
    return memory == null || !memory.unified()
        ? pageBytes
        : pageBytes + statistics.sum("kernel_stack", "pagetables", "sock", "slab_unreclaimable");
  }

  private static Counters read(@Nullable Descriptor file) throws IOException {
    return new Counters(file == null ? "" : file.reread());
  }

  /** Returns false while a group still has processes. */
  public boolean remove() {
    vacate();
    opened.forEach(Descriptor::close);
    if (nameInKernelLog != null) {
      RefusedForks.forget(nameInKernelLog);
    }
    return Janitor.removeGroups(
        outer.distinct().stream()
            .filter(group -> !group.equals(spared))
            .map(Cgroup::folder)
            .toList());
  }
}
