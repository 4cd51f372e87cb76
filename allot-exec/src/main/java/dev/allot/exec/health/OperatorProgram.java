package dev.allot.exec.health;

import dev.allot.exec.linux.Kernel;
import dev.allot.exec.linux.Linux;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A program that a peer runs for its operator. It gets a session of its own, as scripts clean up by
 * signalling their process group, and the peer would take that for an order to stop.
 */
public final class OperatorProgram {
  private OperatorProgram() {}

  public static ProcessBuilder builder(Path program, String... arguments) {
    List<String> words = new ArrayList<>(List.of("setsid", program.toAbsolutePath().toString()));
    words.addAll(List.of(arguments));
    return new ProcessBuilder(words).redirectInput(new File("/dev/null"));
  }

  /** The group has the children whose parent has gone, and the tree those that left the group. */
  public static void kill(Process process) {
    List<ProcessHandle> tree = process.descendants().toList();
    Kernel.signalGroup(process.pid(), Linux.SIGKILL);
    process.destroyForcibly();
    tree.forEach(ProcessHandle::destroyForcibly);
  }
}
