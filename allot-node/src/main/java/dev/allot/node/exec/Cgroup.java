package dev.allot.node.exec;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A control group: of one controller in version 1, or of all in the unified version 2. */
record Cgroup(Path folder, boolean unified) {
  private static final Path MOUNTS = Path.of("/sys/fs/cgroup");

  static Cgroup ofPeer(String controller) throws IOException {
    return of(controller, Files.readAllLines(Path.of("/proc/self/cgroup")), MOUNTS);
  }

  /** Finds the group that a process's {@code cgroup} file names. */
  static Cgroup of(String controller, List<String> memberships, Path mounts) {
    String unifiedPath = "/";
    for (String line : memberships) {
      List<String> fields = Splitter.on(':').limit(3).splitToList(line);
      if (Splitter.on(',').splitToList(fields.get(1)).contains(controller)) {
        return new Cgroup(Path.of(mounts.resolve(controller) + fields.get(2)), false);
      }
      if (fields.get(1).isEmpty()) {
        unifiedPath = fields.get(2);
      }
    }
    return new Cgroup(Path.of(mounts + unifiedPath), true);
  }

  Cgroup createChild(String name) throws IOException {
    return new Cgroup(Files.createDirectories(folder.resolve(name)), unified);
  }

  void setFrozen(boolean frozen) throws IOException {
    if (unified) {
      write("cgroup.freeze", frozen ? "1" : "0");
    } else {
      write("freezer.state", frozen ? "FROZEN" : "THAWED");
    }
  }

  boolean has(String file) {
    return Files.exists(folder.resolve(file));
  }

  String read(String file) throws IOException {
    return Files.readString(folder.resolve(file));
  }

  void write(String file, String value) throws IOException {
    Files.writeString(folder.resolve(file), value, StandardOpenOption.WRITE);
  }
}
