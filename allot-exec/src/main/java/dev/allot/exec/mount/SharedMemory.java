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
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cell's own {@code /dev/shm}. No other task sees it, it ends with the cell, and logind does not
 * empty it when the task's account logs out. The host's folders there are still shared, as people
 * stage data in them, while the objects of {@code shm_open} lie at the top.
 */
public final class SharedMemory {
  private static final Path FOLDER = Path.of("/dev/shm");
  private static final int MODE = 041777;
  private static final int MOST_REMOVED = 16;
  private static final int HOSTS = CallList.FIRST_FREE;
  private static final int ENTRY = HOSTS + 1;

  private Stamp onHost = Stamp.of(FOLDER);
  private final Set<Path> shared = foldersOnHost();
  private @Nullable Stamp lastClean;

  private static Set<Path> foldersOnHost() {
    try {
      return Folders.list(FOLDER).stream()
          .filter(entry -> Files.isDirectory(entry, NOFOLLOW_LINKS))
          .map(Path::getFileName)
          .collect(Collectors.toSet());
    } catch (IOException _) {
      return Set.of();
    }
  }

  /** Anyone can swap a folder for a link meanwhile, so each is bound by a descriptor. */
  public void mount(CallList list) {
    if (onHost.status() == null) {
      return;
    }
    list.open(list.path(FOLDER), Linux.O_PATH).require(FOLDER.toString());
    Mounts.fresh(list, "tmpfs", FOLDER, Mounts.NOSUID_AND_NODEV).require("mount " + FOLDER);
    for (Path name : shared) {
      Path target = FOLDER.resolve(name);
      int flags = Linux.O_PATH | Architecture.HOST.noFollow();
      list.call(Syscall.OPENAT, HOSTS, list.path(name), flags);
      list.call(Syscall.MKDIRAT, Linux.AT_FDCWD, list.path(target));
      var _ = Mounts.tryBind(list, Path.of("/proc/self/fd/" + ENTRY), target);
      list.call(Syscall.CLOSE, ENTRY);
    }
    list.call(Syscall.CLOSE, HOSTS);
  }

  /** False if the host has other folders now. */
  public boolean holds() {
    if (onHost.holds()) {
      return true;
    }
    onHost = Stamp.of(FOLDER);
    return foldersOnHost().equals(shared);
  }

  /**
   * Removes a few files that a task left in the cell with this first process, as OpenMP leaves one,
   * which must not cost a warm interpreter its cell. Answers whether nothing is left.
   */
  public boolean clear(long firstPid) {
    if (lastClean != null && lastClean.holds()) {
      return true;
    }
    lastClean = Stamp.of(Path.of("/proc/" + firstPid + "/root" + FOLDER));
    FileStatus status = lastClean.status();
    if (status == null || status.mode() != MODE) {
      return status == null;
    }
    // A task can leave more names than the peer has memory for.
    try (Stream<Path> entries = Files.list(lastClean.path())) {
      List<Path> found = entries.limit(shared.size() + MOST_REMOVED + 1L).toList();
      List<Path> left =
          found.stream().filter(each -> !shared.contains(each.getFileName())).toList();
      if (found.size() - left.size() < shared.size() || left.size() > MOST_REMOVED) {
        return false;
      }
      for (Path entry : left) {
        Files.delete(entry);
      }
      return true;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
