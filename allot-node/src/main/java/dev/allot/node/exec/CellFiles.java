package dev.allot.node.exec;

import dev.allot.env.Runner;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cell's folder and cgroup. The peer touches the folder only while no task is in the cell.
 *
 * @param inside where tasks see the folder
 */
record CellFiles(
    Path onHost, Path inside, TaskUser account, @Nullable MemoryGroup memory, Log log) {
  static final String MODE = "rwx--x--x";
  private static final String SCRATCH = "scratch";
  private static final String STDIN = "stdin";
  private static final String SCRIPT = "task.sh";
  private static final String PLAN = "plan";

  /** Stores the plan in the form that the cell's first process reads. */
  Path writePlan(String text) throws IOException {
    return Folders.replace(onHost.resolve(PLAN), text, "r--------");
  }

  void prepare(Runner.Launch launch) throws IOException {
    Path scratch = Folders.create(onHost.resolve(SCRATCH), "rwx------");
    Files.setAttribute(scratch, "unix:uid", account.uid());
    String stdin = launch.request().stdin();
    if (stdin != null) {
      Folders.replace(onHost.resolve(STDIN), stdin, "r--r--r--");
    }
    Path input = stdin == null ? Path.of("/dev/null") : inside.resolve(STDIN);
    String script = TaskScript.of(launch, account.name(), inside.resolve(SCRATCH), input);
    Folders.replace(onHost.resolve(SCRIPT), script, "r--r--r--");
  }

  /** Undoes {@link #prepare}, and whatever a task under the peer's own account put in its place. */
  void clear() throws IOException {
    Files.setPosixFilePermissions(onHost, PosixFilePermissions.fromString(MODE));
    for (String name : List.of(SCRATCH, STDIN, SCRIPT, PLAN)) {
      Folders.wipe(onHost.resolve(name));
    }
  }

  void remove() {
    try {
      if (memory != null) {
        Files.deleteIfExists(memory.folder());
      }
      // Cleared first, since wiping a folder that holds anything takes a process.
      clear();
      Folders.wipe(onHost);
    } catch (NoSuchFileException _) {
      // The peer is stopping, and its janitor came first.
    } catch (IOException e) {
      log.sayRarely("cell", "part of a task's cell stays until the peer stops: " + e);
    }
  }
}
