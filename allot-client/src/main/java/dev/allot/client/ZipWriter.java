package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.DeflatedPart;
import dev.allot.api.Since;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;

/**
 * Writes a ZIP64 archive of entries that were deflated beforehand, by any thread or by a peer. The
 * JDK's writer deflates them itself, one at a time.
 */
@Since(8)
@SuppressWarnings("ByteBufferBackingArray") // Each is from buffer(), and is filled whole.
final class ZipWriter implements Closeable {
  private static final short VERSION = 45;

  /** The first of January 1980. */
  private static final int DOS_TIME = 0x21 << 16;

  private final OutputStream out;
  private final Path scratch;
  private final FileChannel directory;
  private long position;
  private long entries;

  /** An entry that grows in a file of its own. */
  final class Draft extends OutputStream {
    private final FileChannel file = SyncedFiles.unnamedIn(scratch);
    private final CRC32 crc = new CRC32();
    private long size;

    private Draft() throws IOException {}

    void append(byte[] bytes, byte[] deflated) throws IOException {
      Channels.newOutputStream(file).write(deflated);
      crc.update(bytes);
      size += bytes.length;
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      byte[] some = Arrays.copyOfRange(bytes, from, from + length);
      append(some, DeflatedPart.of(some));
    }

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one});
    }

    void addAs(String name) throws IOException {
      add(name, crc, size, file.size(), Channels.newInputStream(file.position(0)));
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  ZipWriter(OutputStream out, Path scratch) throws IOException {
    this.out = new BufferedOutputStream(out, 1 << 16);
    this.scratch = scratch;
    directory = SyncedFiles.unnamedIn(scratch);
  }

  Draft draft() throws IOException {
    return new Draft();
  }

  void add(String name, byte[] bytes) throws IOException {
    var crc = new CRC32();
    crc.update(bytes);
    byte[] deflated = DeflatedPart.of(bytes);
    add(name, crc, bytes.length, deflated.length, new ByteArrayInputStream(deflated));
  }

  private synchronized void add(
      String name, CRC32 crc, long size, long partsSize, InputStream parts) throws IOException {
    byte[] text = name.getBytes(UTF_8);
    long stored = partsSize + DeflatedPart.end().length;
    // Both headers have these. A size or a place of -1 stands for that in the extra field.
    ByteBuffer common = buffer(24).putShort(VERSION).putShort((short) 0);
    common.putShort((short) ZipEntry.DEFLATED).putInt(DOS_TIME).putInt((int) crc.getValue());
    common.putLong(-1).putShort((short) text.length);

    ByteBuffer listed = buffer(74 + text.length).putInt(0x02014b50).putShort(VERSION);
    listed.put(common.array()).putShort((short) 28).put(new byte[10]).putInt(-1).put(text);
    listed.putShort((short) 1).putShort((short) 24).putLong(size).putLong(stored).putLong(position);
    Channels.newOutputStream(directory).write(listed.array());

    ByteBuffer local = buffer(50 + text.length).putInt(0x04034b50).put(common.array());
    local.putShort((short) 20).put(text);
    out.write(local.putShort((short) 1).putShort((short) 16).putLong(size).putLong(stored).array());
    parts.transferTo(out);
    out.write(DeflatedPart.end());
    position += local.capacity() + stored;
    entries++;
  }

  /** It leaves the stream open. */
  synchronized void finish() throws IOException {
    long size = Channels.newInputStream(directory.position(0)).transferTo(out);
    ByteBuffer end = buffer(98).putInt(0x06064b50).putLong(44).putShort(VERSION).putShort(VERSION);
    end.putLong(0).putLong(entries).putLong(entries).putLong(size).putLong(position);
    end.putInt(0x07064b50).putInt(0).putLong(position + size).putInt(1);
    out.write(end.putInt(0x06054b50).putInt(0).putInt(-1).putLong(-1).array());
    out.flush();
  }

  private static ByteBuffer buffer(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public void close() throws IOException {
    directory.close();
  }
}
