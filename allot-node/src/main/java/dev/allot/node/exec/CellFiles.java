package dev.allot.node.exec;

import dev.allot.env.Runner;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A cell's folder and cgroup. The peer touches the folder only while no task is in the cell.
 *
 * @param inside where tasks see the folder
 */
record CellFiles(Path onHost, Path inside, Account account, @Nullable MemoryGroup memory) {
  private static final System.Logger LOG = System.getLogger(CellFiles.class.getName());
  private static final String SCRATCH = "scratch";
  private static final String STDIN = "stdin";

  void prepare(Runner.Launch launch) throws IOException {
    Path scratch = Folders.create(onHost.resolve(SCRATCH), "rwx------");
    Files.setAttribute(scratch, "unix:uid", account.uid());
    String stdin = launch.request().stdin();
    if (stdin != null) {
      Folders.replace(onHost.resolve(STDIN), stdin, "r--r--r--");
    }
    Path input = stdin == null ? Path.of("/dev/null") : inside.resolve(STDIN);
    String script = TaskScript.of(launch, account.name(), inside.resolve(SCRATCH), input);
    Folders.replace(onHost.resolve("task.sh"), script, "r--r--r--");
  }

  void clear() throws IOException {
    Folders.wipe(onHost.resolve(SCRATCH));
    Files.deleteIfExists(onHost.resolve(STDIN));
  }

  void remove() {
    try {
      Folders.wipe(onHost);
      if (memory != null) {
        Files.deleteIfExists(memory.folder());
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Part of a task's cell stays until the peer stops: " + e);
    }
  }
}
