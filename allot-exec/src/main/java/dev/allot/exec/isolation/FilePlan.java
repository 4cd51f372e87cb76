package dev.allot.exec.isolation;

import dev.allot.exec.account.TaskUser;
import dev.allot.exec.linux.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * How a cell's view of the files differs from the host's. A cell serves only while its plan equals
 * the present one.
 */
public record FilePlan(List<Cover> covers, List<Path> readOnly) {
  public static final FilePlan NONE = new FilePlan(List.of(), List.of());
  private static final int GROUP_AND_OTHER_BITS = 0077;

  /** A path to hide. Inode and birth reveal a replaced file, whose mount the kernel drops. */
  record Cover(Path path, boolean folder, long inode, long bornNanos) {}

  /**
   * The plan that hides these paths on the host as it is now.
   *
   * @param forRoot for a task that runs as root, from which modes hide nothing
   */
  public static FilePlan of(List<Path> hidden, boolean forRoot) throws IOException {
    if (TaskUser.PEER_IS_ROOT && !forRoot) {
      return new FilePlan(covers(hidden, false), List.of());
    }
    List<Path> all = new ArrayList<>(hidden);
    all.add(HiddenPaths.REGISTRY);
    if (forRoot) {
      return new FilePlan(covers(all, true), List.of());
    }
    // Tasks have the peer's rights to files, so take away the ways to act outside the cell too.
    all.add(Path.of("/run/user/" + TaskUser.PEER_UID));
    all.add(Path.of("/sys/fs/cgroup"));
    all.add(Path.of(System.getProperty("user.home"), ".ssh").toAbsolutePath());
    return new FilePlan(covers(HiddenPaths.outermost(all), false), Installation.WRITABLE_PATHS);
  }

  private static List<Cover> covers(List<Path> hidden, boolean forRoot) throws IOException {
    List<Cover> covers = new ArrayList<>();
    for (Path path : hidden) {
      // What the peer cannot reach, its tasks cannot.
      FileStatus file = FileStatus.of(path);
      if (file != null
          && (forRoot || TaskUser.mayBe(file.uid()) || (file.mode() & GROUP_AND_OTHER_BITS) != 0)) {
        covers.add(new Cover(path, file.isFolder(), file.inode(), file.bornNanos()));
      }
    }
    return covers;
  }
}
