package dev.allot.client;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** See {@link OutputSink#lastAttempt}. */
final class SpoolingSink implements OutputSink {
  private final OutputStream out;
  private final FileChannel spool;

  SpoolingSink(OutputStream out) throws IOException {
    this.out = out;
    spool =
        FileChannel.open(
            Files.createTempFile("allot-output", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    Channels.newOutputStream(spool).write(bytes);
  }

  @Override
  public boolean showsEveryAttempt() {
    return false;
  }

  @Override
  public void restart(int attempt) throws IOException {
    spool.truncate(0);
  }

  @Override
  public void finish() throws IOException {
    Channels.newInputStream(spool.position(0)).transferTo(out);
    out.flush();
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
