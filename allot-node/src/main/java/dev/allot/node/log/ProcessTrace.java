package dev.allot.node.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.env.Trace;
import dev.allot.log.Log;
import dev.allot.spec.TaskSpec;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the protocol's events to the log and, if asked, its runs to a file of tab-separated lines:
 *
 * <pre>
 * S wallMicros peer taskId attempt slots
 * V wallMicros peer taskId attempt speed (in millionths, rounded down)
 * P wallMicros peer taskId attempt 0 (suspended)
 * R wallMicros peer taskId attempt 0 (resumed)
 * E wallMicros peer taskId attempt killed(0|1)
 * C wallMicros peer - 0 busy (in millionths; at most once a second)
 * </pre>
 *
 * A turn's lines reach the kernel in one write before any of its messages leave. So whatever
 * another peer has heard of is in the file, even after SIGKILL.
 */
public final class ProcessTrace implements Trace, AutoCloseable {
  private static final Path THREAD_TIMES = Path.of("/proc/thread-self/schedstat");
  private static final long CPU_PERIOD_MICROS = 1_000_000;

  private final Loop loop;
  private final Log log;
  private final @Nullable OutputStream runs;
  private final StringBuilder lines = new StringBuilder();
  private long cpuReadAtMicros;
  private long busyNanos;

  public ProcessTrace(Loop loop, Log log, @Nullable Path runsFile) throws IOException {
    this.loop = loop;
    this.log = log;
    this.runs = runsFile == null ? null : new FileOutputStream(runsFile.toFile(), true);
  }

  @Override
  public void log(String event) {
    log.say(event);
  }

  @Override
  public void bug(String event, RuntimeException failure) {
    log.bug(event, failure);
  }

  @Override
  public void runStarted(PeerId peer, TaskSpec task, Runner.Launch launch) {
    if (runs == null) {
      return;
    }
    // The slots add up only after both lines, so they have one time.
    long atMicros = loop.wallMicros();
    append('S', atMicros, peer, launch.runName(), launch.attempt(), launch.slots());
    if (launch.speed() < 1) {
      append('V', atMicros, peer, launch.runName(), launch.attempt(), (int) (launch.speed() * 1e6));
    }
  }

  @Override
  public void runSpeed(PeerId peer, String taskId, int attempt, double speed) {
    append('V', peer, taskId, attempt, (int) (speed * 1e6));
  }

  @Override
  public void runSuspended(PeerId peer, String taskId, int attempt) {
    append('P', peer, taskId, attempt, 0);
  }

  @Override
  public void runResumed(PeerId peer, String taskId, int attempt) {
    append('R', peer, taskId, attempt, 0);
  }

  @Override
  public void runEnded(PeerId peer, String taskId, int attempt, boolean killed) {
    append('E', peer, taskId, attempt, killed ? 1 : 0);
  }

  private void append(char kind, PeerId peer, String taskId, int attempt, int detail) {
    if (runs != null) {
      append(kind, loop.wallMicros(), peer, taskId, attempt, detail);
    }
  }

  private void append(
      char kind, long atMicros, PeerId peer, String taskId, int attempt, int detail) {
    if (lines.isEmpty()) {
      loop.atEndOfTurn(() -> writeLines(peer));
    }
    lines.append(kind).append('\t').append(atMicros).append('\t').append(peer);
    lines.append('\t').append(taskId).append('\t').append(attempt);
    lines.append('\t').append(detail).append('\n');
  }

  private void writeLines(PeerId peer) {
    if (loop.nowMicros() - cpuReadAtMicros >= CPU_PERIOD_MICROS || cpuReadAtMicros == 0) {
      readCpu(peer);
    }
    try {
      requireNonNull(runs).write(lines.toString().getBytes(UTF_8));
    } catch (IOException e) {
      log.sayRarely("runs", "cannot record runs: " + Failures.reason(e));
    }
    lines.setLength(0);
  }

  /** The part of the time in which, by the kernel's count, this thread ran or waited for a core. */
  private void readCpu(PeerId peer) {
    long sinceMicros = cpuReadAtMicros;
    cpuReadAtMicros = loop.nowMicros();
    try {
      List<String> nanos = Splitter.on(' ').splitToList(Files.readString(THREAD_TIMES));
      long before = busyNanos;
      busyNanos = Long.parseLong(nanos.get(0)) + Long.parseLong(nanos.get(1));
      if (sinceMicros != 0) {
        append(
            'C',
            peer,
            "-",
            0,
            (int) (1000 * (busyNanos - before) / (cpuReadAtMicros - sinceMicros)));
      }
    } catch (IOException e) {
      log.sayRarely("runs", "cannot record the CPU's load: " + Failures.reason(e));
    }
  }

  @Override
  public void close() throws IOException {
    if (runs != null) {
      runs.close();
    }
  }
}
