package dev.allot.node.exec;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/** A memory cgroup, of either version. */
record MemoryGroup(Path folder, boolean unified) {
  private static final Path CGROUPS = Path.of("/sys/fs/cgroup");
  private static final String PEER_LEAF = "allot-peer";

  /** Makes a child of the peer's own cgroup, to hold the cells' groups. */
  static MemoryGroup createRoot() throws IOException {
    MemoryGroup own = own();
    if (own.unified) {
      own.delegateMemory();
    }
    MemoryGroup root = own.createChild("allot-" + UUID.randomUUID());
    if (root.unified) {
      root.write("cgroup.subtree_control", "+memory");
    }
    return root;
  }

  private static MemoryGroup own() throws IOException {
    String unifiedPath = "/";
    for (String line : Files.readAllLines(Path.of("/proc/self/cgroup"))) {
      List<String> fields = Splitter.on(':').limit(3).splitToList(line);
      if (fields.get(1).equals("memory")) {
        return new MemoryGroup(Path.of(CGROUPS + "/memory" + fields.get(2)), false);
      }
      if (fields.get(1).isEmpty()) {
        unifiedPath = fields.get(2);
      }
    }
    Path folder = Path.of(CGROUPS + unifiedPath);
    boolean movedDown = folder.endsWith(PEER_LEAF);
    return new MemoryGroup(movedDown ? requireNonNull(folder.getParent()) : folder, true);
  }

  /** Version 2 limits the children only of a group with no processes, so the peer moves down. */
  private void delegateMemory() throws IOException {
    if (Files.readString(folder.resolve("cgroup.subtree_control")).contains("memory")) {
      return;
    }
    if (!Files.readString(folder.resolve("cgroup.controllers")).contains("memory")) {
      throw new IOException(folder + " has no memory controller");
    }
    String peerPid = Long.toString(ProcessHandle.current().pid());
    if (!Files.readAllLines(folder.resolve("cgroup.procs")).equals(List.of(peerPid))) {
      throw new IOException("the peer shares its cgroup, " + folder + ", with other processes");
    }
    createChild(PEER_LEAF).write("cgroup.procs", peerPid);
    write("cgroup.subtree_control", "+memory");
  }

  MemoryGroup createChild(String name) throws IOException {
    return new MemoryGroup(Files.createDirectories(folder.resolve(name)), unified);
  }

  /** A process with one thread joins the group by writing 0 here. */
  Path joinFile() {
    return folder.resolve(unified ? "cgroup.procs" : "tasks");
  }

  /** Sets the limit, swap included. Version 1 would refuse to raise it later in this order. */
  void limit(long bytes) throws IOException {
    write(unified ? "memory.max" : "memory.limit_in_bytes", Long.toString(bytes));
    String swapFile = unified ? "memory.swap.max" : "memory.memsw.limit_in_bytes";
    if (Files.exists(folder.resolve(swapFile))) {
      write(swapFile, unified ? "0" : Long.toString(bytes));
    }
  }

  boolean ranOutOfMemory() throws IOException {
    return Files.readAllLines(folder.resolve(unified ? "memory.events" : "memory.oom_control"))
        .stream()
        .anyMatch(line -> line.startsWith("oom_kill ") && !line.equals("oom_kill 0"));
  }

  private void write(String file, String value) throws IOException {
    Files.writeString(folder.resolve(file), value, StandardOpenOption.WRITE);
  }
}
