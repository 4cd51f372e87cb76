package dev.allot.node.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.allot.codec.Codec;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A log for the writes that the database has no room for. Its blocks are taken beforehand and
 * overwritten in place, since any that were freed would go to whatever has filled the disk.
 *
 * <p>The header holds the length and the CRC-32C of the records. It is written once they are
 * synced.
 */
final class Reserve {
  static final String FILE = "RESERVE";

  private static final int BYTES = 32 << 20;

  /** A block, so that a write of the header is atomic and touches no record. */
  private static final int HEADER_BYTES = 4096;

  private static final int GROWTH_BYTES = 2 << 20;

  private final Path path;
  private final CRC32C checksum = new CRC32C();
  private int length;
  private boolean grown;

  Reserve(Path folder) {
    path = folder.resolve(FILE);
  }

  /** What it holds, in order. Call it first. */
  List<Mutation> read() {
    try {
      if (!Files.exists(path) || Files.size(path) < 2 * Integer.BYTES) {
        return List.of();
      }
      try (var file = FileChannel.open(path, READ)) {
        var in = Channels.newInputStream(file);
        ByteBuffer header = ByteBuffer.wrap(in.readNBytes(HEADER_BYTES));
        length = header.getInt();
        byte[] records = in.readNBytes(Math.clamp(length, 0, BYTES));
        checksum.update(records);
        if (records.length != length || (int) checksum.getValue() != header.getInt()) {
          throw new DiskException(path + " is damaged: its checksum is wrong", true, null);
        }
        return decode(ByteBuffer.wrap(records));
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static List<Mutation> decode(ByteBuffer records) {
    List<Mutation> mutations = new ArrayList<>();
    while (records.hasRemaining()) {
      byte[] record = new byte[records.getInt()];
      records.get(record);
      mutations.addAll(Arrays.asList(Codec.PLAIN.decode(record, Mutation[].class)));
    }
    return mutations;
  }

  /** Atomic, and durable when it returns. */
  void append(List<Mutation> mutations) {
    byte[] record = Codec.PLAIN.encode(mutations.toArray(Mutation[]::new));
    var framed =
        ByteBuffer.allocate(Integer.BYTES + record.length).putInt(record.length).put(record);
    if (HEADER_BYTES + length + framed.capacity() > BYTES) {
      throw new DiskException("the disk is full, and " + path + " is used up", false, null);
    }
    try (FileChannel file = open()) {
      DurableFiles.write(file, framed.flip(), HEADER_BYTES + length);
      file.force(false);
      length += framed.capacity();
      checksum.update(framed.array());
      writeHeader(file);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Call it once the database has synced all that it holds, and before that takes any more. */
  void clear() {
    if (length > 0) {
      length = 0;
      checksum.reset();
      try (FileChannel file = open()) {
        writeHeader(file);
      } catch (IOException e) {
        throw failure(e);
      }
    }
  }

  /** Takes some more of its blocks: few enough not to hold up a sync for long. */
  void grow() {
    if (grown) {
      return;
    }
    try (FileChannel file = open()) {
      long size = file.size();
      grown = size >= BYTES;
      if (!grown) {
        DurableFiles.write(
            file, ByteBuffer.allocate((int) Math.min(GROWTH_BYTES, BYTES - size)), size);
        file.force(false);
      }
    } catch (IOException _) {
      // The disk has just filled. What was taken so far is the reserve, until there is room again.
    }
  }

  private void writeHeader(FileChannel file) throws IOException {
    var header =
        ByteBuffer.allocate(2 * Integer.BYTES).putInt(length).putInt((int) checksum.getValue());
    DurableFiles.write(file, header.flip(), 0);
    file.force(false);
  }

  private FileChannel open() throws IOException {
    if (!Files.exists(path)) {
      Files.createFile(path);
      DurableFiles.syncParent(path);
    }
    return FileChannel.open(path, WRITE);
  }

  private DiskException failure(IOException cause) {
    return new DiskException("cannot use " + path + ": " + Failures.reason(cause), false, cause);
  }
}
