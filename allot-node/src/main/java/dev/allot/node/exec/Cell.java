package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A first process that runs one task at a time, apart from everything else on the host, and that no
 * process of a task outlives. {@code cell.sh} describes the protocol.
 */
final class Cell {
  private static final int SET_UP_LIMIT_SECONDS = 30;
  private static final int BRIEF_LIMIT_MS = 250;

  private final Process process;
  private final ProcessHandle init;
  private final CellFiles files;
  private final MountPlan plan;
  private final Isolation isolation;
  private final List<String> lowerCommand;
  private final TaskLengths lengths;
  private boolean frozen;

  /** Waits until the cell is ready, and throws with the system's own words if it fails. */
  Cell(
      Process process,
      CellFiles files,
      MountPlan plan,
      Isolation isolation,
      List<String> lowerCommand)
      throws IOException {
    this.process = process;
    this.files = files;
    this.plan = plan;
    this.isolation = isolation;
    this.lowerCommand = lowerCommand;
    CompletableFuture<Boolean> ready = new CompletableFuture<>();
    var _ =
        ready
            .orTimeout(SET_UP_LIMIT_SECONDS, TimeUnit.SECONDS)
            .exceptionally(_ -> process.toHandle().destroyForcibly());
    // The cell prints nothing more before its first task, so this reader takes only the one line.
    String pid =
        new BufferedReader(new InputStreamReader(process.getInputStream(), UTF_8)).readLine();
    ready.complete(true);
    if (pid == null) {
      String reason = new String(process.getErrorStream().readAllBytes(), UTF_8).strip();
      process.onExit().join();
      throw new IOException(
          reason.isEmpty() ? "a cell was killed or stuck while starting" : reason);
    }
    init =
        ProcessHandle.of(Long.parseLong(pid))
            .filter(
                found ->
                    isolation == Isolation.NAMESPACES
                        ? found.parent().equals(Optional.of(process.toHandle()))
                        : found.pid() == process.pid())
            .orElseThrow(() -> abandon(process));
    lengths = new TaskLengths(() -> ProcessTree.endedChildrenTime(init));
  }

  private static IOException abandon(Process process) {
    process.destroyForcibly();
    return new IOException("a new cell was killed, or /proc is not of the peer's PID namespace");
  }

  boolean canServe(MountPlan currentPlan) {
    return process.isAlive() && plan.equals(currentPlan);
  }

  CellFiles files() {
    return files;
  }

  /** Runs the task that {@link CellFiles#prepare} wrote, until its main process ends. */
  CellOutput.End run(Consumer<ByteBuffer> onOutput, Executor background) throws IOException {
    boolean presumedBrief = lengths.areBrief() && !lowerCommand.isEmpty();
    CompletableFuture<Void> ended = new CompletableFuture<>();
    if (presumedBrief) {
      var _ =
          ended
              .orTimeout(BRIEF_LIMIT_MS, TimeUnit.MILLISECONDS)
              .exceptionally(
                  _ -> {
                    background.execute(this::lowerLate);
                    return null;
                  });
    }
    try {
      return runUnder(presumedBrief ? List.of() : lowerCommand, onOutput);
    } finally {
      ended.complete(null);
      lengths.taskEnded();
    }
  }

  private void lowerLate() {
    lengths.taskRanLong();
    try {
      ProcessTree.lowerDescendants(init, plan.user());
    } catch (IOException e) {
      files.log().sayRarely("priority", "a task keeps the peer's priority: " + e);
    }
  }

  private CellOutput.End runUnder(List<String> prefix, Consumer<ByteBuffer> onOutput)
      throws IOException {
    String mark = UUID.randomUUID().toString();
    process.getOutputStream().write((mark + " " + String.join(" ", prefix) + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
    return CellOutput.copy(process.getInputStream(), mark, onOutput);
  }

  void freeze() throws IOException {
    frozen = true;
    ProcessTree.stop(init);
  }

  void thaw() throws IOException {
    frozen = false;
    ProcessTree.resume(init);
  }

  void kill() throws IOException {
    switch (isolation) {
      // The kernel kills a PID namespace with its first process.
      case NAMESPACES -> init.destroyForcibly();
      // The first process must live to kill the others, which it does when its input ends.
      case LANDLOCK -> {
        if (frozen) {
          ProcessTree.resumeAlone(init);
        }
        process.getOutputStream().close();
      }
      case NONE -> {
        init.descendants().forEach(ProcessHandle::destroyForcibly);
        init.destroyForcibly();
        process.getOutputStream().close();
      }
    }
  }

  /** Returns when no process of the cell is left. */
  void destroy() {
    try {
      kill();
    } catch (IOException _) {
      // Its pipe was closed already.
    }
    process.onExit().join();
    files.remove();
  }
}
