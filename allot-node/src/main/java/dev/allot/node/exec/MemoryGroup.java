package dev.allot.node.exec;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;

/** A memory cgroup, of either version. */
record MemoryGroup(Cgroup group) {
  private static final String PEER_LEAF = "allot-peer";

  /** Makes a child of the peer's own cgroup, to hold the cells' groups. */
  static MemoryGroup createRoot() throws IOException {
    Cgroup own = own();
    if (own.unified()) {
      delegateMemory(own);
    }
    Cgroup root = own.createChild("allot-" + UUID.randomUUID());
    if (root.unified()) {
      root.write("cgroup.subtree_control", "+memory");
    }
    return new MemoryGroup(root);
  }

  private static Cgroup own() throws IOException {
    Cgroup current = Cgroup.ofPeer("memory");
    boolean movedDown = current.unified() && current.folder().endsWith(PEER_LEAF);
    return movedDown ? new Cgroup(requireNonNull(current.folder().getParent()), true) : current;
  }

  /** Version 2 limits the children only of a group with no processes, so the peer moves down. */
  private static void delegateMemory(Cgroup own) throws IOException {
    if (own.read("cgroup.subtree_control").contains("memory")) {
      return;
    }
    if (!own.read("cgroup.controllers").contains("memory")) {
      throw new IOException(own.folder() + " has no memory controller");
    }
    String peerPid = Long.toString(ProcessHandle.current().pid());
    if (!own.read("cgroup.procs").strip().equals(peerPid)) {
      throw new IOException(
          "the peer shares its cgroup, " + own.folder() + ", with other processes");
    }
    own.createChild(PEER_LEAF).write("cgroup.procs", peerPid);
    own.write("cgroup.subtree_control", "+memory");
  }

  MemoryGroup createChild(String name) throws IOException {
    return new MemoryGroup(group.createChild(name));
  }

  Path folder() {
    return group.folder();
  }

  /** A process with one thread joins the group by writing 0 here. */
  Path joinFile() {
    return folder().resolve(group.unified() ? "cgroup.procs" : "tasks");
  }

  /** Sets the limit, swap included. Version 1 would refuse to raise it later in this order. */
  void limit(long bytes) throws IOException {
    boolean unified = group.unified();
    group.write(unified ? "memory.max" : "memory.limit_in_bytes", Long.toString(bytes));
    String swapFile = unified ? "memory.swap.max" : "memory.memsw.limit_in_bytes";
    if (group.has(swapFile)) {
      group.write(swapFile, unified ? "0" : Long.toString(bytes));
    }
  }

  boolean ranOutOfMemory() throws IOException {
    return group
        .read(group.unified() ? "memory.events" : "memory.oom_control")
        .lines()
        .anyMatch(line -> line.startsWith("oom_kill ") && !line.equals("oom_kill 0"));
  }
}
