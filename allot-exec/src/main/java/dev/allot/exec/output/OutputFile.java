package dev.allot.exec.output;

import static dev.allot.api.OutputQuery.PIECE_BYTES;

import dev.allot.api.Since;
import dev.allot.env.Runner;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One stream on disk: a header, the stream's start, and a ring of its latest bytes. The header has
 * a checksum, the file's state and the count of bytes printed.
 *
 * <p>The file is never synced, so after a power cut only its checksum tells that it is sound. Until
 * it is ended, that covers the blocks that can be read, and leaves out the ring's oldest block,
 * which is overwritten before the header says so. Only the writer can still read that block.
 *
 * <p>What was printed while the disk failed is a <em>gap</em>, whose bounds follow the ring.
 */
public final class OutputFile implements Closeable {
  public static final int HEAD_BYTES = 1 << 20;
  public static final int RING_BYTES = 7 << 20;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;
  private static final int BLOCK_BYTES = 64 << 10;

  /** As data format 1 has it. */
  private static final int ENDED_WITHOUT_CHECKSUM = 1;

  /** As data formats up to 3 have it. */
  private static final int OPEN_WITHOUT_CHECKSUM = 2;

  private static final int ENDED = 3;
  private static final int OPEN = 4;

  /** Added to the state. */
  private static final int WITH_GAP = 8;

  private static final long GAP_AT = HEADER_BYTES + HEAD_BYTES + RING_BYTES;

  private final RandomAccessFile file;
  private final boolean writing;
  private final int[] blockChecksums = new int[(HEAD_BYTES + RING_BYTES) / BLOCK_BYTES];
  private final CRC32C lastBlock = new CRC32C();
  private int checksum;
  private int state = OPEN;
  private long totalBytes;
  private long gapFrom;

  /** 0 if it has none. */
  private long gapTo;

  private OutputFile(RandomAccessFile file, boolean writing) {
    this.file = file;
    this.writing = writing;
  }

  static OutputFile create(Path path) throws IOException {
    Files.deleteIfExists(path);
    return forWriting(path);
  }

  private static OutputFile forWriting(Path path) throws IOException {
    return new OutputFile(new RandomAccessFile(path.toFile(), "rw"), true);
  }

  static OutputFile open(Path path) throws IOException {
    return readHeader(new OutputFile(new RandomAccessFile(path.toFile(), "r"), false));
  }

  /**
   * For going on with one that an earlier process left, open or ended, since the machine's start.
   */
  static OutputFile reopen(Path path) throws IOException {
    OutputFile opened = readHeader(forWriting(path));
    opened.state = OPEN;
    try {
      opened.sumBlocks(opened.blockChecksums, opened.lastBlock);
      opened.checksum = Arrays.hashCode(opened.blockChecksums);
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  long totalBytes() {
    return totalBytes;
  }

  private static OutputFile readHeader(OutputFile opened) throws IOException {
    try {
      opened.checksum = opened.file.readInt();
      opened.state = opened.file.readInt();
      opened.totalBytes = Math.max(0, opened.file.readLong());
      if ((opened.state & WITH_GAP) != 0) {
        opened.state -= WITH_GAP;
        opened.file.seek(GAP_AT);
        opened.gapFrom = opened.file.readLong();
        opened.gapTo = opened.file.readLong();
        // A crash may have come between a longer gap and its header.
        opened.totalBytes = Math.max(opened.totalBytes, opened.gapTo);
        opened.checksum -= opened.checksumOfGap();
      }
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  /** Takes all of the buffer. */
  void append(ByteBuffer output) throws IOException {
    FileChannel channel = file.getChannel();
    while (output.hasRemaining()) {
      int count = (int) Math.min(output.remaining(), BLOCK_BYTES - totalBytes % BLOCK_BYTES);
      ByteBuffer piece = output.slice().limit(count);
      int written = channel.write(piece, position(totalBytes));
      output.position(output.position() + written);
      lastBlock.update(piece.flip());
      blockChecksums[blockAt(totalBytes)] = (int) lastBlock.getValue();
      totalBytes += written;
      if (totalBytes % BLOCK_BYTES == 0) {
        lastBlock.reset();
        blockChecksums[blockAt(totalBytes)] = 0;
      }
      checksum = Arrays.hashCode(blockChecksums);
      writeHeader();
    }
  }

  /** Gives up the bytes before that offset, and those since any earlier gap. */
  @Since(8)
  void skipTo(long offset) throws IOException {
    long from = hasGap() ? gapFrom : totalBytes;
    file.seek(GAP_AT);
    file.write(ByteBuffer.allocate(2 * Long.BYTES).putLong(from).putLong(offset).array());
    gapFrom = from;
    gapTo = offset;
    totalBytes = offset;
    lastBlock.reset();
    sumBlocks(blockChecksums, lastBlock);
    checksum = Arrays.hashCode(blockChecksums);
  }

  boolean hasGap() {
    return gapTo != 0;
  }

  private int checksumOfGap() {
    return Long.hashCode(gapFrom) + 31 * Long.hashCode(gapTo);
  }

  /** Records that nothing follows. */
  void end() throws IOException {
    checksum = checksumOfContents();
    state = ENDED;
    writeHeader();
  }

  /** Reads the whole file. */
  boolean isSound() throws IOException {
    return switch (state) {
      case ENDED -> checksum == checksumOfContents();
      case OPEN -> checksum == checksumOfBlocks();
      default -> state == OPEN_WITHOUT_CHECKSUM || state == ENDED_WITHOUT_CHECKSUM;
    };
  }

  /**
   * Returns null at the last byte of a file that was never ended, as more may have been printed.
   */
  Runner.@Nullable Output read(long offset) throws IOException {
    long start = Math.clamp(offset, 0, totalBytes);
    boolean open = state == OPEN || state == OPEN_WITHOUT_CHECKSUM;
    if (start == totalBytes && open) {
      return null;
    }
    long ringFrom = totalBytes - RING_BYTES + (open && !writing ? BLOCK_BYTES : 0);
    start = start >= HEAD_BYTES ? Math.max(start, ringFrom) : start;
    if (start >= gapFrom && start < gapTo) {
      return read(gapTo);
    }
    long end = start < gapFrom ? gapFrom : totalBytes;
    // The head and the ring are whole pieces, so no piece wraps.
    byte[] bytes = new byte[(int) Math.min(end - start, PIECE_BYTES - start % PIECE_BYTES)];

    file.seek(position(start));
    file.readFully(bytes);
    return new Runner.Output(start, bytes, !open && start + bytes.length == totalBytes);
  }

  long size() {
    return HEADER_BYTES + Math.min(totalBytes, HEAD_BYTES + RING_BYTES);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  void writeHeader() throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(checksum + checksumOfGap()).putInt(state + (hasGap() ? WITH_GAP : 0));
    file.getChannel().write(header.putLong(totalBytes).flip(), 0);
  }

  private int checksumOfContents() throws IOException {
    var crc = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(size(), BLOCK_BYTES)];
    file.seek(HEADER_BYTES);
    for (long left = size() - HEADER_BYTES; left > 0; left -= buffer.length) {
      int count = (int) Math.min(left, buffer.length);
      file.readFully(buffer, 0, count);
      crc.update(buffer, 0, count);
    }
    return (int) crc.getValue();
  }

  private int checksumOfBlocks() throws IOException {
    int[] found = new int[blockChecksums.length];
    sumBlocks(found, new CRC32C());
    return Arrays.hashCode(found);
  }

  private void sumBlocks(int[] found, CRC32C ofLast) throws IOException {
    byte[] block = new byte[BLOCK_BYTES];
    for (int index = 0; index < found.length; index++) {
      long at = HEADER_BYTES + (long) index * BLOCK_BYTES;
      long bytes = index == blockAt(totalBytes) ? totalBytes % BLOCK_BYTES : size() - at;
      int count = Math.clamp(bytes, 0, BLOCK_BYTES);
      file.seek(at);
      file.readFully(block, 0, count);
      var crc = index == blockAt(totalBytes) ? ofLast : new CRC32C();
      crc.update(block, 0, count);
      found[index] = (int) crc.getValue();
    }
  }

  private static int blockAt(long offset) {
    return (int) ((position(offset) - HEADER_BYTES) / BLOCK_BYTES);
  }

  private static long position(long offset) {
    return HEADER_BYTES
        + (offset < HEAD_BYTES ? offset : HEAD_BYTES + (offset - HEAD_BYTES) % RING_BYTES);
  }
}
