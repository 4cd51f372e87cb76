package dev.allot.cli.resident;

import dev.allot.cli.command.Stdio;
import dev.allot.client.process.CallingProcess;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** A launcher's standard streams, as a command in a resident JVM uses them. */
final class RelayedStreams {
  private final LauncherLink launcher;
  private final BooleanSupplier hasBegun;
  private final BooleanSupplier isSignalled;

  RelayedStreams(LauncherLink launcher, BooleanSupplier hasBegun, BooleanSupplier isSignalled) {
    this.launcher = launcher;
    this.hasBegun = hasBegun;
    this.isSignalled = isSignalled;
  }

  Stdio stdio() {
    return new Stdio(new Input(), new Gathered(), new Output(2), launcher.streams);
  }

  /**
   * After a signal, only the clean-up has anything to say, and what the signal broke is no news.
   */
  private void requireUse(boolean evenAfterSignal) {
    if (!hasBegun.getAsBoolean() || (!evenAfterSignal && isSignalled.getAsBoolean())) {
      throw new CallingProcess.Gone();
    }
  }

  private IOException failure(String what) {
    requireUse(false);
    return new IOException(what);
  }

  private final class Input extends InputStream {
    private ByteArrayInputStream fetched = new ByteArrayInputStream(new byte[0]);

    @Override
    public int read() throws IOException {
      return filled().read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return length == 0 ? 0 : filled().read(into, offset, length);
    }

    private InputStream filled() throws IOException {
      if (fetched.available() == 0) {
        requireUse(false);
        byte[] bytes = launcher.read();
        if (bytes == null) {
          throw failure("the input could not be read");
        }
        fetched = new ByteArrayInputStream(bytes);
      }
      return fetched;
    }

    /** See {@link #canMeasureInput}. */
    @Override
    public int available() throws IOException {
      Path input = launcher.streams.getFirst();
      if (fetched.available() > 0) {
        return fetched.available();
      }
      if (Files.isRegularFile(input)) {
        Path info = launcher.proc.resolve("fdinfo").resolve(input.getFileName());
        long at = Long.parseLong(Files.readAllLines(info).getFirst().replaceAll("\\D", ""));
        return Math.clamp(Files.size(input) - at, 0, Integer.MAX_VALUE);
      }
      if (!isPipe(input)) {
        return 0;
      }
      try (var pipe = new FileInputStream(input.toFile())) {
        return pipe.available();
      }
    }
  }

  /** Whether {@code available} can answer, given whether a read would return at once. */
  boolean canMeasureInput(boolean isReady) throws IOException {
    Path input = launcher.streams.getFirst();
    return !isReady || Files.isRegularFile(input) || isPipe(input) || stdio().inputIsDevice();
  }

  /** To open a named pipe could block, and a pipe of another account does not open. */
  private static boolean isPipe(Path stream) throws IOException {
    return Files.readSymbolicLink(stream).toString().startsWith("pipe:")
        && Files.isReadable(stream);
  }

  /** A write costs a process. Unlike a BufferedOutputStream, this repeats none that failed. */
  private final class Gathered extends OutputStream {
    private final ByteArrayOutputStream held = new ByteArrayOutputStream();

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
      if (held.size() + length > LauncherLink.MOST_BYTES) {
        flush();
      }
      held.write(bytes, offset, length);
    }

    @Override
    public synchronized void flush() throws IOException {
      byte[] bytes = held.toByteArray();
      held.reset();
      new Output(1).write(bytes);
    }
  }

  private final class Output extends OutputStream {
    private final int descriptor;

    Output(int descriptor) {
      this.descriptor = descriptor;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int at = offset, end = offset + length; at < end; at += LauncherLink.MOST_BYTES) {
        requireUse(descriptor == 2);
        byte[] part = Arrays.copyOfRange(bytes, at, Math.min(end, at + LauncherLink.MOST_BYTES));
        if (!launcher.write(descriptor, part)) {
          throw failure("the output could not be written");
        }
      }
    }
  }
}
