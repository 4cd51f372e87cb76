package dev.allot.exec.isolation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.allot.exec.host.CellDescriptors;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.host.Zygote;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.mount.CellFiles;
import dev.allot.exec.mount.FilePlan;
import dev.allot.exec.mount.HiddenPaths;
import dev.allot.exec.mount.Mounts;
import dev.allot.exec.mount.SharedMemory;
import dev.allot.exec.mount.Shield;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Confines a cell by PID, mount and IPC namespaces. */
public final class Namespaces implements Confinement {
  private static final int CLONE_NEWNS = 0x20000;
  private static final int CLONE_NEWIPC = 0x8000000;
  private static final int CLONE_NEWUSER = 0x10000000;
  private static final int CLONE_NEWPID = 0x20000000;
  public static final int CLONE_FLAGS = CLONE_NEWPID | (TaskUser.PEER_IS_ROOT ? 0 : CLONE_NEWUSER);

  private static final int INERT = Mounts.NOSUID_AND_NODEV | Mounts.NOEXEC;

  /** The cell has no rules of Landlock to keep there. */
  private static final int CURSOR_DESCRIPTOR = CellDescriptors.RULES;

  private final FilePlan plan;
  private final CellFiles files;
  private final Path blank;
  private final NameKeeper names;
  private final SharedMemory sharedMemory = new SharedMemory();

  /** The host's files that the cell's mounts lie on, and would be lost with. */
  private final List<Stamp> beneath = new ArrayList<>();

  /** Null until the first task. */
  private @Nullable PidRange pids;

  private volatile List<FilePlan.Cover> covered;
  private long firstPid;
  private long namesCheckedAt;

  /**
   * @param blank an unreadable file, to put over hidden files
   */
  public Namespaces(FilePlan plan, CellFiles files, Path blank, NameKeeper names) {
    this.plan = plan;
    covered = plan.covers();
    this.files = files;
    this.blank = blank;
    this.names = names;
    namesCheckedAt = names.changes();
    beneath.add(Stamp.of(files.inside()));
  }

  /** All that a host can refuse, for a process that was cloned with {@link #CLONE_FLAGS}. */
  static void create(CallList list) {
    if (!TaskUser.PEER_IS_ROOT) {
      writeOwn(list, "setgroups", "deny");
      writeOwn(list, "uid_map", TaskUser.PEER_UID + " " + TaskUser.PEER_UID + " 1");
      writeOwn(list, "gid_map", Kernel.gid() + " " + Kernel.gid() + " 1");
    }
    list.call(Syscall.UNSHARE, CLONE_NEWNS | CLONE_NEWIPC).require("unshare");
    Mounts.followHost(list);
    Mounts.fresh(list, "proc", Path.of("/proc"), INERT).require("mount /proc");
  }

  private static void writeOwn(CallList list, String file, String text) {
    list.write(Path.of("/proc/self", file), text).forEach(call -> call.require(file));
  }

  /** Folders are covered late, as they hold the other mounts' sources. */
  @Override
  public void setUp(CallList list) throws IOException {
    create(list);
    for (Path folder : plan.shielded()) {
      beneath.add(Shield.mount(list, folder, plan.covers()));
    }
    for (Path folder : pinned()) {
      Mounts.bind(list, folder, folder);
    }
    for (Path path : plan.readOnly()) {
      Mounts.makeReadOnly(list, path);
    }
    names.setUp(list, files);
    Path image = files.image();
    if (image != null) {
      Mounts.bind(list, image, Files.createDirectory(files.imageOnHost()));
      Mounts.remountReadOnly(list, files.imageOnHost());
    }
    Mounts.bind(list, files.onHost(), files.inside());
    for (FilePlan.Cover cover : plan.covers()) {
      if (!cover.folder()) {
        Mounts.bind(list, blank, cover.path());
      }
    }
    for (FilePlan.Cover cover : plan.covers()) {
      if (cover.folder() && !cover.path().equals(files.inside())) {
        Mounts.cover(list, cover.path());
      }
    }
    sharedMemory.mount(list);
    // Where the host has this folder, it shows the host's queues.
    var _ = Mounts.fresh(list, "mqueue", Path.of("/dev/mqueue"), INERT);
    if (image != null) {
      Mounts.leadTasks(list);
    }
  }

  /**
   * A task cannot rename a mount point, and so cannot move a secret out of the next cell's plan.
   */
  private List<Path> pinned() {
    if (TaskUser.PEER_IS_ROOT) {
      return List.of();
    }
    return Stream.concat(plan.covers().stream().map(FilePlan.Cover::path), plan.readOnly().stream())
        .flatMap(HiddenPaths::ancestors)
        .distinct()
        .filter(folder -> folder.getParent() != null && Files.isWritable(folder.getParent()))
        .sorted()
        .toList();
  }

  @Override
  public boolean holds() {
    namesCheckedAt = names.changes();
    return beneath.stream().allMatch(Stamp::holds) && sharedMemory.holds();
  }

  @Override
  public void prepare(Proxy first, TaskUser user) throws IOException {
    if (user.role() == TaskUser.Role.LANE) {
      names.add(files, first.pid(), user.account(), namesCheckedAt);
    }
    if (pids == null) {
      pids = new PidRange(prepareForFirstTask(first, user));
    }
    firstPid = pids.take();
  }

  @Override
  public void reattach(long pid, TaskUser user) {
    if (user.role() == TaskUser.Role.LANE) {
      // The host's lists may have changed while no peer watched them.
      names.add(files, pid, user.account(), -1);
    }
  }

  /** It has the lock on the running task's pids. */
  public Descriptor pidRange() {
    return requireNonNull(pids).locks();
  }

  /** Returns the namespace's limit on pids. */
  private long prepareForFirstTask(Proxy first, TaskUser user) throws IOException {
    CallList list = new CallList();
    if (user.role() == TaskUser.Role.LANE) {
      beneath.addAll(names.tellCell(list, user.account(), files));
    }
    CallList.Label noCursor = new CallList.Label();
    list.open(list.path(PidRange.CURSOR), Linux.O_WRONLY).ifLess(noCursor);
    list.keepAs(CURSOR_DESCRIPTOR);
    list.mark(noCursor);
    int digits = list.output(Long.BYTES);
    list.open(list.path(PidRange.LIMIT), Linux.O_RDONLY).require("pid_max");
    list.call(Syscall.READ, CallList.FIRST_FREE, digits, Long.BYTES).require("pid_max");
    list.call(Syscall.CLOSE, CallList.FIRST_FREE);
    list.end();
    byte[] text = Longs.toByteArray(Long.reverseBytes(first.run(list).at(digits)));
    return Long.parseLong(new String(text, US_ASCII).trim());
  }

  @Override
  public void beforeFork(CallList list) {
    String last = Long.toString(firstPid - 1);
    list.call(Syscall.PWRITE64, CURSOR_DESCRIPTOR, list.text(last), last.length());
  }

  /** The cell's first process is waiting for its task, so another one enters the cell's mounts. */
  @Override
  public void hideMore(FilePlan now, Zygote zygote, long pid, Exposure exposure)
      throws IOException {
    List<FilePlan.Cover> more =
        now.covers().stream()
            .filter(cover -> !covered.contains(cover) && !cover.path().equals(files.inside()))
            .toList();
    if (!more.isEmpty()) {
      CallList list = new CallList();
      join(list, pid);
      more.forEach(cover -> Mounts.coverLate(list, cover));
      list.end();
      try (Proxy visitor = zygote.fork(0)) {
        var _ = visitor.run(list);
      }
    }
    if (!now.covers().equals(covered)) {
      covered = now.covers();
      spareHidden(exposure);
    }
  }

  @Override
  public void spareHidden(Exposure exposure) {
    covered.forEach(exposure::spare);
  }

  /** Adds the calls by which a process enters the mounts of the cell with this first process. */
  public static void join(CallList list, long pid) {
    join(list, pid, List.of("user", "mnt"));
  }

  /** The mounts come last, as their /proc does not show the host's pids. */
  @Override
  public void visit(CallList list, long pid) {
    join(list, pid, List.of("user", "pid", "ipc", "mnt"));
  }

  /** A root peer's cells have no user namespace, which is the first kind. */
  private static void join(CallList list, long pid, List<String> kinds) {
    for (String kind : kinds.subList(TaskUser.PEER_IS_ROOT ? 1 : 0, kinds.size())) {
      list.open(list.text("/proc/" + pid + "/ns/" + kind), Linux.O_RDONLY).require("open");
      list.call(Syscall.SETNS, CallList.FIRST_FREE).require("setns");
      list.call(Syscall.CLOSE, CallList.FIRST_FREE);
    }
  }

  @Override
  public boolean vacate(Proxy first) {
    names.remove(files);
    requireNonNull(pids).release();
    return sharedMemory.clear(first.pid());
  }

  @Override
  public void close() {
    names.remove(files);
    if (pids != null) {
      pids.close();
    }
  }
}
