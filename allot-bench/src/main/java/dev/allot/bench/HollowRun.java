package dev.allot.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Loop;
import dev.allot.env.Runner;
import dev.allot.env.Runner.Exit;
import dev.allot.env.Runner.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.function.Consumer;

/**
 * Acts out the command of {@code blackbox/starts --sleep}: it reports its start in a datagram,
 * sleeps, and prints its name. So hollow and real workers can share a pool. Other commands fail.
 */
final class HollowRun implements Runner.Run {
  /** What a prepared bash takes on a quiet machine. */
  static final long LAUNCH_MICROS = 2_000;

  private static final DatagramChannel REPORTS = open();

  private final Loop loop;
  private final Consumer<Exit> onExit;
  private final long startedMicros;
  private Loop.Timer next;
  private Phase phase = Phase.PREPARING;
  private boolean signalled;

  HollowRun(Loop loop, Runner.Launch launch, Consumer<Exit> onExit) {
    this.loop = loop;
    this.onExit = onExit;
    startedMicros = loop.nowMicros();
    List<String> words = requireNonNullElse(launch.process().command(), List.of());
    next = loop.afterMicros(LAUNCH_MICROS, () -> act(words));
  }

  private void act(List<String> words) {
    if (words.size() != 7 || !words.get(2).endsWith("exec sleep $3e-3")) {
      end(127, "this worker starts no process\n");
      return;
    }
    phase = Phase.RUNNING;
    String name = words.get(3);
    byte[] report = (name + " " + loop.wallMicros() / 1e6).getBytes(UTF_8);
    try {
      REPORTS.send(
          ByteBuffer.wrap(report),
          new InetSocketAddress(words.get(4), Integer.parseInt(words.get(5))));
    } catch (IOException cutOff) {
      // The script goes on too.
    }
    next = loop.afterMs(Long.parseLong(words.get(6)), () -> end(0, name + "\n"));
  }

  private void end(int code, String output) {
    phase = Phase.ENDED;
    onExit.accept(new Exit(code, output, "", null, 0, 0, null, true, signalled, 0, 0, 0));
  }

  @Override
  public void kill() {
    if (phase != Phase.ENDED && !signalled) {
      signalled = true;
      next.cancel();
      loop.afterMicros(0, () -> end(137, ""));
    }
  }

  @Override
  public void abandon() {
    kill();
  }

  @Override
  public void terminate() {
    kill();
  }

  @Override
  public Phase phase() {
    return phase;
  }

  @Override
  public boolean signalled() {
    return signalled;
  }

  @Override
  public Runner.Launching launching() {
    return phase == Phase.PREPARING
        ? new Runner.Launching(0, loop.nowMicros() - startedMicros, false)
        : new Runner.Launching(0, LAUNCH_MICROS, true);
  }

  @Override
  public void measure(Runnable onMeasured) {
    loop.afterMicros(
        0,
        () -> {
          if (phase != Phase.ENDED) {
            onMeasured.run();
          }
        });
  }

  // A sleep goes on at any speed, and holds nothing.

  @Override
  public void freeze() {}

  @Override
  public void thaw() {}

  @Override
  public void setSpeed(double speed) {}

  @Override
  public void setMemoryCeilingMb(long ceilingMb) {}

  @Override
  public long memoryMb() {
    return 0;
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

  private static DatagramChannel open() {
    try {
      return DatagramChannel.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
