package dev.allot.exec.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The calls that change a cell's mounts. */
public final class Mounts {
  public static final int NOSUID_AND_NODEV = 6;
  public static final int NOEXEC = 8;
  private static final int RDONLY = 1;
  private static final int REMOUNT = 0x20;
  private static final int BIND = 0x1000;
  private static final int REC = 0x4000;
  private static final int SLAVE = 0x80000;
  private static final int SHARED = 0x100000;

  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");
  private static final int MOUNT_POINT_FIELD = 4;

  private Mounts() {}

  /** As a slave, the cell still sees what the host mounts later, such as automounted homes. */
  public static void followHost(CallList list) {
    list.call(Syscall.MOUNT, 0, list.text("/"), 0, REC | SLAVE).require("mount /");
  }

  /** What is mounted in the cell from now on also reaches a task that has mounts of its own. */
  public static void leadTasks(CallList list) {
    list.call(Syscall.MOUNT, 0, list.text("/"), 0, REC | SHARED).require("mount /");
  }

  public static CallList.Call fresh(CallList list, String type, Path target, int flags) {
    return list.call(Syscall.MOUNT, list.text(type), list.path(target), list.text(type), flags);
  }

  public static void bind(CallList list, Path source, Path target) {
    tryBind(list, source, target).require("mount " + target);
  }

  static CallList.Call tryBind(CallList list, Path source, Path target) {
    return list.call(Syscall.MOUNT, list.path(source), list.path(target), 0, BIND | REC);
  }

  public static void cover(CallList list, Path folder) {
    int tmpfs = list.text("tmpfs");
    list.call(Syscall.MOUNT, tmpfs, list.path(folder), tmpfs, RDONLY, list.text("mode=000"))
        .require("cannot hide " + folder);
  }

  /** Needs no file of the peer's. It does nothing if the cell has no such path. */
  public static void coverLate(CallList list, FilePlan.Cover cover) {
    CallList.Label done = new CallList.Label();
    list.call(Syscall.FACCESSAT, Linux.AT_FDCWD, list.path(cover.path())).ifLess(done);
    if (cover.folder()) {
      cover(list, cover.path());
    } else {
      // Nobody can open a device on such a mount.
      bind(list, Path.of("/dev/null"), cover.path());
      remountReadOnly(list, cover.path());
    }
    list.mark(done);
  }

  public static void makeReadOnly(CallList list, Path folder) throws IOException {
    bind(list, folder, folder);
    remountReadOnly(list, folder);
    pointsUnder(folder).forEach(inner -> remountReadOnly(list, inner));
  }

  /** A user namespace may not drop the host's {@code noexec}, so the second try keeps it. */
  public static void remountReadOnly(CallList list, Path point) {
    int flags = REMOUNT | BIND | RDONLY | NOSUID_AND_NODEV;
    CallList.Label done = new CallList.Label();
    list.call(Syscall.MOUNT, 0, list.path(point), 0, flags).ifEqual(done);
    list.call(Syscall.MOUNT, 0, list.path(point), 0, flags | NOEXEC).require("mount " + point);
    list.mark(done);
  }

  private static List<Path> pointsUnder(Path folder) throws IOException {
    return points().stream()
        .filter(point -> point.startsWith(folder + "/"))
        .map(Path::of)
        .filter(Files::exists)
        .toList();
  }

  /** Those of the host, as text, since the locale may have no path for some. */
  public static List<String> points() throws IOException {
    return points("");
  }

  public static List<Path> pointsInMemory() throws IOException {
    return points(" - tmpfs ").stream().distinct().map(Path::of).toList();
  }

  private static List<String> points(String mark) throws IOException {
    return new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8)
        .lines()
        .filter(line -> line.contains(mark))
        .map(line -> unescape(Splitter.on(' ').splitToList(line).get(MOUNT_POINT_FIELD)))
        .toList();
  }

  private static String unescape(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }
}
