package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.env.Runner;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a command. The loop only notes what it wants; other threads bring the processes to
 * that state, so the last wish stands whichever thread comes first.
 */
final class CommandRun implements Runner.Run {

  private final Runner.Launch launch;
  private final Executor background;
  private final Log log;
  private final OutputLog kept;

  private volatile boolean killWanted;
  private volatile boolean freezeWanted;

  /** The cell, while this run may signal it. */
  private @Nullable Cell cell;

  private boolean frozen;
  private boolean launched;
  private boolean signalled;

  CommandRun(Runner.Launch launch, OutputLog kept, Executor background, Log log) {
    this.kept = kept;
    this.launch = launch;
    this.log = log;
    this.background = background;
  }

  @Override
  public void kill() {
    killWanted = true;
    background.execute(kept::release);
    background.execute(this::applyWishes);
  }

  @Override
  public void terminate() {
    kill();
  }

  @Override
  public long memoryMb() {
    return launch.memoryMb();
  }

  @Override
  public void freeze() {
    freezeWanted = true;
    background.execute(this::applyWishes);
  }

  @Override
  public void thaw() {
    freezeWanted = false;
    background.execute(this::applyWishes);
  }

  /** Blocks until no process of the run is left. Throws if the peer, not the task, is at fault. */
  Runner.Exit execute(CellPool cells) throws IOException {
    CellPool.Tenant tenant =
        new CellPool.Tenant(launch.request().lane(), launch.request().slotsOrDefault());
    Cell taken = cells.take(tenant);
    boolean reusable = false;
    try {
      taken.files().prepare(launch);
      launched = true;
      CellOutput.End end = runIn(taken);
      MemoryGroup memory = taken.files().memory();
      if (memory != null && memory.ranOutOfMemory()) {
        note(
            "a process was killed for lack of memory; the task's limit is %d MiB"
                .formatted(cells.memoryBytes(tenant) >> 20));
      } else {
        reusable = end.cellEmpty() && clear(taken);
      }
      return exit(end.code());
    } finally {
      if (reusable) {
        cells.giveBack(taken, tenant);
      } else {
        taken.destroy();
      }
    }
  }

  /** False if the command surely never began. */
  boolean launched() {
    return launched;
  }

  private CellOutput.End runIn(Cell taken) throws IOException {
    synchronized (this) {
      cell = taken;
      applyWishes();
    }
    CellOutput.End end;
    try {
      end = taken.run(this::keep, background);
    } catch (IOException e) {
      if (!killWanted) {
        throw e;
      }
      end = new CellOutput.End(CellOutput.KILLED, false);
    } finally {
      synchronized (this) {
        cell = null;
      }
    }
    return signalled ? new CellOutput.End(end.code(), false) : end;
  }

  /** A task can make this fail, which must not count against the peer. */
  private static boolean clear(Cell emptied) {
    try {
      emptied.files().clear();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private synchronized void applyWishes() {
    if (cell == null || (!killWanted && frozen == freezeWanted)) {
      return;
    }
    signalled = true;
    try {
      if (killWanted) {
        cell.kill();
      } else if (frozen) {
        frozen = false;
        cell.thaw();
      } else {
        frozen = true;
        cell.freeze();
      }
    } catch (IOException e) {
      log.sayRarely("signal", "could not signal task " + launch.taskId() + ": " + e);
    }
  }

  private void note(String message) {
    keep(UTF_8.encode("allot: " + message + "\n"));
  }

  private void keep(ByteBuffer output) {
    if (!kept.append(output)) {
      var room = new CompletableFuture<@Nullable Void>();
      kept.whenRoom(() -> room.complete(null));
      room.join();
    }
  }

  private Runner.Exit exit(int code) {
    return Runner.Exit.of(code, kept.tail());
  }
}
