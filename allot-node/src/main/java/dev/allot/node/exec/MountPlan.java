package dev.allot.node.exec;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * How a cell's view of the files differs from the host's. A cell serves only while its plan equals
 * the present one.
 *
 * @param pinned folders mounted on themselves, which stops a task from renaming one to move a
 *     secret out of the next cell's plan
 */
record MountPlan(TaskUser user, List<Path> pinned, List<Path> readOnly, List<Cover> covers) {
  private static final int GROUP_AND_OTHER_BITS = 0077;

  /** A path to hide. Inode and birth reveal a replaced file, whose mount the kernel drops. */
  record Cover(Path path, boolean folder, long inode, FileTime birth) {}

  static MountPlan none(TaskUser tasks) {
    return new MountPlan(tasks, List.of(), List.of(), List.of());
  }

  static MountPlan of(List<Path> hidden, TaskUser tasks) throws IOException {
    if (tasks.uid() != TaskUser.peerUid()) {
      return new MountPlan(tasks, List.of(), List.of(), covers(hidden, tasks));
    }
    // Tasks have the peer's rights to files, so take away the ways to act outside the cell too.
    List<Path> all = new ArrayList<>(hidden);
    all.add(Path.of("/run/user/" + tasks.uid()));
    all.add(Path.of("/sys/fs/cgroup"));
    all.add(Path.of(System.getProperty("user.home"), ".ssh").toAbsolutePath());
    List<Path> pinned =
        Stream.concat(hidden.stream(), Installation.WRITABLE_PATHS.stream())
            .flatMap(HiddenPaths::ancestors)
            .distinct()
            .filter(folder -> folder.getParent() != null && Files.isWritable(folder.getParent()))
            .sorted()
            .toList();
    return new MountPlan(
        tasks, pinned, Installation.WRITABLE_PATHS, covers(HiddenPaths.outermost(all), tasks));
  }

  private static List<Cover> covers(List<Path> hidden, TaskUser tasks) throws IOException {
    List<Cover> covers = new ArrayList<>();
    for (Path path : hidden) {
      try {
        Map<String, Object> file =
            Files.readAttributes(path, "unix:uid,mode,ino,isDirectory,creationTime");
        boolean closed =
            (int) requireNonNull(file.get("uid")) != tasks.uid()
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

  /**
   * The plan in the format of fstab. Folders are covered last, as they hold the other sources.
   *
   * @param blank an unreadable file, to put over hidden files
   */
  String table(Path cellFolder, Path cellFolderInside, Path blank) {
    StringBuilder table = new StringBuilder();
    // Under its usual source name, mount would skip /proc as mounted already.
    table.append(line("allot", Path.of("/proc"), "proc nosuid,nodev,noexec"));
    pinned.forEach(folder -> table.append(line(folder.toString(), folder, "none rbind")));
    readOnly.forEach(
        path -> table.append(line(path.toString(), path, "none rbind,ro,nosuid,nodev")));
    table.append(line(cellFolder.toString(), cellFolderInside, "none bind"));
    covers.stream()
        .filter(cover -> !cover.folder())
        .forEach(file -> table.append(line(blank.toString(), file.path(), "none bind")));
    covers.stream()
        .filter(Cover::folder)
        .forEach(folder -> table.append(line("allot", folder.path(), "tmpfs ro,mode=000")));
    return table.toString();
  }

  /**
   * The plan as {@code cell.pl} reads it. It needs no pins: Landlock lets a task change nothing on
   * the way to a fenced path.
   */
  String fence(List<Path> alsoHidden) {
    StringBuilder fence = new StringBuilder();
    Stream.concat(covers.stream().map(Cover::path), alsoHidden.stream())
        .forEach(path -> fence.append("hidden\0").append(HiddenPaths.resolve(path)).append('\0'));
    readOnly.forEach(path -> fence.append("read-only\0").append(path).append('\0'));
    return fence.toString();
  }

  private static String line(String source, Path target, String typeAndOptions) {
    return escape(source) + " " + escape(target.toString()) + " " + typeAndOptions + "\n";
  }

  private static String escape(String field) {
    return field
        .replace("\\", "\\134")
        .replace(" ", "\\040")
        .replace("\t", "\\011")
        .replace("\n", "\\012");
  }

  /** The peer's own code, which a task could otherwise change for the next start. */
  private static final class Installation {
    static final List<Path> WRITABLE_PATHS = find();

    private static List<Path> find() {
      Stream<Path> classFolders =
          Splitter.on(File.pathSeparator)
              .omitEmptyStrings()
              .splitToStream(System.getProperty("java.class.path"))
              .map(entry -> HiddenPaths.resolve(Path.of(entry)))
              .map(entry -> Files.isDirectory(entry) ? entry : requireNonNull(entry.getParent()));
      Stream<Path> homes =
          Stream.of("java.home", "allot.home")
              .map(System::getProperty)
              .filter(Objects::nonNull)
              .map(home -> HiddenPaths.resolve(Path.of(home)));
      return HiddenPaths.outermost(
          Stream.concat(classFolders, homes).filter(Files::isWritable).toList());
    }
  }
}
