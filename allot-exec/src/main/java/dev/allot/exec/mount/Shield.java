package dev.allot.exec.mount;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Stamp;
import dev.allot.exec.linux.Architecture;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.FileStatus;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cell's own copy of the names in a folder that holds a secret, or a link to one. The kernel
 * drops a cover when the host replaces the file under it, but the host never replaces these names.
 */
public final class Shield {
  private static final int ALL_READ = 0555;
  private static final int GROUP_OR_OTHERS_WRITE = 0022;

  /** Each takes a mount. */
  private static final int MOST_ENTRIES = 256;

  private static final int HOSTS = CallList.FIRST_FREE;
  private static final int ENTRY = HOSTS + 1;

  private Shield() {}

  /**
   * Tasks must see the system's own folders change. And they must have no right to write anywhere
   * below, as no file can be renamed from one mount to another.
   */
  static boolean suits(Path top, List<FilePlan.Cover> covers) {
    Deque<Path> folders = new ArrayDeque<>(List.of(top));
    int room = MOST_ENTRIES;
    while (!folders.isEmpty() && top.getNameCount() >= 2) {
      Path folder = folders.removeFirst();
      if (!isReadOnlyForTasks(folder)) {
        return false;
      }
      try (Stream<Path> all = Files.list(folder)) {
        List<Path> entries = all.limit(room + 1L).toList();
        room -= entries.size();
        entries.stream()
            .filter(entry -> Files.isDirectory(entry, NOFOLLOW_LINKS))
            .filter(entry -> covers.stream().noneMatch(cover -> cover.path().equals(entry)))
            .forEach(folders::add);
      } catch (IOException | UncheckedIOException _) {
        return false;
      }
      if (room < 0) {
        return false;
      }
    }
    return folders.isEmpty();
  }

  /** Kubernetes gives a secret's folder mode 1777, and mounts it read-only. */
  private static boolean isReadOnlyForTasks(Path folder) {
    FileStatus status = Stamp.of(folder).status();
    return status != null
        && status.isFolder()
        && status.uid() == 0
        && (status.mode() & ALL_READ) == ALL_READ
        && ((status.mode() & GROUP_OR_OTHERS_WRITE) == 0 || !Files.isWritable(folder));
  }

  /** Returns the host's folder as it was copied. Covered files are left empty. */
  public static Stamp mount(CallList list, Path folder, List<FilePlan.Cover> covers)
      throws IOException {
    Stamp copied = Stamp.of(folder);
    list.open(list.path(folder), Linux.O_PATH).require(folder.toString());
    int tmpfs = list.text("tmpfs");
    list.call(Syscall.MOUNT, tmpfs, list.path(folder), tmpfs, 0, list.text("mode=755"))
        .require("mount " + folder);
    for (Path entry : Folders.list(folder)) {
      int path = list.path(entry);
      Path leadsTo = targetOf(entry);
      if (leadsTo != null) {
        list.call(Syscall.SYMLINKAT, list.path(leadsTo), Linux.AT_FDCWD, path);
      } else if (Files.isDirectory(entry, NOFOLLOW_LINKS)) {
        list.call(Syscall.MKDIRAT, Linux.AT_FDCWD, path);
        bind(list, entry);
      } else {
        list.call(Syscall.OPENAT, Linux.AT_FDCWD, path, Linux.O_CREAT);
        list.call(Syscall.CLOSE, ENTRY);
        if (covers.stream().noneMatch(cover -> cover.path().equals(entry))) {
          bind(list, entry);
        }
      }
    }
    list.call(Syscall.CLOSE, HOSTS);
    Mounts.remountReadOnly(list, folder);
    return copied;
  }

  private static @Nullable Path targetOf(Path entry) throws IOException {
    try {
      return Files.readSymbolicLink(entry);
    } catch (NotLinkException | NoSuchFileException _) {
      return null;
    }
  }

  private static void bind(CallList list, Path entry) {
    int flags = Linux.O_PATH | Architecture.HOST.noFollow();
    list.call(Syscall.OPENAT, HOSTS, list.path(entry.getFileName()), flags);
    var _ = Mounts.tryBind(list, Path.of("/proc/self/fd/" + ENTRY), entry);
    list.call(Syscall.CLOSE, ENTRY);
  }
}
