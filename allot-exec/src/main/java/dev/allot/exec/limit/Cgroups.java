package dev.allot.exec.limit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.JanitorWatch;
import dev.allot.exec.linux.Kernel;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group for each controller that the peer can use. In version 2, they are one and the same.
 *
 * @param freezer always of version 2, as what version 1 has frozen cannot be killed
 * @param oldFreezer that of version 1, on a host with no other. It is only for a task that does not
 *     stay stopped.
 */
public record Cgroups(
    @Nullable Cgroup memory,
    @Nullable Cgroup pids,
    @Nullable Cgroup cpu,
    @Nullable Cgroup freezer,
    @Nullable Cgroup oldFreezer) {
  public static final Cgroups NONE = new Cgroups(null, null, null, null, null);
  private static final String PEER_LEAF = "allot-peer";
  private static final String TASKS_UNIT = "-tasks.service";
  private static final String SUBTREE = "cgroup.subtree_control";

  /** An eighth of a plain thread's. With less, Linux no longer spreads the tasks over the cores. */
  private static final int CORE_SHARES = 128;

  /** The peer's own groups, as far as it can make children in them. */
  public static Cgroups ofPeer(CpuPriority priority, Log log) {
    Cgroup freezer = usable(Cgroup.UNIFIED, priority, "tasks are paused with SIGSTOP", log);
    return new Cgroups(
        usable(
            "memory",
            priority,
            "tasks get no default memory limit, and --memory is checked only now and then",
            log),
        usable("pids", priority, "tasks' processes are counted only now and then", log),
        usable("cpu", priority, "tasks cannot be slowed, and share the CPU by their threads", log),
        freezer,
        freezer != null ? null : usable("freezer", priority, "tasks can undo a pause", log));
  }

  private static @Nullable Cgroup usable(
      String controller, CpuPriority priority, String loss, Log log) {
    try {
      Cgroup own = own(controller.equals("cpu") ? priority.group() : Cgroup.ofPeer(controller));
      if (own.unified() && !controller.equals(Cgroup.UNIFIED)) {
        delegate(own, controller);
      }
      Files.delete(own.createChild("allot-trial-" + UUID.randomUUID()).folder());
      return own;
    } catch (IOException e) {
      log.say(loss + ", as the peer cannot make a " + controller + " cgroup: " + e);
      return null;
    }
  }

  private static Cgroup own(Cgroup current) throws IOException {
    if (!current.has("cgroup.procs")) {
      throw new IOException(current.folder() + " is no cgroup");
    }
    if (current.unified() && !Kernel.clonesIntoCgroups()) {
      throw new IOException("version 2 needs the clone3 of Linux 5.7");
    }
    boolean movedDown = current.unified() && current.folder().endsWith(PEER_LEAF);
    Cgroup own = movedDown ? current.parent() : current;
    Path beside = Path.of(own.folder().toString().replaceFirst("\\.service$", TASKS_UNIT));
    return own.unified() && Files.exists(beside) ? new Cgroup(beside, true) : own;
  }

  /**
   * Whether they lie in a unit of systemd beside the peer's. It can start no process in a unit
   * whose groups have controllers, so only there can tasks wait for the peer's next one.
   */
  public boolean haveUnitOfTheirOwn() {
    return freezer != null && isTasksUnit(freezer);
  }

  private static boolean isTasksUnit(Cgroup group) {
    return group.folder().toString().endsWith(TASKS_UNIT);
  }

  /**
   * For roots in another unit than the peer, the list of processes that their launcher must join.
   * That unit then lasts while they are in use, and its end leaves nothing.
   */
  public @Nullable Path homeOfLauncher() throws IOException {
    if (freezer == null
        || Cgroup.ofPeer(Cgroup.UNIFIED).folder().startsWith(freezer.parent().folder())) {
      return null;
    }
    return freezer.parent().createChild(PEER_LEAF).folder().resolve("cgroup.procs");
  }

  /** Names the groups that hold all of a peer's cells, below these. */
  public Cgroups roots(String name, Path pool) throws IOException {
    Cgroup cpuParent = cpu == null || cpu.unified() ? cpu : SharedCores.below(cpu, pool);
    return child(name, child(cpuParent, name));
  }

  /** For {@link #parse}. */
  public List<String> words() {
    return Stream.of(memory, pids, cpu, freezer, oldFreezer)
        .map(group -> group == null ? "" : (group.unified() ? "2" : "1") + group.folder())
        .toList();
  }

  public static Cgroups parse(List<String> words) {
    IntFunction<@Nullable Cgroup> at =
        index -> {
          String word = words.get(index);
          return word.isEmpty()
              ? null
              : new Cgroup(Path.of(word.substring(1)), word.startsWith("2"));
        };
    return new Cgroups(at.apply(0), at.apply(1), at.apply(2), at.apply(3), at.apply(4));
  }

  /** The groups directly below these. */
  public List<Path> children() throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path folder : folders()) {
      Folders.list(folder).stream().filter(Files::isDirectory).forEach(found::add);
    }
    return found;
  }

  /** Only for roots whose last janitor has frozen them, and will never do so again. */
  public void thaw() throws IOException {
    requireNonNull(freezer).write("cgroup.freeze", "0");
  }

  /** Names a cell's groups, of these roots. */
  public Cgroups cell(String name) {
    return child(
        name, cpu == null || cpu.unified() ? child(cpu, name) : SharedCores.cell(cpu, name));
  }

  /** Makes these groups, to hold the cells' groups. */
  public void createAsRoots(int slots) throws IOException {
    for (Path folder : folders()) {
      Files.createDirectories(folder);
    }
    enableControllers();
    if (memory != null && !memory.unified()) {
      // Cells inherit it. Where the host does not count swap, nothing else keeps them from it.
      memory.write("memory.swappiness", "0");
    }
    if (cpu != null && !cpu.unified()) {
      SharedCores.declare(cpu, slots);
    }
  }

  /**
   * Weighs all tasks together by the cores that they may keep busy, which changes as neighbours
   * come and go. Returns the part of a core that a slot has.
   */
  public double weighAllTasks(int ownSlots) throws IOException {
    int slots = cpu == null || cpu.unified() ? ownSlots : SharedCores.slots(cpu);
    double coresPerSlot = Capacity.coresPerSlot(slots);
    if (cpu != null) {
      (cpu.unified() ? cpu : cpu.parent()).setWeight(CORE_SHARES * slots * coresPerSlot);
    }
    return coresPerSlot;
  }

  public boolean canFreeze() {
    return freezer != null || oldFreezer != null;
  }

  /** What freezes all below these groups, if anything. */
  public JanitorWatch.@Nullable Freezer freezerOfAll() {
    if (freezer != null) {
      return new JanitorWatch.Freezer(freezer.folder().resolve("cgroup.freeze"), "1", "0");
    }
    return oldFreezer == null
        ? null
        : new JanitorWatch.Freezer(
            oldFreezer.folder().resolve(Cgroup.OLD_FREEZER_STATE), "FROZEN", "THAWED");
  }

  void enableControllers() throws IOException {
    enable(memory, "memory");
    enable(pids, "pids");
    enable(cpu, "cpu");
  }

  private static void enable(@Nullable Cgroup group, String controller) throws IOException {
    if (group != null && group.unified()) {
      group.write(SUBTREE, "+" + controller);
    }
  }

  /** Version 2 limits the children only of a group with no processes, so the peer moves down. */
  private static void delegate(Cgroup own, String controller) throws IOException {
    if (words(own, SUBTREE).contains(controller)) {
      return;
    }
    if (!words(own, "cgroup.controllers").contains(controller)) {
      throw new IOException(own.folder() + " has no such controller");
    }
    List<String> members = words(own, "cgroup.procs");
    boolean isRootOfAll = !own.has("cgroup.type");
    if (!isRootOfAll && !members.isEmpty()) {
      String peerPid = Long.toString(ProcessHandle.current().pid());
      if (!members.equals(List.of(peerPid)) && !isTasksUnit(own)) {
        throw new IOException("it shares " + own.folder() + " with other processes");
      }
      for (String pid : members) {
        own.createChild(PEER_LEAF).write("cgroup.procs", pid);
      }
    }
    own.write(SUBTREE, "+" + controller);
  }

  private static List<String> words(Cgroup group, String file) throws IOException {
    return Splitter.onPattern("\\s").omitEmptyStrings().splitToList(group.read(file));
  }

  /** The groups beside these whose names begin so. */
  public List<Path> siblings(String prefix) throws IOException {
    List<Path> own = folders();
    List<Path> found = new ArrayList<>();
    for (Path folder : own) {
      Folders.list(requireNonNull(folder.getParent())).stream()
          .filter(
              other -> other.getFileName().toString().startsWith(prefix) && !own.contains(other))
          .forEach(found::add);
    }
    return found;
  }

  private Cgroups child(String name, @Nullable Cgroup ofCpu) {
    return new Cgroups(
        child(memory, name),
        child(pids, name),
        ofCpu,
        child(freezer, name),
        child(oldFreezer, name));
  }

  /** Names a child in place of the CPU's group, for each controller that shares that group. */
  Cgroups childOfCpu(String name) {
    return new Cgroups(
        childIfCpu(memory, name),
        childIfCpu(pids, name),
        child(cpu, name),
        childIfCpu(freezer, name),
        oldFreezer);
  }

  private @Nullable Cgroup childIfCpu(@Nullable Cgroup group, String name) {
    return Objects.equals(group, cpu) ? child(group, name) : group;
  }

  private static @Nullable Cgroup child(@Nullable Cgroup parent, String name) {
    return parent == null ? null : parent.child(name);
  }

  List<Cgroup> distinct() {
    return Stream.of(memory, pids, cpu, freezer, oldFreezer)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** A cleaner of empty groups may have removed some. */
  public boolean exist() {
    return folders().stream().allMatch(Files::exists);
  }

  public List<Path> folders() {
    return distinct().stream().map(Cgroup::folder).toList();
  }

  /** Sets the limit, swap included. Version 1 wants that with swap never to be the lower. */
  void limitMemory(long bytes, long formerBytes) throws IOException {
    if (memory == null) {
      return;
    }
    String limit = Long.toString(bytes);
    if (memory.unified()) {
      memory.write("memory.max", limit);
      if (memory.has("memory.swap.max")) {
        memory.write("memory.swap.max", "0");
      }
      return;
    }
    List<String> files = List.of("memory.limit_in_bytes", "memory.memsw.limit_in_bytes");
    for (String file : bytes > formerBytes ? files.reversed() : files) {
      if (memory.has(file)) {
        memory.write(file, limit);
      }
    }
  }

  public void limitProcesses(long count) throws IOException {
    if (pids != null) {
      pids.write("pids.max", Long.toString(count));
    }
  }
}
