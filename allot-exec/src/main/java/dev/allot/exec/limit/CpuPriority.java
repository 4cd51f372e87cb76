package dev.allot.exec.limit;

import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the peer the CPU before its tasks, by running them at the lowest nice level. Where tasks
 * have CPU cgroups, the low weight of their parent does that.
 *
 * <p>Nice ranks only the processes of one scheduling group, so the peer and its tasks must share
 * one; other programs then compete with the group as a whole. A CPU cgroup is such a group. Outside
 * any, Linux may make each session an autogroup, and every cell is a session.
 */
public final class CpuPriority {
  private static final int LOWEST = 19;
  private static final int PRIO_PROCESS = 0;

  /**
   * Since Linux 6.12 a thread that wakes takes the core at once from one with a longer slice, and
   * the usual one is at most 3 ms. Else each kernel thread behind a sync waits for a clock tick.
   */
  private static final long SLICE_NANOS = 4_000_000;

  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_FLAG_KEEP_POLICY = 8;

  /** One for all of the host's peers, so that each comes before its neighbours' tasks too. */
  private static final String SHARED_GROUP = "allot";

  private static final Path AUTOGROUP_SWITCH = Path.of("/proc/sys/kernel/sched_autogroup_enabled");

  private final @Nullable Cgroup toJoin;
  private final boolean niceWorks;
  private final Log log;

  private CpuPriority(@Nullable Cgroup toJoin, boolean niceWorks, Log log) {
    this.toJoin = toJoin;
    this.niceWorks = niceWorks;
    this.log = log;
  }

  public static CpuPriority find(Log log) {
    boolean autogroups = Files.exists(AUTOGROUP_SWITCH);
    try {
      autogroups = autogroups && Files.readAllLines(AUTOGROUP_SWITCH).contains("1");
      return of(Cgroup.ofPeer("cpu"), autogroups, log);
    } catch (IOException e) {
      return withoutGroup(e, autogroups, log);
    }
  }

  static CpuPriority of(Cgroup own, boolean autogroups, Log log) {
    if (isSchedulingGroup(own)) {
      return new CpuPriority(null, true, log);
    }
    try {
      return new CpuPriority(createSharedGroup(own), true, log);
    } catch (IOException e) {
      return withoutGroup(e, autogroups, log);
    }
  }

  private static CpuPriority withoutGroup(IOException cause, boolean autogroups, Log log) {
    if (autogroups) {
      log.say("tasks get the CPU as the peer's equals, as it has no CPU cgroup: " + cause);
    }
    return new CpuPriority(null, !autogroups, log);
  }

  /** Only the machine's root group has a release agent in version 1, and no weight in version 2. */
  private static boolean isSchedulingGroup(Cgroup own) {
    if (!own.unified()) {
      return !own.has("release_agent");
    }
    return Stream.iterate(own.folder(), Objects::nonNull, Path::getParent)
        .anyMatch(folder -> Files.exists(folder.resolve("cpu.weight")));
  }

  private static Cgroup createSharedGroup(Cgroup root) throws IOException {
    if (root.unified()) {
      throw new IOException("the cpu controller is off above " + root.folder());
    }
    Cgroup shared = root.createChild(SHARED_GROUP);
    if (!Files.isWritable(shared.folder())) {
      throw new IOException(shared.folder() + " is another account's");
    }
    return shared;
  }

  /** The CPU cgroup that the peer is in, or joins at its first command. */
  Cgroup group() throws IOException {
    return toJoin != null ? toJoin : Cgroup.ofPeer("cpu");
  }

  /** Across autogroups, nice only lengthens waits. */
  boolean niceWorks() {
    return niceWorks;
  }

  /** Puts the zygote, and so every cell, in the group, with no right to raise its priority. */
  public void admitZygote(CallList list) {
    for (int resource : new int[] {Linux.RLIMIT_NICE, Linux.RLIMIT_RTPRIO}) {
      list.call(Syscall.PRLIMIT64, 0, resource, list.words(0, 0)).require("prlimit");
    }
    if (toJoin != null) {
      var _ = list.write(toJoin.folder().resolve("tasks"), "0");
    }
  }

  public void lower(CallList list) {
    if (niceWorks) {
      list.call(Syscall.SETPRIORITY, PRIO_PROCESS, 0, LOWEST).require("setpriority");
      int attributes =
          list.words(SCHED_ATTR_BYTES, SCHED_FLAG_KEEP_POLICY, LOWEST, SLICE_NANOS, 0, 0);
      list.call(Syscall.SCHED_SETATTR, 0, attributes, 0);
    }
  }

  /** Puts all of the peer in the group. That can take tens of milliseconds. */
  public void admitPeer() {
    try {
      if (toJoin != null) {
        toJoin.write("cgroup.procs", "0");
      }
    } catch (IOException e) {
      log.sayRarely("cpu group", "the peer cannot join its tasks' CPU cgroup: " + e);
    }
  }
}
