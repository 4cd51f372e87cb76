package dev.allot.client;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** See {@link OutputSink#oneCopy(OutputStream)}. */
final class OneCopySink implements OutputSink {
  /** Two checksums give 64 bits at a speed that a hash reaches only once it has been compiled. */
  private static final class Prefix {
    final Checksum first = new CRC32();
    final Checksum second = new CRC32C();
    long length;

    void add(byte[] bytes, int from, int count) {
      first.update(bytes, from, count);
      second.update(bytes, from, count);
      length += count;
    }

    boolean matches(Prefix other) {
      return length == other.length
          && first.getValue() == other.first.getValue()
          && second.getValue() == other.second.getValue();
    }
  }

  private final OutputStream out;
  private final Rewind rewind;
  private Prefix written = new Prefix();

  /** What the present attempt has printed; the same object once it has caught up. */
  private Prefix printed = written;

  OneCopySink(OutputStream out, Rewind rewind) {
    this.out = out;
    this.rewind = rewind;
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    int repeated = (int) Math.min(bytes.length, written.length - printed.length);
    if (repeated > 0) {
      printed.add(bytes, 0, repeated);
      if (printed.length == written.length) {
        checkCaughtUp();
        printed = written;
      }
    }
    out.write(bytes, repeated, bytes.length - repeated);
    out.flush();
    written.add(bytes, repeated, bytes.length - repeated);
  }

  @Override
  public boolean showsEveryAttempt() {
    return false;
  }

  @Override
  public void restart(int attempt) throws IOException {
    printed = new Prefix();
    if (written.length == 0 || rewind.by(written.length)) {
      written = printed;
    }
  }

  @Override
  public void finish() throws IOException {
    checkCaughtUp();
  }

  private void checkCaughtUp() throws OutputLostException {
    if (!printed.matches(written)) {
      throw new OutputLostException(
          "the task ran again and printed something else than the "
              + written.length
              + " bytes that were written already",
          null);
    }
  }
}
