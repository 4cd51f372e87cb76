package dev.allot.exec.image;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds where each entry of a tar lies. Libraries keep extended headers and sparse maps of any size
 * in memory, and this runs in the peer, on what a lane has made.
 */
final class LayerIndex {
  private static final int BLOCK = 512;

  /** Go's own limit, so umoci refuses what is longer. */
  private static final int MOST_HEADER_BYTES = 1 << 20;

  /** Its bytes include its extended headers. Each character of its name stands for a byte. */
  record Entry(String name, char type, long from, long to) {}

  private final InputStream tar;
  private long read;
  private long next;

  LayerIndex(InputStream tar) {
    this.tar = tar;
  }

  /** Null at the end, and at damage, which is left for umoci to name. */
  @Nullable Entry next() throws IOException {
    long from = next;
    Map<String, String> extended = new HashMap<>();
    while (!Thread.currentThread().isInterrupted()) {
      // A gzip stream's own skip goes by 512 bytes, which is far slower.
      ByteStreams.exhaust(ByteStreams.limit(tar, next - read));
      read = next;
      String header = read(BLOCK);
      Long size = header.length() < BLOCK ? null : sizeIn(header);
      if (size == null) {
        return null;
      }
      char type = header.charAt(156);
      boolean extendsNext = "xLK".indexOf(type) >= 0;
      if (!extendsNext && extended.containsKey("size")) {
        size = Longs.tryParse(extended.get("size"));
      }
      if (size == null || size < 0 || size > (extendsNext ? MOST_HEADER_BYTES : 1L << 50)) {
        return null;
      }
      boolean hasData = type < '1' || type > '6';
      next = read + (hasData ? Math.ceilDiv(size, BLOCK) * BLOCK : 0);
      if (!extendsNext) {
        return new Entry(extended.getOrDefault("path", nameIn(header)), type, from, next);
      }
      if (next - from > 4 * MOST_HEADER_BYTES) {
        return null;
      }
      if (type == 'L') {
        extended.put("path", untilNul(read(size.intValue())));
      } else if (type == 'x') {
        putRecords(read(size.intValue()), extended);
      }
    }
    return null;
  }

  private String read(int count) throws IOException {
    byte[] bytes = tar.readNBytes(count);
    read += bytes.length;
    return new String(bytes, ISO_8859_1);
  }

  private static @Nullable Long sizeIn(String header) {
    if (header.charAt(124) == 0x80) {
      return ByteBuffer.wrap(header.getBytes(ISO_8859_1)).getLong(128);
    }
    boolean isEnd = header.chars().allMatch(each -> each == 0);
    return isEnd ? null : Longs.tryParse("0" + header.substring(124, 136).trim(), 8);
  }

  private static String nameIn(String header) {
    String prefix = header.startsWith("ustar\0", 257) ? untilNul(header.substring(345, 500)) : "";
    return prefix + "/" + untilNul(header.substring(0, 100));
  }

  /** Each is its own length, a space, KEY=VALUE and a line end. */
  private static void putRecords(String records, Map<String, String> into) {
    for (int at = 0; at < records.length(); ) {
      int space = records.indexOf(' ', at);
      Integer length = space < 0 ? null : Ints.tryParse(records.substring(at, space));
      if (length == null || length < space - at + 2 || length > records.length() - at) {
        return;
      }
      at += length;
      String[] parts = records.substring(space + 1, at - 1).split("=", 2);
      if (parts.length == 2 && !parts[1].isEmpty()) {
        into.put(parts[0], parts[1]);
      }
    }
  }

  private static String untilNul(String field) {
    return field.split("\0", 2)[0];
  }
}
