package dev.allot.node.exec;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Stops and resumes a process with all its descendants. */
final class ProcessTree {
  private static final int MOST_PASSES = 100;
  private static final int PIDS_PER_CALL = 10_000;

  private ProcessTree() {}

  /** Repeats until a pass finds nobody new, since a process may fork before its signal comes. */
  static void stop(ProcessHandle root) throws IOException {
    Set<ProcessHandle> stopped = new HashSet<>();
    for (int pass = 0; pass < MOST_PASSES; pass++) {
      List<ProcessHandle> running = members(root).filter(stopped::add).toList();
      if (running.isEmpty()) {
        return;
      }
      signal("STOP", running);
    }
    throw new IOException("the task keeps starting processes");
  }

  static void resume(ProcessHandle root) throws IOException {
    signal("CONT", members(root).toList());
  }

  static void resumeAlone(ProcessHandle process) throws IOException {
    signal("CONT", Stream.of(process).filter(ProcessHandle::isAlive).toList());
  }

  private static Stream<ProcessHandle> members(ProcessHandle root) {
    return root.isAlive() ? Stream.concat(Stream.of(root), root.descendants()) : Stream.empty();
  }

  private static void signal(String name, List<ProcessHandle> processes) throws IOException {
    for (List<ProcessHandle> some : Lists.partition(processes, PIDS_PER_CALL)) {
      List<String> pids = some.stream().map(process -> Long.toString(process.pid())).toList();
      // Some may have ended since they were listed.
      Shell.run("kill -s " + name + " \"$@\" || :", pids);
    }
  }
}
