package dev.allot.exec.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.FileStatus;
import dev.allot.exec.mount.FilePlan;
import dev.allot.exec.mount.HiddenPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a new pool or peer what a running task can read, so that it makes no secret there.
 *
 * <p>Each path stands for a byte of {@link HiddenPaths#REGISTRY}. While a task runs, its peer locks
 * all bytes but those of the paths that are hidden from it. The kernel drops the locks with the
 * peer, as it does the task.
 */
public final class Exposure implements AutoCloseable {
  /** Peers cover a new path five times a second, and short tasks end meanwhile. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration PAUSE = Duration.ofMillis(10);

  /** Null if it hides nothing, or has ended. */
  private @Nullable Descriptor registry;

  /** Make it before the task's plan, so that a path is either in the plan or waits for the task. */
  public Exposure(Isolation isolation) throws IOException {
    if (isolation != Isolation.NONE) {
      registry = openRegistry();
      registry.lockAllBytes();
    }
  }

  private static Descriptor openRegistry() throws IOException {
    try {
      return Descriptor.open(HiddenPaths.REGISTRY);
    } catch (IOException _) {
      return Descriptor.open(Folders.claim(HiddenPaths.REGISTRY, "rwx------"));
    }
  }

  /** For a mount, which hides only the file or folder that it was put on. */
  void spare(FilePlan.Cover cover) {
    spare(byteOf(cover));
  }

  /** For a rule that hides whatever has the name. */
  void spare(Path path) {
    spare(byteOf(path));
  }

  private synchronized void spare(long offset) {
    if (registry != null) {
      registry.unlockByte(offset);
    }
  }

  @Override
  public synchronized void close() {
    if (registry != null) {
      registry.close();
      registry = null;
    }
  }

  /**
   * Comes before secrets are written to a folder. Root's own need no more than their modes.
   *
   * @throws IOException if a running task could read them
   */
  public static void requireHidden(Path folder) throws IOException {
    // An account with no list of its own runs no isolated task.
    if (!TaskUser.PEER_IS_ROOT && Files.isWritable(HiddenPaths.REGISTRY)) {
      awaitHidden(folder);
    }
  }

  static void awaitHidden(Path folder) throws IOException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    try (var hidden = new HiddenPaths(List.of(folder));
        Descriptor registry = openRegistry()) {
      hidden.publish();
      while (isExposed(HiddenPaths.resolve(folder), registry)) {
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(
              "a running task of another of your peers could read "
                  + folder
                  + ", as this host has no namespaces or that peer is paused;"
                  + " try again once the tasks that run now have ended");
        }
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }

  private static boolean isExposed(Path real, Descriptor registry) throws IOException {
    for (Path path : Stream.concat(Stream.of(real), HiddenPaths.ancestors(real)).toList()) {
      FileStatus file = FileStatus.of(path);
      if (!registry.isByteLocked(byteOf(path))
          || (file != null && !registry.isByteLocked(byteOf(FilePlan.Cover.of(path, file))))) {
        return false;
      }
    }
    return true;
  }

  private static long byteOf(FilePlan.Cover cover) {
    return byteOf(cover.path() + "\0" + cover.inode() + "\0" + cover.bornNanos());
  }

  private static long byteOf(Path path) {
    return byteOf(path.toString());
  }

  private static long byteOf(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong() >>> 2;
  }
}
