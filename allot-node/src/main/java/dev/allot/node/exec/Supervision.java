package dev.allot.node.exec;

import dev.allot.node.exec.linux.Descriptor;
import dev.allot.node.exec.linux.Linux;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Stays with a task's processes from their start until none is left, on one thread. */
final class Supervision {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long KILL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** After this, the whole cell is killed: sure, but the task's CPU time is lost. */
  private static final long KILL_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int REST_PER_SAMPLE = 20;
  private static final Path NO_INPUT = Path.of("/dev/null");

  private final Cell cell;
  private final Spawn spawn;
  private final Wishes wishes;
  private final long processLimit;
  private final LongConsumer onMemoryBytes;
  private boolean started;
  private boolean frozen;
  private boolean whollyFrozen;
  private boolean killing;
  private long giveUpAtNanos;
  private long dueAtNanos;

  Supervision(
      Cell cell, Spawn spawn, Wishes wishes, long processLimit, LongConsumer onMemoryBytes) {
    this.cell = cell;
    this.spawn = spawn;
    this.wishes = wishes;
    this.processLimit = processLimit;
    this.onMemoryBytes = onMemoryBytes;
  }

  /** False if the command surely never began. */
  boolean started() {
    return started;
  }

  /** Returns when the cell is empty, or must be destroyed to be sure of it. */
  void run(byte[] input, RunOutput output) throws IOException {
    try (OutputPipe stdout = new OutputPipe(output.stdout(), wishes::wake);
        OutputPipe stderr = new OutputPipe(output.stderr(), wishes::wake);
        Descriptor stdin =
            input.length == 0 ? Descriptor.open(NO_INPUT) : Descriptor.sealed("stdin", input);
        Descriptor alarm = Descriptor.event()) {
      spawn.start(cell.first(), stdin, stdout.tasksEnd(), stderr.tasksEnd());
      started = true;
      dueAtNanos = System.nanoTime() + SAMPLE_PERIOD_NANOS;
      wishes.setAlarm(alarm);
      try {
        follow(stdout, stderr, alarm);
      } finally {
        wishes.setAlarm(null);
      }
      if (frozen) {
        // It ended as it was frozen, and the next task must not be.
        cell.processes().thaw();
      }
      output.release();
      stdout.drain();
      stderr.drain();
    }
  }

  private void follow(OutputPipe stdout, OutputPipe stderr, Descriptor alarm) throws IOException {
    while (!spawn.cellEmpty() && !(killing && System.nanoTime() - giveUpAtNanos > 0)) {
      long waitNanos = spawn.mainEnded() || wishes.killWanted() ? kill() : steer();
      int ready =
          Descriptor.poll(
              waitNanos, cell.first().connection(), stdout.toWatch(), stderr.toWatch(), alarm);
      if ((ready & 1) != 0 && !spawn.receive(cell.first())) {
        return;
      }
      if ((ready & 2) != 0) {
        stdout.copy();
      }
      if ((ready & 4) != 0) {
        stderr.copy();
      }
      if ((ready & 8) != 0) {
        var _ = alarm.read();
      }
    }
  }

  /** Repeats, as a process may be born after the kill. Returns how long to wait. */
  private long kill() throws IOException {
    long now = System.nanoTime();
    if (!killing) {
      killing = true;
      giveUpAtNanos = now + KILL_PATIENCE_NANOS;
      dueAtNanos = now;
    }
    if (now - dueAtNanos >= 0) {
      cell.processes().kill();
      frozen = false;
      dueAtNanos = System.nanoTime() + KILL_PERIOD_NANOS;
    }
    return KILL_PERIOD_NANOS;
  }

  /** Returns how long to wait. */
  private long steer() throws IOException {
    CellProcesses processes = cell.processes();
    if (wishes.terminateWanted()) {
      if (!processes.signal(Linux.SIGTERM)) {
        return RETRY_NANOS;
      }
      wishes.setTerminate(false);
    }
    boolean freezeWanted = wishes.freezeWanted();
    if (freezeWanted && !whollyFrozen) {
      frozen = true;
      whollyFrozen = processes.freeze();
      if (!whollyFrozen) {
        return RETRY_NANOS;
      }
      // What it holds from here on decides how many more tasks the peer can take.
      dueAtNanos = System.nanoTime();
    } else if (!freezeWanted && frozen) {
      processes.thaw();
      frozen = false;
      whollyFrozen = false;
    }
    if (System.nanoTime() - dueAtNanos >= 0) {
      sample();
    }
    return Math.max(0, dueAtNanos - System.nanoTime());
  }

  private void sample() throws IOException {
    long start = System.nanoTime();
    CellProcesses.Sample sample = cell.processes().sample();
    onMemoryBytes.accept(sample.memoryBytes());
    if (sample.threads() > processLimit) {
      wishes.fail(CommandRun.overProcesses(processLimit));
    } else if (cell.groups().ranOutOfMemory() || cell.groups().ranOutOfProcesses()) {
      // The rest of the task must not go on as if nothing had happened.
      wishes.kill();
    }
    long end = System.nanoTime();
    dueAtNanos =
        end
            + Math.max(
                SAMPLE_PERIOD_NANOS,
                Math.min(REST_PER_SAMPLE * (end - start), 10 * SAMPLE_PERIOD_NANOS));
  }
}
