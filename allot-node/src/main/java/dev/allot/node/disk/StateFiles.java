package dev.allot.node.disk;

import com.google.common.base.Stopwatch;
import dev.allot.env.DiskException;
import dev.allot.env.StateFile;
import dev.allot.log.Log;
import dev.allot.node.log.Failures;
import dev.allot.node.loop.Threads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Membership's state, as files of a CRC-32C, a length and the content, written off the loop. */
public final class StateFiles implements StateFile, AutoCloseable {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path folder;
  private final Executor loop;
  private final Log log;
  private final ExecutorService writer = Threads.onDemand("state", 1);
  private final Deque<Write> waiting = new ArrayDeque<>();
  private final Set<String> written = new HashSet<>();
  private boolean marked;

  /** Runs only while the writer is at a file. */
  private volatile Stopwatch busy = Stopwatch.createUnstarted();

  public StateFiles(Path folder, Executor loop, Log log) {
    this.folder = folder;
    this.loop = loop;
    this.log = log;
  }

  @Override
  public byte @Nullable [] read(String name) {
    Path file = folder.resolve(name);
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw BadSectors.failure("read", file, e);
    }
    ByteBuffer header = ByteBuffer.wrap(bytes);
    int length = bytes.length < HEADER_BYTES ? -1 : header.getInt(Integer.BYTES);
    if (length < 0
        || length > bytes.length - HEADER_BYTES
        || header.getInt(0) != checksum(bytes, length)) {
      throw new DiskException(file + " is damaged: its checksum is wrong", true, null);
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, HEADER_BYTES + length);
  }

  /**
   * A write that still waits last in line is overtaken, so a slow disk builds no queue of views.
   */
  @Override
  public void write(String name, byte[] content, Runnable onDurable) {
    writeLarge(name, () -> content, onDurable);
  }

  @Override
  public synchronized void writeLarge(String name, Supplier<byte[]> content, Runnable onDurable) {
    Write last = waiting.peekLast();
    if (last == null || !last.name.equals(name)) {
      last = new Write(name);
      waiting.add(last);
      writer.execute(this::writeNext);
    }
    last.content = content;
    last.callbacks.add(onDurable);
  }

  @Override
  public void reserve(String name, int bytes, Runnable onReserved) {
    writer.execute(
        () ->
            attempt(
                folder.resolve(name),
                file -> DurableFiles.reserve(file, HEADER_BYTES + bytes),
                List.of(onReserved)));
  }

  @Override
  public void stamp(int level, Runnable onDurable) {
    writer.execute(
        () ->
            attempt(
                folder.resolveSibling(DataFolder.FORMAT),
                file -> DataFolder.stamp(file, level),
                List.of(onDurable)));
  }

  @Override
  public boolean isCopy() {
    return new BirthMark(folder).showsACopy();
  }

  @Override
  public long busyMs() {
    return busy.elapsed().toMillis();
  }

  private synchronized Write takeNext() {
    return waiting.remove();
  }

  private void writeNext() {
    Write write = takeNext();
    byte[] content = write.content.get();
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + content.length);
    bytes.putInt(0).putInt(content.length).put(content);
    bytes.putInt(0, checksum(bytes.array(), content.length));
    boolean first = written.add(write.name);
    attempt(
        folder.resolve(write.name),
        file -> {
          markOnce();
          DurableFiles.replaceInPlace(file, bytes.flip(), ROOM_BYTES, first);
        },
        write.callbacks);
  }

  /** Before the first write, so that no state of this folder's own lies beside a copy's mark. */
  private void markOnce() throws IOException {
    if (!marked) {
      new BirthMark(folder).renew();
      marked = true;
    }
  }

  private interface Change {
    void applyTo(Path file) throws IOException;
  }

  private void attempt(Path file, Change change, List<Runnable> onDone) {
    busy = Stopwatch.createStarted();
    try {
      change.applyTo(file);
      onDone.forEach(loop::execute);
    } catch (IOException e) {
      log.sayRarely("state", "cannot write " + file + ": " + Failures.reason(e));
    } finally {
      busy = Stopwatch.createUnstarted();
    }
  }

  /** Covers the length too, so that a zeroed file never passes as an empty one. */
  private static int checksum(byte[] file, int length) {
    var crc = new CRC32C();
    crc.update(file, Integer.BYTES, Integer.BYTES + length);
    return (int) crc.getValue();
  }

  /** Waits for the writes at hand. */
  @Override
  public void close() {
    writer.close();
  }

  private static final class Write {
    final String name;
    final List<Runnable> callbacks = new ArrayList<>();
    Supplier<byte[]> content = () -> new byte[0];

    Write(String name) {
      this.name = name;
    }
  }
}
