package dev.allot.exec.cell;

import dev.allot.exec.account.EtcMirror;
import dev.allot.exec.config.ExecConfig;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.JanitorWatch;
import dev.allot.exec.host.Keyrings;
import dev.allot.exec.host.LeaseTimer;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.host.Vigil;
import dev.allot.exec.host.Zygote;
import dev.allot.exec.isolation.Confinement;
import dev.allot.exec.isolation.FilePlans;
import dev.allot.exec.isolation.Isolation;
import dev.allot.exec.isolation.Landlock;
import dev.allot.exec.isolation.NameKeeper;
import dev.allot.exec.isolation.Namespaces;
import dev.allot.exec.isolation.PidRange;
import dev.allot.exec.limit.Capacity;
import dev.allot.exec.limit.CellGroups;
import dev.allot.exec.limit.Cgroups;
import dev.allot.exec.limit.CpuPriority;
import dev.allot.exec.limit.Janitor;
import dev.allot.exec.limit.Leftovers;
import dev.allot.exec.limit.WeightScale;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.mount.CellFiles;
import dev.allot.exec.mount.FilePlan;
import dev.allot.exec.mount.HiddenPaths;
import dev.allot.exec.mount.MountPoint;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Makes cells with what this host offers. */
public final class CellMaker implements AutoCloseable {
  private static final String CELLS_PREFIX = "allot-cells-";
  private static final String BLANK = "blank";

  /** Whoever deletes this file in the cells' folder says that no next process will come. */
  public static final String AWAITED = "awaited";

  private static final int USUAL_FILES = 65_536;

  /** One folder for all of the account's peers, so that each hides its neighbours' cells too. */
  private static final Path LANDLOCK_CELLS = Path.of(HiddenPaths.REGISTRY + "-cells");

  /**
   * What a host offers.
   *
   * @param keepsRuns whether runs may outlive the peer, if they have namespaces
   */
  public record Means(
      Isolation isolation,
      CpuPriority priority,
      Cgroups parents,
      LeaseTimer lease,
      boolean keepsRuns,
      @Nullable Inherited inherited) {}

  /**
   * An earlier launcher's folder and groups, which are frozen. New cells join the kept ones there,
   * as weights and the limit of all tasks count only among siblings.
   */
  public record Inherited(Path cells, Cgroups groups, Vigil vigil, List<Cell.Saved> kept) {}

  private final Isolation isolation;
  private final FilePlans plans;
  private final Log log;
  private final Path cells;
  private final Descriptor cellsKept;
  private final Path blank;
  private final Cgroups groups;
  private final CpuPriority priority;
  private final Leftovers leftovers;
  private final WeightScale weights = new WeightScale();
  private final long memoryBytes;
  private final long marginBytes;
  private final int slots;
  private final Janitor janitor;
  private final @Nullable Vigil vigil;
  private final Zygote zygote;
  private final NameKeeper names;
  private final long allProcesses;
  private final long slotProcesses;
  private volatile double coresPerSlot;

  public CellMaker(
      ExecConfig config, long memoryMb, long lastResortMb, Means means, HiddenPaths hidden, Log log)
      throws IOException {
    this.log = log;
    isolation = means.isolation();
    plans = new FilePlans(isolation, hidden);
    Path folder = Folders.create(config.folder(), "rwx------").toRealPath();
    if (isolation != Isolation.NONE) {
      hidden.publish();
    }
    if (isolation == Isolation.NAMESPACES && Files.notExists(PidRange.CURSOR)) {
      log.say(
          "tasks that run together can have the same pids, as the kernel lacks " + PidRange.CURSOR);
    }
    long hostProcesses = Capacity.hostProcesses();
    allProcesses = Capacity.processes(hostProcesses);
    Integer processLimit = config.limits().processes();
    slotProcesses =
        processLimit != null ? processLimit : Capacity.slotProcesses(allProcesses, config.slots());
    priority = means.priority();
    slots = config.slots();
    coresPerSlot = Capacity.coresPerSlot(slots);
    // Earlier releases left it there, where it kept the owner from copying the folder.
    Files.deleteIfExists(folder.resolve(BLANK));
    Inherited inherited = means.inherited();
    cells =
        inherited != null
            ? inherited.cells()
            : Folders.create(createCellsFolder(folder, isolation), CellFiles.MODE);
    // Kept cells have it mounted, and nothing can be mounted over a file that was deleted.
    blank =
        inherited != null
            ? cells.resolve(BLANK)
            : Folders.replace(cells.resolve(BLANK), "", "---------");
    String groupPrefix = groupPrefix(folder);
    groups =
        inherited != null
            ? inherited.groups()
            : means.parents().roots(groupPrefix + UUID.randomUUID(), config.pool());
    memoryBytes = memoryMb << 20;
    marginBytes = (lastResortMb - memoryMb) << 20;
    leftovers =
        new Leftovers(
            groups,
            lastResortMb << 20,
            (memoryMb << 20) / Math.max(1, config.slots()),
            folder.resolve("left-in-memory"));
    janitor = new Janitor(cells, groups.folders());
    boolean keeps = means.keepsRuns() && isolation == Isolation.NAMESPACES;
    vigil = !keeps ? null : inherited != null ? inherited.vigil() : Vigil.create();
    try {
      groups.createAsRoots(slots);
      removeAllBut(inherited == null ? List.of() : inherited.kept(), groupPrefix);
      review();
      groups.limitProcesses(Capacity.lastResortProcesses(hostProcesses, slots));
      Path awaited = Files.write(cells.resolve(AWAITED), new byte[0]);
      zygote =
          Zygote.start(
              new JanitorWatch(
                  means.lease(),
                  groups.freezerOfAll(),
                  vigil,
                  groups.homeOfLauncher(),
                  awaited,
                  janitor.command()));
    } catch (IOException e) {
      try (vigil) {
        janitor.clean(List::of);
      }
      throw e;
    }
    cellsKept = Folders.keep(cells);
    names = new NameKeeper(zygote, log);
    if (isolation == Isolation.NAMESPACES && TaskUser.PEER_IS_ROOT) {
      names.start(cells);
    }
    try {
      zygote.run(inheritanceOfEveryCell());
      if (inherited != null) {
        groups.thaw();
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Freezes each kept cell by itself, and removes all others that earlier launchers left. */
  private void removeAllBut(List<Cell.Saved> kept, String groupPrefix) throws IOException {
    List<Path> abandoned = new ArrayList<>(groups.siblings(groupPrefix));
    abandoned.addAll(groups.children());
    List<Path> folders = new ArrayList<>(Folders.list(cells));
    for (Cell.Saved cell : kept) {
      var _ = new CellGroups(groups.cell(cell.name()), weights).setFrozen(true);
      abandoned.removeAll(groups.cell(cell.name()).folders());
      folders.remove(Path.of(cell.folder()));
    }
    Janitor.removeAbandoned(abandoned);
    for (Path folder : folders) {
      if (Files.isDirectory(folder) && !folder.endsWith(EtcMirror.ETC.getFileName())) {
        Folders.wipe(folder);
      }
    }
  }

  public static boolean isCellsFolder(Path entry) {
    return entry.getFileName().toString().startsWith(CELLS_PREFIX);
  }

  /** Null if its cells end with this process. */
  public @Nullable Vigil vigil() {
    return vigil;
  }

  public Cgroups groups() {
    return groups;
  }

  /** Its plan is empty, so every secret is covered again, as one may have been replaced. */
  public Cell reattach(
      Cell.Saved saved, Descriptor connection, Descriptor ofOutput, Descriptor ofErrors)
      throws IOException {
    Path image = saved.image() == null ? null : Path.of(saved.image());
    var files = new CellFiles(Path.of(saved.folder()), Path.of(saved.inside()), image);
    Cell cell =
        new Cell(
            saved.name(),
            Proxy.at(connection).succeededBy(saved.firstPid()),
            zygote,
            isolation,
            FilePlan.NONE,
            files,
            groups.cell(saved.name()),
            weights,
            new Namespaces(FilePlan.NONE, files, blank, names));
    try {
      cell.reattach(saved, ofOutput, ofErrors);
      return cell;
    } catch (IOException e) {
      destroy(cell);
      throw e;
    }
  }

  /**
   * Only earlier starts on this very folder have it, and the folder's lock says that they ended.
   */
  private static String groupPrefix(Path folder) throws IOException {
    Object inode = Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
    return "allot-" + HiddenPaths.nameOf(folder.resolve(inode.toString())).substring(0, 16) + "-";
  }

  private CallList inheritanceOfEveryCell() {
    CallList list = new CallList();
    priority.admitZygote(list);
    Keyrings.leavePeers(list);
    // The JVM raises its own to the hard limit, and some programs close every number up to it.
    long files = Kernel.softLimit(Linux.RLIMIT_NOFILE);
    list.call(
        Syscall.PRLIMIT64, 0, Linux.RLIMIT_NOFILE, list.words(Math.min(files, USUAL_FILES), files));
    if (groups.pids() == null) {
      // Between two counts, this is all that keeps some processes for the peer.
      int limit = list.words(allProcesses, allProcesses);
      list.call(Syscall.PRLIMIT64, 0, Linux.RLIMIT_NPROC, limit).require("prlimit");
    }
    list.end();
    return list;
  }

  /** Without mounts, tasks need a way to their folders that avoids the peer's data. */
  private static Path createCellsFolder(Path own, Isolation isolation) throws IOException {
    if (isolation == Isolation.NONE) {
      return Files.createTempDirectory(CELLS_PREFIX).toRealPath();
    }
    boolean shared = isolation == Isolation.LANDLOCK;
    Path parent = shared ? Folders.claim(LANDLOCK_CELLS, CellFiles.MODE) : own;
    String prefix = shared ? HiddenPaths.nameOf(own).substring(0, 12) : CELLS_PREFIX;
    // What a power cut left, or what the last start's janitor is still removing.
    for (Path entry : Folders.list(parent)) {
      if (entry.getFileName().toString().startsWith(prefix)) {
        Folders.wipe(entry);
      }
    }
    return Files.createDirectory(parent.resolve(prefix + shortName())).toRealPath();
  }

  /** Tasks name sockets under their scratch folders, and such a path may have only 107 bytes. */
  private static String shortName() {
    return UUID.randomUUID().toString().substring(0, 8);
  }

  /** Follows what changes on the host between tasks. */
  public void review() {
    leftovers.review();
    try {
      coresPerSlot = groups.weighAllTasks(slots);
    } catch (IOException _) {
      // A neighbour left meanwhile. The next review tries again.
    }
  }

  public Isolation isolation() {
    return isolation;
  }

  public Zygote zygote() {
    return zygote;
  }

  public Path cellsFolder() {
    return cells;
  }

  public CpuPriority priority() {
    return priority;
  }

  public Leftovers leftovers() {
    return leftovers;
  }

  /** For all tasks together. */
  long memoryBytes() {
    return memoryBytes;
  }

  public long marginBytes() {
    return marginBytes;
  }

  public double coresPerSlot() {
    return coresPerSlot;
  }

  public long processLimit(int slots) {
    return Capacity.taskProcesses(slotProcesses * slots, allProcesses);
  }

  /** Someone killed the zygote or deleted the cells' folder, and the sandbox must be replaced. */
  public boolean isBroken() {
    return zygote.hasEnded() || Files.notExists(cells) || !groups.exist();
  }

  FilePlan currentPlan(FilePlan.Viewer viewer) throws IOException {
    return plans.current(viewer);
  }

  Cell createCell(FilePlan plan, @Nullable Path image) throws IOException {
    String name = UUID.randomUUID().toString();
    Path onHost = cells.resolve(shortName());
    CellFiles files =
        new CellFiles(
            onHost, isolation == Isolation.NAMESPACES ? MountPoint.find() : onHost, image);
    Confinement confinement =
        switch (isolation) {
          case NAMESPACES -> new Namespaces(plan, files, blank, names);
          case LANDLOCK -> landlock(plan, onHost);
          case NONE -> Confinement.NONE;
        };
    Cell cell =
        new Cell(
            name, null, zygote, isolation, plan, files, groups.cell(name), weights, confinement);
    try {
      cell.setUp();
      return cell;
    } catch (IOException | RuntimeException e) {
      destroy(cell);
      throw e;
    }
  }

  private static Landlock landlock(FilePlan plan, Path cellFolder) {
    return new Landlock(plan, List.of(HiddenPaths.REGISTRY, LANDLOCK_CELLS), cellFolder);
  }

  /** Landlock's rules are made anew, and by an old plan they would allow what is a secret now. */
  Confinement confinementToEnter(Cell cell, CellPool.Tenant tenant) throws IOException {
    return isolation == Isolation.LANDLOCK
        ? landlock(currentPlan(tenant.viewer()), cell.files().onHost())
        : cell.confinement();
  }

  /** Returns whether the cell's tasks can now open only the GPUs with these minor numbers. */
  public boolean keepToGpus(Cell cell, Set<Integer> minors) {
    try {
      if (!minors.isEmpty()) {
        cell.keepToGpus(minors);
      }
      return !minors.isEmpty();
    } catch (IOException e) {
      log.sayRarely(
          "gpus", "a task can open others' GPUs, as the peer cannot filter devices: " + e);
      return false;
    }
  }

  public void destroy(Cell cell) {
    try {
      cell.destroy();
    } catch (IOException e) {
      log.sayRarely("cell", "part of a task's cell stays until the peer stops: " + e);
    }
  }

  /** Kills and removes every cell. Call it once. */
  @Override
  public void close() {
    try (names;
        cellsKept;
        vigil) {
      zygote.stopForking();
      janitor.clean(zygote::offspring);
    } catch (IOException e) {
      log.say("cannot clean up after commands: " + e);
    } finally {
      zygote.dismissJanitor();
      zygote.close();
    }
  }
}
