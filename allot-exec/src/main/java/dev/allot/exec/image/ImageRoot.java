package dev.allot.exec.image;

import static dev.allot.exec.linux.Linux.AT_FDCWD;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Libc;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.mount.CellFiles;
import dev.allot.exec.mount.Mounts;
import dev.allot.spec.BindMount;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The calls by which a task's process makes an image its root, in a mount namespace that ends with
 * the task. Their order keeps an image's links, and a task's paths, from leading anywhere:
 *
 * <ol>
 *   <li>What is to be shown is cloned from the cell, with the covers on hidden paths.
 *   <li>The root changes, and the cell's files go out of reach.
 *   <li>Mount points are made and opened, in an overlay that then becomes read-only.
 *   <li>The clones are attached. From here on, paths are followed only with the task's rights.
 * </ol>
 *
 * <p>No descriptor stays open, as a task's working folder could name it under {@code /proc}.
 */
public final class ImageRoot {
  private static final int CLONE_NEWNS = 0x20000;
  private static final int OPEN_TREE_CLONE = 1;
  private static final int WHOLE_TREE_OF_DESCRIPTOR = 0x9000;
  private static final int BETWEEN_DESCRIPTORS = 0x44;
  private static final int RESOLVE_NO_MAGICLINKS = 2;
  private static final int MOUNT_ATTR_RDONLY = 1;
  private static final int MNT_DETACH = 2;
  private static final int O_APPEND = 0x400;
  private static final int PLAIN_FILE = 0100644;
  private static final int MOST_LINKS = 40;

  /** Each name of a path takes a call, so an image must not make it much longer. */
  private static final int MOST_CHARS_GAINED = 100;

  private static final String ENTER = "enter its image";
  private static final Comparator<Clone> SHALLOW_FIRST =
      Comparator.comparingInt(clone -> namesIn(clone.target()).size());

  /** A detached copy of some of the cell's mounts. */
  private record Clone(CallList.Call tree, String target, String purpose) {}

  private final CallList list;
  private final CellFiles files;
  private final TaskUser user;
  private final BiConsumer<CallList.Call, String> needed;

  /**
   * @param needed takes a call whose failure is the task's, with what it then cannot do
   */
  public ImageRoot(
      CallList list, CellFiles files, TaskUser user, BiConsumer<CallList.Call, String> needed) {
    this.list = list;
    this.files = files;
    this.user = user;
    this.needed = needed;
  }

  /** The newest call that it makes came with Linux 5.12. */
  static boolean kernelSuits() {
    return Libc.syscall(Syscall.MOUNT_SETATTR, -1) != -Linux.ENOSYS;
  }

  public void addCalls(List<BindMount> binds, boolean hasScript) {
    list.call(Syscall.UNSHARE, CLONE_NEWNS).require("unshare");
    Mounts.followHost(list);
    list.call(Syscall.UMASK, 0);
    List<Clone> standard = cloneStandard(hasScript);
    List<Clone> asked = binds.stream().map(this::cloneAsked).sorted(SHALLOW_FIRST).toList();
    changeRoot();
    for (Clone clone : Iterables.concat(standard, asked)) {
      String real = throughLinks(clone.target());
      if (!real.equals(clone.target())) {
        makeMountPoint(clone, real);
      }
      makeMountPoint(clone, clone.target());
    }
    nameAccount();
    int readOnly = list.words(MOUNT_ATTR_RDONLY, 0, 0, 0);
    needed.accept(
        list.call(Syscall.MOUNT_SETATTR, AT_FDCWD, list.text("/"), 0, readOnly, 4 * Long.BYTES),
        ENTER);
    attachAll(standard, asked);
  }

  private void attachAll(List<Clone> standard, List<Clone> asked) {
    List<String> places = standard.stream().map(clone -> throughLinks(clone.target())).toList();
    List<Clone> early = new ArrayList<>();
    List<Clone> late = new ArrayList<>();
    for (Clone clone : standard) {
      String real = throughLinks(clone.target());
      // The image's links may lead it into another, which would cover it.
      if (places.stream().anyMatch(other -> real.startsWith(other + "/"))) {
        late.add(new Clone(clone.tree(), real, clone.purpose()));
      } else {
        early.add(clone);
      }
    }
    late.sort(SHALLOW_FIRST);
    List<CallList.Call> points = early.stream().map(clone -> open(clone.target())).toList();
    for (int i = 0; i < early.size(); i++) {
      attach(early.get(i), points.get(i));
    }
    for (Clone clone : Iterables.concat(late, asked)) {
      user.lendRights(list);
      // It may lie in another mount, as under /tmp.
      makeMountPoint(clone, clone.target());
      CallList.Call point = open(clone.target());
      needed.accept(point, clone.purpose());
      user.takeBackRights(list);
      attach(clone, point);
    }
  }

  /** What the host lacks is left out. */
  private List<Clone> cloneStandard(boolean hasScript) {
    List<Clone> clones = new ArrayList<>();
    BiConsumer<String, String> show =
        (source, target) ->
            clones.add(
                new Clone(cloneOf(open(source)), target, "mount " + target + " in its image"));
    List<String> same =
        new ArrayList<>(List.of("/proc", "/sys", "/dev", "/etc/hosts", "/etc/resolv.conf"));
    same.add(files.scratchInside().toString());
    if (hasScript) {
      same.add(files.scriptInside().toString());
    }
    same.forEach(path -> show.accept(path, path));
    for (String temporary : CellFiles.TEMPORARY_IN_IMAGE) {
      if (!files.inside().startsWith(temporary)) {
        show.accept(files.temporaryInside().toString(), temporary);
      }
    }
    return clones;
  }

  private Clone cloneAsked(BindMount bind) {
    String purpose = "mount " + bind.source() + " on " + bind.target();
    user.lendRights(list);
    CallList.Call source = open(bind.source());
    needed.accept(source, purpose);
    user.takeBackRights(list);
    CallList.Call tree = cloneOf(source);
    needed.accept(tree, purpose);
    if (bind.readOnly()) {
      int change = list.words(MOUNT_ATTR_RDONLY, 0, 0, 0);
      needed.accept(
          on(
              tree,
              Syscall.MOUNT_SETATTR,
              0,
              list.text(""),
              WHOLE_TREE_OF_DESCRIPTOR,
              change,
              4 * Long.BYTES),
          purpose);
    }
    return new Clone(tree, bind.target(), purpose);
  }

  private void changeRoot() {
    String top = files.temporaryInside().toString();
    int tmpfs = list.text("tmpfs");
    list.call(Syscall.MOUNT, tmpfs, list.text(top), tmpfs).require("mount tmpfs");
    list.call(Syscall.CHDIR, list.text(top)).require("chdir");
    for (String name : List.of("upper", "work", "root")) {
      list.call(Syscall.MKDIRAT, AT_FDCWD, list.text(name), 0755).require("mkdir");
    }
    int overlay = list.text("overlay");
    String options =
        "upperdir=upper,workdir=work,lowerdir="
            + files.imageInside()
            + (TaskUser.PEER_IS_ROOT ? "" : ",userxattr");
    list.call(
            Syscall.MOUNT,
            overlay,
            list.text("root"),
            overlay,
            Mounts.NOSUID_AND_NODEV,
            list.text(options))
        .require("cannot mount an image");
    int here = list.text(".");
    list.call(Syscall.CHDIR, list.text("root")).require("chdir");
    list.call(Syscall.PIVOT_ROOT, here, here).require("pivot_root");
    list.call(Syscall.UMOUNT2, here, MNT_DETACH).require("umount");
    // It is often a link to a file that only a running system has.
    list.call(Syscall.UNLINKAT, AT_FDCWD, list.text("/etc/resolv.conf"));
  }

  /** Where the image's links lead a path, which is often to what only a running system has. */
  private String throughLinks(String path) {
    Path image = requireNonNull(files.image());
    Deque<String> ahead = new ArrayDeque<>(namesIn(path));
    Path at = Path.of("/");
    for (int links = 0; !ahead.isEmpty(); ) {
      try {
        Path next = at.resolve(ahead.pop()).normalize();
        Path onHost = Path.of(image.toString(), next.toString());
        if (!Files.isSymbolicLink(onHost)) {
          at = next;
        } else if (++links > MOST_LINKS) {
          return path;
        } else {
          Path target = Files.readSymbolicLink(onHost);
          namesIn(target.toString()).reversed().forEach(ahead::push);
          at = requireNonNullElse(target.getRoot(), at);
        }
      } catch (IOException | InvalidPathException _) {
        return path;
      }
    }
    return at.toString().length() > path.length() + MOST_CHARS_GAINED ? path : at.toString();
  }

  /** Each call may fail, as the name may be there already. */
  private void makeMountPoint(Clone clone, String place) {
    StringBuilder path = new StringBuilder();
    for (String name : namesIn(place)) {
      if (!path.isEmpty()) {
        list.call(Syscall.MKDIRAT, AT_FDCWD, list.text(path.toString()), 0755);
      }
      path.append('/').append(name);
    }
    int target = list.text(path.toString());
    CallList.Label file = new CallList.Label();
    CallList.Label done = new CallList.Label();
    on(clone.tree(), Syscall.FACCESSAT, 0, list.text("."))
        .comparedWith(list.words(-Linux.ENOTDIR))
        .ifEqual(file);
    list.call(Syscall.MKDIRAT, AT_FDCWD, target, 0755).then(done);
    list.mark(file);
    list.call(Syscall.MKNODAT, AT_FDCWD, target, PLAIN_FILE);
    list.mark(done);
  }

  private void nameAccount() {
    UnixAccount account = user.account();
    append(
        "/etc/passwd",
        "%s:x:%d:%d::%s:/bin/sh\n"
            .formatted(account.name(), account.uid(), account.gid(), files.scratchInside()));
    append("/etc/group", "%s:x:%d:\n".formatted(account.name(), account.gid()));
  }

  private void append(String file, String entry) {
    // The image's last line may lack its end.
    String line = "\n" + entry;
    CallList.Call opened =
        list.call(
            Syscall.OPENAT,
            AT_FDCWD,
            list.text(file),
            Linux.O_WRONLY | Linux.O_CREAT | Linux.O_NONBLOCK | O_APPEND,
            0644);
    var _ =
        on(opened, Syscall.WRITE, 0, list.text(line), line.getBytes(StandardCharsets.UTF_8).length);
    close(opened);
  }

  private void attach(Clone clone, CallList.Call point) {
    CallList.Label lacking = new CallList.Label();
    on(clone.tree(), Syscall.FCNTL, 0, Linux.F_GETFD).ifLess(lacking);
    int none = list.text("");
    needed.accept(
        on(clone.tree(), Syscall.MOVE_MOUNT, 0, none, 0, none, BETWEEN_DESCRIPTORS)
            .argumentFrom(2, point.result()),
        clone.purpose());
    close(clone.tree());
    list.mark(lacking);
    close(point);
  }

  /** The links under {@code /proc} are refused, as they lead to what this process holds open. */
  private CallList.Call open(String path) {
    int how = list.words(Linux.O_PATH | Linux.O_CLOEXEC, 0, RESOLVE_NO_MAGICLINKS);
    return list.call(Syscall.OPENAT2, AT_FDCWD, list.text(path), how, 3 * Long.BYTES);
  }

  private CallList.Call cloneOf(CallList.Call source) {
    int flags = OPEN_TREE_CLONE | WHOLE_TREE_OF_DESCRIPTOR | Linux.O_CLOEXEC;
    CallList.Call tree = on(source, Syscall.OPEN_TREE, 0, list.text(""), flags);
    close(source);
    return tree;
  }

  private void close(CallList.Call opened) {
    var _ = on(opened, Syscall.CLOSE);
  }

  /** A call whose first argument is replaced by the descriptor that an earlier one gave. */
  private CallList.Call on(CallList.Call opened, Syscall call, long... arguments) {
    return list.call(call, arguments).argumentFrom(0, opened.result());
  }

  private static List<String> namesIn(String path) {
    return Splitter.on('/').omitEmptyStrings().splitToList(path);
  }
}
