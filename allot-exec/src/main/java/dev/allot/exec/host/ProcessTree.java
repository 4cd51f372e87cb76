package dev.allot.exec.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.allot.exec.linux.Kernel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringTokenizer;

/** Reads {@code /proc}, where any process may end at any moment. */
public final class ProcessTree {
  private static final int MS_PER_TICK = 10;

  /** Places in a {@code stat} file, counted from the state. */
  private static final int FIRST_TIME = 11;

  private static final int LAST_TIME = 14;
  private static final int THREADS = 17;

  /**
   * What some processes ask of the CPU.
   *
   * @param cpuMs includes the children that they have waited for
   * @param runnable the threads that have or want a CPU
   */
  public record Load(long cpuMs, int runnable) {}

  private ProcessTree() {}

  /** Parents come before their children. */
  public static List<Long> descendants(long root) {
    return descendants(root, root);
  }

  /** Leaves out one process with its own descendants. */
  static List<Long> descendants(long root, long except) {
    List<Long> found = new ArrayList<>(List.of(root));
    Set<Long> seen = new HashSet<>(found);
    seen.add(except);
    for (int next = 0; next < found.size(); next++) {
      children(found.get(next)).stream().filter(seen::add).forEach(found::add);
    }
    return found.subList(1, found.size());
  }

  public static List<Long> children(long pid) {
    List<Long> found = new ArrayList<>();
    for (Path thread : entries(pid, "task")) {
      StringTokenizer children = new StringTokenizer(read(thread.resolve("children")));
      while (children.hasMoreTokens()) {
        found.add(Long.parseLong(children.nextToken()));
      }
    }
    return found;
  }

  public static List<Path> entries(long pid, String folder) {
    try {
      return Folders.list(Path.of("/proc/" + pid, folder));
    } catch (IOException _) {
      return List.of();
    }
  }

  /** The name of its program, in printable ASCII, or empty if it has gone. */
  public static String name(long pid) {
    return read(Path.of("/proc/" + pid, "comm")).strip().replaceAll("[^ -~]", "?");
  }

  public static boolean hasVariable(long pid, String name) {
    return ("\0" + read(Path.of("/proc/" + pid, "environ"))).contains("\0" + name + "=");
  }

  /** Whether that is its pid in its own namespace. */
  public static boolean knowsItselfAs(long pid, long ownPid) {
    return read(Path.of("/proc/" + pid, "status"))
        .lines()
        .anyMatch(line -> line.startsWith("NSpid:") && line.endsWith("\t" + ownPid));
  }

  public static void setKillScore(long pid, String score) {
    try {
      Files.writeString(Path.of("/proc/" + pid, "oom_score_adj"), score, StandardOpenOption.WRITE);
    } catch (IOException _) {
      // It has ended.
    }
  }

  public static Counters status(long pid) {
    return new Counters(read(Path.of("/proc/" + pid, "status")));
  }

  /** A bit for each signal that it has been sent and keeps blocked, or all if it has ended. */
  public static long pendingSignals(long pid) {
    String status = read(Path.of("/proc/" + pid, "status"));
    String name = "\nShdPnd:\t";
    int at = status.indexOf(name) + name.length();
    return at < name.length() || status.contains("\nState:\tZ")
        ? -1
        : Long.parseUnsignedLong(status, at, status.indexOf('\n', at), 16);
  }

  /** Its part of the memory that it may share with others, or 0 if the peer may not ask. */
  public static long proportionalKb(long pid, Counters status) {
    Path file = Path.of("/proc/" + pid, "smaps_rollup");
    String rollup = read(file);
    if (rollup.isEmpty() && TaskUser.PEER_IS_ROOT) {
      // Without CAP_SYS_PTRACE, as in Docker, only the process's own account may read it.
      rollup = Kernel.readingAs(status.sum("Uid:"), status.sum("Gid:"), () -> read(file));
    }
    return new Counters(rollup).sum("Pss_Anon:", "Pss_Shmem:");
  }

  public static Load load(List<Long> pids) {
    long ticks = 0;
    int runnable = 0;
    for (long pid : pids) {
      List<String> process = stat(Path.of("/proc/" + pid));
      if (process.size() <= THREADS) {
        continue;
      }
      for (int field = FIRST_TIME; field <= LAST_TIME; field++) {
        ticks += Long.parseLong(process.get(field));
      }
      if (process.get(THREADS).equals("1")) {
        runnable += runnable(process);
      } else {
        for (Path thread : entries(pid, "task")) {
          runnable += runnable(stat(thread));
        }
      }
    }
    return new Load(ticks * MS_PER_TICK, runnable);
  }

  /** How often its threads have had a CPU and left it. */
  public static long turns(long pid) {
    return entries(pid, "task").stream()
        .map(thread -> new Counters(read(thread.resolve("status"))))
        .mapToLong(status -> status.sum("voluntary_ctxt_switches:", "nonvoluntary_ctxt_switches:"))
        .sum();
  }

  /** Whether each of its threads is stopped or has ended. */
  public static boolean isStopped(long pid) {
    return entries(pid, "task").stream()
        .allMatch(thread -> "TtZX".contains(stat(thread).getFirst()));
  }

  private static int runnable(List<String> stat) {
    return stat.getFirst().equals("R") ? 1 : 0;
  }

  /** The fields after the name. */
  private static List<String> stat(Path entry) {
    String text = read(entry.resolve("stat"));
    return Splitter.on(' ')
        .limit(THREADS + 2)
        .splitToList(text.substring(text.lastIndexOf(')') + 1).strip());
  }

  /** A process's name may hold any bytes. */
  private static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
