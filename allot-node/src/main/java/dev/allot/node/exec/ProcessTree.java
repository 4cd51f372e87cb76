package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Stops, resumes, lowers and meters a process with all its descendants. */
final class ProcessTree {
  private static final int MOST_PASSES = 100;
  private static final int PIDS_PER_CALL = 10_000;
  private static final Duration TICK = Duration.ofMillis(10);

  /** In {@code /proc/PID/stat}, counted from the process's name. */
  private static final int CHILDREN_TIME_FIELD = 14;

  private static final int NICE_FIELD = 17;
  private static final String LOWEST_NICE = "19";

  private ProcessTree() {}

  private interface Action {
    void apply(List<String> ids) throws IOException;
  }

  static void stop(ProcessHandle root) throws IOException {
    reachAll(() -> members(root).map(ProcessTree::id), pids -> signal("STOP", pids));
  }

  /** Acts as the account, since root needs a capability to lower another's threads. */
  static void lowerDescendants(ProcessHandle root, TaskUser account) throws IOException {
    List<String> renice = new ArrayList<>(account.dropCommand());
    renice.addAll(List.of("renice", LOWEST_NICE, "-p"));
    reachAll(
        () ->
            members(root).skip(1).flatMap(ProcessTree::threads).filter(ProcessTree::needsLowering),
        threads -> call(renice, threads));
  }

  /** What a lowered thread starts is low already. */
  private static boolean needsLowering(String thread) {
    try {
      return !statFields(thread).get(NICE_FIELD).equals(LOWEST_NICE);
    } catch (IOException ended) {
      return false;
    }
  }

  /** The name before them may hold any bytes. */
  private static List<String> statFields(String id) throws IOException {
    String stat = Files.readString(Path.of("/proc", id, "stat"), ISO_8859_1);
    return Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')')));
  }

  /** Repeats until a pass finds nobody new, since a process may fork before its turn comes. */
  private static void reachAll(Supplier<Stream<String>> ids, Action action) throws IOException {
    Set<String> reached = new HashSet<>();
    for (int pass = 0; pass < MOST_PASSES; pass++) {
      List<String> fresh = ids.get().filter(reached::add).toList();
      if (fresh.isEmpty()) {
        return;
      }
      action.apply(fresh);
    }
    throw new IOException("the task keeps starting processes");
  }

  /** The CPU time of the children that the process has waited for, and of theirs. */
  static Duration endedChildrenTime(ProcessHandle process) throws IOException {
    List<String> fields = statFields(id(process));
    long user = Long.parseLong(fields.get(CHILDREN_TIME_FIELD));
    long system = Long.parseLong(fields.get(CHILDREN_TIME_FIELD + 1));
    return TICK.multipliedBy(user + system);
  }

  static void resume(ProcessHandle root) throws IOException {
    signal("CONT", members(root).map(ProcessTree::id).toList());
  }

  static void resumeAlone(ProcessHandle process) throws IOException {
    signal("CONT", process.isAlive() ? List.of(id(process)) : List.of());
  }

  private static Stream<ProcessHandle> members(ProcessHandle root) {
    return root.isAlive() ? Stream.concat(Stream.of(root), root.descendants()) : Stream.empty();
  }

  private static Stream<String> threads(ProcessHandle process) {
    String[] ids = Path.of("/proc", id(process), "task").toFile().list();
    return ids == null ? Stream.empty() : Stream.of(ids);
  }

  private static String id(ProcessHandle process) {
    return Long.toString(process.pid());
  }

  private static void signal(String name, List<String> pids) throws IOException {
    call(List.of("kill", "-s", name), pids);
  }

  private static void call(List<String> command, List<String> ids) throws IOException {
    for (List<String> some : Lists.partition(ids, PIDS_PER_CALL)) {
      // Some may have ended since they were listed.
      Shell.run("\"$@\" || :", Stream.concat(command.stream(), some.stream()).toList());
    }
  }
}
