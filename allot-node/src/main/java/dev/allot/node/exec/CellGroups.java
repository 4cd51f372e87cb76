package dev.allot.node.exec;

import dev.allot.node.exec.linux.CallList;
import dev.allot.node.exec.linux.Descriptor;
import dev.allot.node.exec.linux.Linux;
import dev.allot.node.exec.linux.Syscall;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cgroups of one cell's tasks. Its first process stays outside, so that it is never frozen or
 * killed with them. The files that are read after every task are kept open.
 */
final class CellGroups {
  /** What a task can leave in {@code /dev/shm} before it counts too much against the next. */
  private static final long MOST_LEFT_BYTES = 1 << 20;

  private final Cgroups groups;
  private final List<Cgroup> distinct;
  private final List<Descriptor> opened = new ArrayList<>();
  private @Nullable Descriptor memoryEvents;
  private @Nullable Descriptor memoryStatistics;
  private @Nullable Descriptor processEvents;
  private long memoryLimitBytes = Long.MAX_VALUE;
  private long processLimit;

  CellGroups(Cgroups groups) {
    this.groups = groups;
    distinct = groups.distinct();
  }

  /** Makes the groups, and adds the calls by which the first process opens the ways into them. */
  void create(CallList list) throws IOException {
    for (int index = 0; index < distinct.size(); index++) {
      Cgroup group = distinct.get(index);
      Files.createDirectory(group.folder());
      CallList.Call open =
          group.unified()
              ? list.open(list.path(group.folder()), Linux.O_RDONLY)
              : list.open(list.path(group.folder().resolve("tasks")), Linux.O_WRONLY);
      open.require(group.folder().toString());
      list.keepAs(descriptorOf(index));
    }
    Cgroup memory = groups.memory();
    if (memory != null) {
      memoryEvents = open(memory, memory.unified() ? "memory.events" : "memory.oom_control");
      memoryStatistics = open(memory, "memory.stat");
      if (memory.unified()) {
        memory.write("memory.oom.group", "1");
      }
    }
    Cgroup pids = groups.pids();
    processEvents = pids == null ? null : open(pids, "pids.events");
  }

  private Descriptor open(Cgroup group, String file) throws IOException {
    opened.add(Descriptor.open(group.folder().resolve(file)));
    return opened.getLast();
  }

  private int descriptorOf(int index) {
    return distinct.get(index).unified()
        ? Cell.UNIFIED_DESCRIPTOR
        : Cell.UNIFIED_DESCRIPTOR + 1 + index;
  }

  /** Moving a process in version 2 takes milliseconds, so a task must be born there. */
  boolean hasUnified() {
    return distinct.stream().anyMatch(Cgroup::unified);
  }

  /** Adds the calls by which a task's process joins the others, and loses the ways in. */
  void join(CallList list) {
    for (int index = 0; index < distinct.size(); index++) {
      if (!distinct.get(index).unified()) {
        list.call(Syscall.WRITE, descriptorOf(index), list.text("0"), 1)
            .require("cannot join a cgroup");
      }
      list.call(Syscall.CLOSE, descriptorOf(index));
    }
  }

  void limit(long memoryBytes, long processes) throws IOException {
    if (memoryBytes != memoryLimitBytes) {
      groups.limitMemory(memoryBytes, memoryLimitBytes);
      memoryLimitBytes = memoryBytes;
    }
    if (processes != processLimit) {
      groups.limitProcesses(processes);
      processLimit = processes;
    }
  }

  boolean countsMemory() {
    return groups.memory() != null;
  }

  boolean countsProcesses() {
    return groups.pids() != null;
  }

  /** Returns false if there is no freezer. */
  boolean setFrozen(boolean frozen) throws IOException {
    Cgroup freezer = groups.freezer();
    if (freezer != null) {
      freezer.setFrozen(frozen);
    }
    return freezer != null;
  }

  boolean ranOutOfMemory() throws IOException {
    return read(memoryEvents).sum("oom_kill") > 0;
  }

  boolean ranOutOfProcesses() throws IOException {
    return read(processEvents).sum("max") > 0;
  }

  boolean holdsSharedMemory() throws IOException {
    return read(memoryStatistics).sum("shmem") > MOST_LEFT_BYTES;
  }

  /** All that the kernel cannot take back without swap. */
  long heldBytes() throws IOException {
    Cgroup memory = groups.memory();
    Counters statistics = read(memoryStatistics);
    if (memory == null || memory.unified()) {
      return statistics.sum(
          "anon", "shmem", "kernel_stack", "pagetables", "sock", "slab_unreclaimable");
    }
    String kernel = "memory.kmem.usage_in_bytes";
    return statistics.sum("rss", "shmem")
        + (memory.has(kernel) ? Long.parseLong(memory.read(kernel).strip()) : 0);
  }

  private static Counters read(@Nullable Descriptor file) throws IOException {
    return new Counters(file == null ? "" : file.reread());
  }

  /** Returns false while a group still has processes. */
  boolean remove() {
    opened.forEach(Descriptor::close);
    distinct.forEach(group -> Janitor.removeGroup(group.folder()));
    return distinct.stream().noneMatch(group -> Files.exists(group.folder()));
  }
}
