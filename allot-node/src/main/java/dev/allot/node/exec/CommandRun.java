package dev.allot.node.exec;

import dev.allot.env.Runner;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.jspecify.annotations.Nullable;

/** One attempt at a command: it finds a cell, runs there, and says truly how that ended. */
final class CommandRun implements Runner.Run {
  private final Runner.Launch launch;
  private final RunOutput output;
  private final Wishes wishes = new Wishes();
  private volatile long memoryBytes;
  private long peakMemoryBytes;
  private @Nullable Supervision supervision;
  private boolean refusedByCell;

  CommandRun(Runner.Launch launch, RunOutput output) {
    this.launch = launch;
    this.output = output;
  }

  @Override
  public void kill() {
    wishes.kill();
  }

  @Override
  public void terminate() {
    wishes.setTerminate(true);
  }

  @Override
  public void freeze() {
    wishes.setFreeze(true);
  }

  @Override
  public void thaw() {
    wishes.setFreeze(false);
  }

  @Override
  public void setSpeed(double speed) {}

  @Override
  public void setMemoryCeilingMb(long ceilingMb) {}

  @Override
  public void measure(Runnable onMeasured) {
    onMeasured.run();
  }

  @Override
  public boolean atCeiling() {
    return false;
  }

  @Override
  public long keptFromCpuMs() {
    return 0;
  }

  @Override
  public long heldUpMicros() {
    return 0;
  }

  @Override
  public long memoryMb() {
    return megabytes(memoryBytes);
  }

  /** False if the command surely never began. */
  boolean mayHaveRun() {
    return supervision != null && supervision.started() && !refusedByCell;
  }

  /** Blocks until no process of the run is left. Throws if the peer, not the task, is at fault. */
  Runner.Exit execute(Launcher launcher) throws IOException {
    try {
      if (!wishes.awaitStart()) {
        return new Runner.Exit(Spawn.KILLED, "", "", null, 0, 0, null, true, true, 0, 0, 0);
      }
      var tenant =
          new CellPool.Tenant(
              launch.laneId(), launch.request().lane(), launcher.users().of(launch));
      return executeFor(tenant, launcher);
    } catch (CannotRun e) {
      return new Runner.Exit(e.code(), "", "", e.getMessage(), 0, 0, null, true, false, 0, 0, 0);
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    } finally {
      memoryBytes = 0;
    }
  }

  private Runner.Exit executeFor(CellPool.Tenant tenant, Launcher launcher)
      throws IOException, CannotRun {
    Cell cell = launcher.cells().take(tenant);
    ScratchWatch.User scratch = new Scratch(cell);
    boolean reusable = false;
    try {
      launcher.scratch().add(scratch);
      long processLimit = launcher.sandbox().processLimit(scratch.slots());
      Command command = new Command(launch, tenant.user(), cell.files());
      cell.groups().limit(launch.memoryMb() << 20, processLimit);
      cell.files().prepare(tenant.user().account(), launch.request().script());
      Spawn spawn = cell.prepare(command, tenant.user(), launcher.sandbox().priority());
      supervision = new Supervision(cell, spawn, wishes, processLimit, this::noteMemory);
      supervision.run(launch.request().stdinBytes(), output);
      if (spawn.peerFault() != null) {
        refusedByCell = true;
        throw new IOException(spawn.peerFault());
      }
      boolean diskFull = spawn.code() != 0 && launcher.scratch().isFull();
      String breach = breach(cell.groups(), processLimit);
      reusable = spawn.cellEmpty() && breach == null && clear(cell);
      return exit(spawn, breach, diskFull);
    } finally {
      launcher.scratch().remove(scratch);
      if (reusable) {
        launcher.cells().giveBack(cell, tenant);
      } else {
        launcher.sandbox().destroy(cell);
      }
    }
  }

  private void noteMemory(long bytes) {
    memoryBytes = bytes;
    peakMemoryBytes = Math.max(peakMemoryBytes, bytes);
  }

  /** The limit that the run went over, whatever its main process made of that. */
  private @Nullable String breach(CellGroups groups, long processLimit) throws IOException {
    if (groups.ranOutOfMemory()) {
      return "killed for lack of memory; its limit is " + launch.memoryMb() + " MiB";
    }
    return groups.ranOutOfProcesses() ? overProcesses(processLimit) : wishes.breach();
  }

  static String overProcesses(long limit) {
    return "over its limit of " + limit + " processes and threads";
  }

  /** A task can make this fail, which must not count against the peer. */
  private static boolean clear(Cell emptied) {
    try {
      emptied.files().clear();
      return !emptied.groups().holdsSharedMemory();
    } catch (IOException _) {
      return false;
    }
  }

  private Runner.Exit exit(Spawn spawn, @Nullable String breach, boolean diskFull) {
    CannotRun refusal = spawn.refusal();
    int code = spawn.code();
    String reason = null;
    if (breach != null) {
      code = Spawn.KILLED;
      reason = breach;
    } else if (refusal != null) {
      code = refusal.code();
      reason = refusal.getMessage();
    } else if (!wishes.killWanted() && !spawn.mainEnded()) {
      reason = "its cell's first process was killed";
    } else if (!wishes.killWanted() && diskFull) {
      // Nothing tells whether it would have failed anyway, so it must not run again unasked.
      reason = "its peer's disk was full, which may be the cause";
    }
    return new Runner.Exit(
        code,
        output.stdout().tail(),
        output.stderr().tail(),
        reason,
        spawn.cpuMs(),
        megabytes(Math.max(peakMemoryBytes, spawn.largestProcessBytes())),
        null,
        true,
        wishes.killWanted(),
        0,
        0,
        0);
  }

  private static long megabytes(long bytes) {
    return Math.ceilDiv(bytes, 1 << 20);
  }

  private final class Scratch implements ScratchWatch.User {
    private final Cell cell;

    Scratch(Cell cell) {
      this.cell = cell;
    }

    @Override
    public int slots() {
      return launch.request().slotsOrDefault();
    }

    @Override
    public long scratchBytes() {
      return DiskUse.of(cell.files(), cell.processes().list());
    }

    @Override
    public void exceeded(String reason) {
      wishes.fail(reason);
    }
  }
}
