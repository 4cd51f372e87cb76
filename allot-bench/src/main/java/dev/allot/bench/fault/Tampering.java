package dev.allot.bench.fault;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.allot.api.Json;
import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Loop;
import dev.allot.env.Message;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/**
 * The faults that cannot be made from outside a process on every kernel. The bench writes them to a
 * file, and the peer, through a wrapped {@link Environment}, obeys it.
 */
final class Tampering {
  private static final long POLL_MS = 100;
  private static final ObjectMapper JSON = Json.builder().build();

  record Settings(long gossipLagMs, long clockOffsetMs, long diskDelayMs, long networkDelayMs) {
    static final Settings NONE = new Settings(0, 0, 0, 0);

    void writeTo(Path file) {
      try {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        JSON.writeValue(draft.toFile(), this);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final Path file;
  private final Environment real;
  private Settings settings = Settings.NONE;

  private Tampering(Path file, Environment real) {
    this.file = file;
    this.real = real;
  }

  /** The same world, with its wall clock, its disk and its network as the file says. */
  static Environment wrap(Environment real, Path file) {
    Tampering tampering = new Tampering(file, real);
    tampering.read();
    real.loop().everyMs(POLL_MS, tampering::read);
    var disk = new SlowDisk(real.loop(), () -> tampering.settings.diskDelayMs());
    return new Environment(
        tampering.new SkewedLoop(),
        tampering.new LaggingNetwork(),
        disk.slowing(real.store()),
        disk.slowing(real.stateFile()),
        real.runner(),
        real.random(),
        real.trace(),
        real.sealer(),
        real.notifier());
  }

  private void read() {
    try {
      settings = JSON.readValue(file.toFile(), Settings.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class SkewedLoop implements Loop {
    @Override
    public long nowMicros() {
      return real.loop().nowMicros();
    }

    @Override
    public long busyMicros() {
      return real.loop().busyMicros();
    }

    @Override
    public long coreWaitMicros() {
      return real.loop().coreWaitMicros();
    }

    @Override
    public long cpuMicros() {
      return real.loop().cpuMicros();
    }

    @Override
    public void tryCpu(DoubleConsumer onShare) {
      real.loop().tryCpu(onShare);
    }

    @Override
    public long wallMicros() {
      return real.loop().wallMicros() + 1000 * settings.clockOffsetMs();
    }

    @Override
    public Timer afterMicros(long delayMicros, Runnable action) {
      return real.loop().afterMicros(delayMicros, action);
    }

    @Override
    public void inBulk(Object owner, double weight, Runnable step) {
      real.loop().inBulk(owner, weight, step);
    }

    @Override
    public void atEndOfTurn(Runnable action) {
      real.loop().atEndOfTurn(action);
    }
  }

  private final class LaggingNetwork implements Network {
    private final DelayLine line = new DelayLine(real.loop());

    @Override
    public void send(Address to, Envelope envelope) {
      Runnable send =
          () -> line.after(settings.networkDelayMs(), () -> real.network().send(to, envelope));
      if (settings.gossipLagMs() > 0 && envelope.body() instanceof Message.Gossip) {
        real.loop().afterMs(settings.gossipLagMs(), send);
      } else {
        send.run();
      }
    }

    @Override
    public void identify(PeerId self) {
      real.network().identify(self);
    }

    @Override
    public void warm(Contact to) {
      real.network().warm(to);
    }

    @Override
    public void probe(Contact to, Consumer<Boolean> running) {
      real.network().probe(to, running);
    }
  }
}
