package dev.allot.node.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.allot.codec.Codec;
import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.env.Room;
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
 * <p>The records lie in a ring, so that a shorter copy can be written beside them. The header holds
 * their length, their CRC-32C and their start. It is written once they are synced.
 */
final class Reserve {
  static final String FILE = "RESERVE";

  private static final int BYTES = 32 << 20;

  /** A block, so that a write of the header is atomic and touches no record. */
  private static final int HEADER_BYTES = 4096;

  private static final int RING_BYTES = BYTES - HEADER_BYTES;
  private static final int GROWTH_BYTES = 2 << 20;

  /** Under half of the ring, so that records of this length can always be compacted. */
  private static final int MOST_BYTES_FOR_TOP_UPS = 14 << 20;

  private static final int COMPACT_FROM_BYTES = 8 << 20;
  private static final int LEAST_BYTES_GAINED = 1 << 20;

  private final Path path;
  private final CRC32C checksum = new CRC32C();
  private int start;
  private int length;
  private int lengthWhenTried;
  private int filledBytes;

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
        ByteBuffer header =
            ByteBuffer.wrap(Arrays.copyOf(read(file, 0, HEADER_BYTES), HEADER_BYTES));
        length = header.getInt();
        int expected = header.getInt();
        start = Math.clamp(header.getInt(), 0, RING_BYTES);
        int wanted = Math.clamp(length, 0, RING_BYTES);
        int toEnd = Math.min(wanted, RING_BYTES - start);
        byte[] records =
            Bytes.concat(
                read(file, HEADER_BYTES + start, toEnd), read(file, HEADER_BYTES, wanted - toEnd));
        checksum.update(records);
        if (records.length != length || (int) checksum.getValue() != expected) {
          throw new DiskException(path + " is damaged: its checksum is wrong", true, null);
        }
        return decode(ByteBuffer.wrap(records));
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static byte[] read(FileChannel file, int position, int bytes) throws IOException {
    return Channels.newInputStream(file.position(position)).readNBytes(bytes);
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

  boolean isEmpty() {
    return length == 0;
  }

  Room room() {
    return length <= MOST_BYTES_FOR_TOP_UPS ? Room.RESERVE : Room.LAST_OF_RESERVE;
  }

  /** Atomic, and durable when it returns. */
  void append(List<Mutation> mutations) {
    byte[] record = frame(mutations);
    if (length + record.length > RING_BYTES) {
      throw new DiskException("the disk is full, and " + path + " is used up", false, null);
    }
    writeAfterTheRest(record, false);
  }

  /** Whether {@link #replace} may gain enough, now that these writes were appended. */
  boolean worthCompacting(List<Mutation> appended) {
    return length >= COMPACT_FROM_BYTES
        && (length >= lengthWhenTried + LEAST_BYTES_GAINED
            || appended.stream().anyMatch(mutation -> mutation.until() != null));
  }

  /** Puts writes of the same effect in place of all, atomically, if that fits and gains room. */
  boolean replace(List<Mutation> mutations) {
    byte[] record = frame(mutations);
    boolean gains = record.length <= Math.min(length - LEAST_BYTES_GAINED, RING_BYTES - length);
    if (gains) {
      writeAfterTheRest(record, true);
    }
    lengthWhenTried = length;
    return gains;
  }

  private static byte[] frame(List<Mutation> mutations) {
    byte[] record = Codec.PLAIN.encode(mutations.toArray(Mutation[]::new));
    return Bytes.concat(Ints.toByteArray(record.length), record);
  }

  private void writeAfterTheRest(byte[] record, boolean alone) {
    int at = (start + length) % RING_BYTES;
    int toEnd = Math.min(record.length, RING_BYTES - at);
    try (FileChannel file = open()) {
      DurableFiles.write(file, ByteBuffer.wrap(record, 0, toEnd), HEADER_BYTES + at);
      DurableFiles.write(file, ByteBuffer.wrap(record, toEnd, record.length - toEnd), HEADER_BYTES);
      file.force(false);
      if (alone) {
        restartAt(at);
      }
      length += record.length;
      checksum.update(record);
      writeHeader(file);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private void restartAt(int position) {
    start = position;
    length = 0;
    lengthWhenTried = 0;
    checksum.reset();
  }

  /** Call it once the database has synced all that it holds, and before that takes any more. */
  void clear() {
    restartAt(0);
    try (FileChannel file = open()) {
      writeHeader(file);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /**
   * Takes some more of its blocks: few enough not to hold up a sync for long. Each opening writes
   * them all again, as a backup may have come to share them, or a restore have left holes.
   */
  void grow() {
    if (filledBytes == BYTES || !isEmpty()) {
      return;
    }
    try (FileChannel file = open()) {
      DurableFiles.write(file, ByteBuffer.allocate(GROWTH_BYTES), filledBytes);
      file.force(false);
      filledBytes += GROWTH_BYTES;
    } catch (IOException _) {
      // The disk has just filled. What was taken so far is the reserve, until there is room again.
    }
  }

  private void writeHeader(FileChannel file) throws IOException {
    var header =
        ByteBuffer.allocate(3 * Integer.BYTES)
            .putInt(length)
            .putInt((int) checksum.getValue())
            .putInt(start);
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
    return BadSectors.failure("use", path, cause);
  }
}
