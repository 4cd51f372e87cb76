package dev.allot.exec.mount;

import dev.allot.exec.host.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Where tasks see their cell's folder. A mount is lost when the host removes the folder under it,
 * so this is one that belongs to the system, and that nothing cleans.
 */
public final class MountPoint {
  private static final String OWN = "/run/allot-task";

  private MountPoint() {}

  /** Only an empty folder will do, as the mount hides what is in it. */
  public static Path find() {
    return Stream.of("/var/local", "/var/opt", "/var/empty", "/usr/local/games", OWN)
        .map(Path::of)
        .filter(MountPoint::isEmpty)
        .map(HiddenPaths::resolve)
        .findFirst()
        .orElseGet(MountPoint::create);
  }

  /** Only root can, and only where {@code /run} is writable. */
  private static Path create() {
    try {
      return Folders.claim(Path.of(OWN), "rwxr-xr-x").toRealPath();
    } catch (IOException _) {
      return HiddenPaths.REGISTRY;
    }
  }

  private static boolean isEmpty(Path folder) {
    try {
      return Folders.list(folder).isEmpty();
    } catch (IOException _) {
      return false;
    }
  }
}
