package dev.allot.node.disk;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The writes since the database was last synced. They overwrite blocks that were filled beforehand,
 * so a write waits for no journal of the file system, as an append to RocksDB's own log does.
 *
 * <p>A record holds a checksum, a length, the database's sequence number before it, and {@link
 * EncodedWrites}. It has whole blocks to itself, so a torn write harms no other. A lap begins at
 * the start of the file, and ends where a checksum fails or a number does not follow. Numbers only
 * rise in one file, so a record of an earlier lap never follows.
 */
final class RedoLog {
  static final String FILE = "REDO";

  private static final int BYTES = 8 << 20;
  private static final int GROWTH_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 4096;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  private final Path path;
  private @Nullable FileChannel file;
  private int filledBytes;
  private int position;

  /** The writes that take a database from one sequence number to another. */
  record Lap(long from, long to, List<Mutation> writes) {
    /**
     * If so, all of it is repeated, as a power cut may leave holes in the database's unsynced log.
     * A database that is past the lap was synced before it went on.
     */
    boolean continues(long sequence) {
      return from <= sequence && sequence <= to;
    }
  }

  RedoLog(Path folder) {
    path = folder.resolve(FILE);
  }

  /** The lap that an earlier opening left, or the present one. */
  Lap read() {
    ByteBuffer in;
    try {
      in = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
    } catch (IOException e) {
      throw failure(e);
    }
    int end = file == null ? in.limit() : Math.min(position, in.limit());
    List<Mutation> writes = new ArrayList<>();
    long from = 0;
    long to = 0;
    for (int at = 0; at < end && isRecord(in, at); ) {
      long sequence = in.getLong(at + 2 * Integer.BYTES);
      if (at == 0) {
        from = sequence;
      } else if (sequence != to) {
        break;
      }
      byte[] encoded = new byte[in.getInt(at + Integer.BYTES)];
      in.get(at + HEADER_BYTES, encoded);
      writes.addAll(EncodedWrites.decode(encoded));
      to = sequence + EncodedWrites.count(encoded);
      at += recordBytes(encoded);
    }
    return new Lap(from, to, writes);
  }

  private static boolean isRecord(ByteBuffer in, int at) {
    int most = in.limit() - at - HEADER_BYTES;
    int length = most < 0 ? 0 : in.getInt(at + Integer.BYTES);
    return length > 0 && length <= most && in.getInt(at) == checksum(in, at, length);
  }

  private static int checksum(ByteBuffer records, int at, int length) {
    var checksum = new CRC32C();
    checksum.update(records.slice(at + Integer.BYTES, HEADER_BYTES - Integer.BYTES + length));
    return (int) checksum.getValue();
  }

  private static int recordBytes(byte[] encoded) {
    return Math.ceilDiv(HEADER_BYTES + encoded.length, BLOCK_BYTES) * BLOCK_BYTES;
  }

  boolean isEmpty() {
    return position == 0;
  }

  boolean fits(byte[] encoded) {
    return recordBytes(encoded) <= filledBytes - position;
  }

  /** Atomic, and durable when it returns. The writes must fit. */
  void append(long sequence, byte[] encoded) {
    ByteBuffer record = ByteBuffer.allocate(recordBytes(encoded));
    record.putInt(0).putInt(encoded.length).putLong(sequence).put(encoded);
    record.putInt(0, checksum(record, 0, encoded.length));
    try {
      DurableFiles.write(open(), record.clear(), position);
    } catch (IOException e) {
      throw failure(e);
    }
    position += record.capacity();
  }

  /** Begins a new lap. The database must have synced the last. */
  void rewind() {
    position = 0;
  }

  /** Fills some more of its blocks: few enough not to hold up a sync for long. */
  void grow() {
    try {
      if (filledBytes < BYTES) {
        DurableFiles.write(open(), ByteBuffer.allocate(GROWTH_BYTES), filledBytes);
        filledBytes += GROWTH_BYTES;
      }
    } catch (IOException _) {
      // The disk has just filled. Laps are shorter until there is room again.
    }
  }

  private FileChannel open() throws IOException {
    if (file == null) {
      // Never an old file: its numbers may be of another history, and a damaged store may link it.
      Files.deleteIfExists(path);
      Files.createFile(path);
      DurableFiles.syncParent(path);
      file = FileChannel.open(path, WRITE, DSYNC);
    }
    return file;
  }

  /** Deletes the file, which {@link #grow} makes again. */
  void discard() {
    close();
    try {
      if (Files.deleteIfExists(path)) {
        DurableFiles.syncParent(path);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException _) {
      // Every write was synced.
    }
    file = null;
    filledBytes = 0;
    position = 0;
  }

  private DiskException failure(IOException cause) {
    return BadSectors.failure("use", path, cause);
  }
}
