package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.allot.node.exec.linux.CallList;
import dev.allot.node.exec.linux.Host;
import dev.allot.node.exec.linux.Proxy;
import dev.allot.node.exec.linux.Syscall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Confines a cell by PID, mount and IPC namespaces. */
final class Namespaces implements Confinement {
  private static final int CLONE_NEWNS = 0x20000;
  private static final int CLONE_NEWIPC = 0x8000000;
  private static final int CLONE_NEWUSER = 0x10000000;
  private static final int CLONE_NEWPID = 0x20000000;
  static final int CLONE_FLAGS = CLONE_NEWPID | (TaskUser.PEER_IS_ROOT ? 0 : CLONE_NEWUSER);

  private static final int MS_RDONLY = 1;
  private static final int MS_NOSUID_AND_NODEV = 6;
  private static final int MS_NOEXEC = 8;
  private static final int MS_REMOUNT = 0x20;
  private static final int MS_BIND = 0x1000;
  private static final int MS_REC = 0x4000;
  private static final int MS_SLAVE = 0x80000;

  private static final Path PASSWD = Path.of("/etc/passwd");
  private static final Path GROUP = Path.of("/etc/group");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");
  private static final int MOUNT_POINT_FIELD = 4;

  private final FilePlan plan;
  private final CellFiles files;
  private final Path blank;

  /** The host's lists of accounts. A cell has copies, to which its lane's identity is added. */
  private final List<Stamp> accountLists;

  private boolean named;

  /**
   * @param blank an unreadable file, to put over hidden files
   */
  Namespaces(FilePlan plan, CellFiles files, Path blank) {
    this.plan = plan;
    this.files = files;
    this.blank = blank;
    accountLists =
        TaskUser.PEER_IS_ROOT && Files.exists(PASSWD) && Files.exists(GROUP)
            ? List.of(Stamp.of(PASSWD), Stamp.of(GROUP))
            : List.of();
  }

  /** All that a host can refuse, for a process that was cloned with {@link #CLONE_FLAGS}. */
  static void create(CallList list) {
    if (!TaskUser.PEER_IS_ROOT) {
      writeOwn(list, "setgroups", "deny");
      writeOwn(list, "uid_map", TaskUser.PEER_UID + " " + TaskUser.PEER_UID + " 1");
      writeOwn(list, "gid_map", Host.gid() + " " + Host.gid() + " 1");
    }
    list.call(Syscall.UNSHARE, CLONE_NEWNS | CLONE_NEWIPC).require("unshare");
    // As a slave, the cell still sees what the host mounts later, such as automounted homes.
    mount(list, 0, Path.of("/"), 0, MS_REC | MS_SLAVE);
    int proc = list.text("proc");
    mount(list, proc, Path.of("/proc"), proc, MS_NOSUID_AND_NODEV | MS_NOEXEC);
  }

  private static void writeOwn(CallList list, String file, String text) {
    list.write(Path.of("/proc/self", file), text).forEach(call -> call.require(file));
  }

  /** Folders are covered last, as they hold the other mounts' sources. */
  @Override
  public void setUp(CallList list) throws IOException {
    create(list);
    for (Path folder : pinned()) {
      bind(list, folder, folder);
    }
    for (Path path : plan.readOnly()) {
      bind(list, path, path);
      makeReadOnly(list, path);
      mountPointsUnder(path).forEach(inner -> makeReadOnly(list, inner));
    }
    bind(list, files.onHost(), files.inside());
    for (Stamp accounts : accountLists) {
      Path copy = copyOf(accounts.path());
      Files.write(Folders.replace(copy, "", "rw-r--r--"), Files.readAllBytes(accounts.path()));
      bind(list, copy, accounts.path());
    }
    for (FilePlan.Cover cover : plan.covers()) {
      if (!cover.folder()) {
        bind(list, blank, cover.path());
      }
    }
    int tmpfs = list.text("tmpfs");
    for (FilePlan.Cover cover : plan.covers()) {
      if (cover.folder()) {
        list.call(
                Syscall.MOUNT,
                tmpfs,
                list.path(cover.path()),
                tmpfs,
                MS_RDONLY,
                list.text("mode=000"))
            .require("cannot hide " + cover.path());
      }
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

  private static List<Path> mountPointsUnder(Path folder) throws IOException {
    return new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8)
        .lines()
        .map(line -> unescape(Splitter.on(' ').splitToList(line).get(MOUNT_POINT_FIELD)))
        .filter(point -> point.startsWith(folder + "/"))
        .map(Path::of)
        .filter(Files::exists)
        .toList();
  }

  private static String unescape(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }

  /** A user namespace may not drop the host's {@code noexec}, so the second try keeps it. */
  private static void makeReadOnly(CallList list, Path point) {
    int flags = MS_REMOUNT | MS_BIND | MS_RDONLY | MS_NOSUID_AND_NODEV;
    CallList.Label done = new CallList.Label();
    list.call(Syscall.MOUNT, 0, list.path(point), 0, flags).ifEqual(done);
    mount(list, 0, point, 0, flags | MS_NOEXEC);
    list.mark(done);
  }

  private static void bind(CallList list, Path source, Path target) {
    mount(list, list.path(source), target, 0, MS_BIND | MS_REC);
  }

  private static void mount(CallList list, int source, Path target, int type, int flags) {
    list.call(Syscall.MOUNT, source, list.path(target), type, flags).require("mount " + target);
  }

  private Path copyOf(Path accounts) {
    return files.onHost().resolve(accounts.getFileName());
  }

  @Override
  public boolean holds() {
    return accountLists.stream().allMatch(Stamp::holds);
  }

  /** Many programs refuse to run under a number that has no name. */
  @Override
  public void prepare(Proxy first, TaskUser user) throws IOException {
    if (!named && user.madeUp() && !accountLists.isEmpty()) {
      String entry = user.account().name() + ":x:" + user.account().uid() + ":";
      append(PASSWD, entry + user.account().gid() + "::" + files.scratchInside() + ":/bin/sh");
      append(GROUP, entry);
    }
    named = true;
  }

  private void append(Path accounts, String line) throws IOException {
    byte[] old = Files.readAllBytes(copyOf(accounts));
    String gap = old.length == 0 || old[old.length - 1] == '\n' ? "" : "\n";
    Files.writeString(copyOf(accounts), gap + line + "\n", StandardOpenOption.APPEND);
  }
}
