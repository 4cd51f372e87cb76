package dev.allot.exec.limit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A control group: of one controller in version 1, or of all in the unified version 2. */
public record Cgroup(Path folder, boolean unified) {
  /** In place of a controller, names version 2 even where version 1 is mounted beside it. */
  public static final String UNIFIED = "unified";

  /** Of version 1. Version 2 has {@code slab} among its statistics. */
  static final String KERNEL_USAGE = "memory.kmem.usage_in_bytes";

  public static final String OLD_FREEZER_STATE = "freezer.state";

  private static final double SHARES_PER_WEIGHT = 10.24;
  private static final Path MOUNTS = Path.of("/sys/fs/cgroup");

  public static Cgroup ofPeer(String controller) throws IOException {
    return of(controller, Files.readAllLines(Path.of("/proc/self/cgroup")), MOUNTS);
  }

  /** Finds the group that a process's {@code cgroup} file names. */
  public static Cgroup of(String controller, List<String> memberships, Path mounts) {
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
    boolean beside =
        Files.notExists(mounts.resolve("cgroup.procs")) && Files.exists(mounts.resolve(UNIFIED));
    return new Cgroup(Path.of((beside ? mounts.resolve(UNIFIED) : mounts) + unifiedPath), true);
  }

  Cgroup parent() {
    return new Cgroup(requireNonNull(folder.getParent()), unified);
  }

  /** Only names it. */
  Cgroup child(String name) {
    return new Cgroup(folder.resolve(name), unified);
  }

  Cgroup createChild(String name) throws IOException {
    return new Cgroup(Files.createDirectories(folder.resolve(name)), unified);
  }

  /** In the shares of version 1, where a plain thread has 1,024. */
  void setWeight(double shares) throws IOException {
    double allowed = Math.min(shares, mostShares());
    if (unified) {
      write("cpu.weight", Long.toString(Math.max(1, Math.round(allowed / SHARES_PER_WEIGHT))));
    } else {
      write("cpu.shares", Long.toString(Math.max(2, Math.round(allowed))));
    }
  }

  double mostShares() {
    return unified ? 10_000 * SHARES_PER_WEIGHT : 1 << 18;
  }

  /** With the freezer of version 1, which also holds back SIGKILL. */
  public void setHeld(boolean held) throws IOException {
    write(OLD_FREEZER_STATE, held ? "FROZEN" : "THAWED");
  }

  public boolean has(String file) {
    return Files.exists(folder.resolve(file));
  }

  public String read(String file) throws IOException {
    return Files.readString(folder.resolve(file));
  }

  void write(String file, String value) throws IOException {
    Files.writeString(folder.resolve(file), value, StandardOpenOption.WRITE);
  }
}
