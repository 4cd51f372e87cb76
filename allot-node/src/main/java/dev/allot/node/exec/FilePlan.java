package dev.allot.node.exec;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * How a cell's view of the files differs from the host's. A cell serves only while its plan equals
 * the present one.
 */
record FilePlan(List<Cover> covers, List<Path> readOnly) {
  static final FilePlan NONE = new FilePlan(List.of(), List.of());
  private static final int GROUP_AND_OTHER_BITS = 0077;

  /** A path to hide. Inode and birth reveal a replaced file, whose mount the kernel drops. */
  record Cover(Path path, boolean folder, long inode, FileTime birth) {}

  static FilePlan of(List<Path> hidden) throws IOException {
    if (TaskUser.PEER_IS_ROOT) {
      return new FilePlan(covers(hidden), List.of());
    }
    // Tasks have the peer's rights to files, so take away the ways to act outside the cell too.
    List<Path> all = new ArrayList<>(hidden);
    all.add(Path.of("/run/user/" + TaskUser.PEER_UID));
    all.add(Path.of("/sys/fs/cgroup"));
    all.add(Path.of(System.getProperty("user.home"), ".ssh").toAbsolutePath());
    return new FilePlan(covers(HiddenPaths.outermost(all)), Installation.WRITABLE_PATHS);
  }

  private static List<Cover> covers(List<Path> hidden) throws IOException {
    List<Cover> covers = new ArrayList<>();
    for (Path path : hidden) {
      try {
        Map<String, Object> file =
            Files.readAttributes(path, "unix:uid,mode,ino,isDirectory,creationTime");
        boolean closed =
            !TaskUser.mayBe((int) requireNonNull(file.get("uid")))
                && ((int) requireNonNull(file.get("mode")) & GROUP_AND_OTHER_BITS) == 0;
        if (!closed) {
          covers.add(
              new Cover(
                  path,
                  (boolean) requireNonNull(file.get("isDirectory")),
                  (long) requireNonNull(file.get("ino")),
                  (FileTime) requireNonNull(file.get("creationTime"))));
        }
      } catch (NoSuchFileException | AccessDeniedException _) {
        // What the peer cannot reach, its tasks cannot.
      }
    }
    return covers;
  }
}
