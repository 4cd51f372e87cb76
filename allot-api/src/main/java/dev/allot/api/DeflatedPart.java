package dev.allot.api;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Raw DEFLATE blocks that end on a byte, and of which none is final. Such parts can be made apart,
 * and joined into one stream.
 */
public final class DeflatedPart {
  private static final int SAMPLE_BYTES = 32 << 10;
  private static final int BUFFER_BYTES = 64 << 10;

  private DeflatedPart() {}

  public static byte[] of(byte[] bytes) {
    // At worst a byte takes nine bits.
    var out = ByteBuffer.allocate(bytes.length + bytes.length / 7 + 128);
    int sample = Math.min(bytes.length, SAMPLE_BYTES);
    deflate(ByteBuffer.wrap(bytes, 0, sample), Deflater.BEST_SPEED, out);
    if (sample < bytes.length) {
      // Searching bytes that do not shrink goes at 30 MB a second.
      int level = out.position() > 0.9 * sample ? Deflater.NO_COMPRESSION : Deflater.BEST_SPEED;
      deflate(ByteBuffer.wrap(bytes, sample, bytes.length - sample), level, out);
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  private static void deflate(ByteBuffer in, int level, ByteBuffer out) {
    try (var deflater = new Deflater(level, true)) {
      deflater.setInput(in);
      deflater.deflate(out, Deflater.SYNC_FLUSH);
    }
    if (in.hasRemaining() || !out.hasRemaining()) {
      throw new IllegalStateException("deflated bytes have outgrown their bound");
    }
  }

  /** It is empty if the part is damaged. */
  public static byte[] inflate(byte[] part) {
    var out = new ByteArrayOutputStream(Math.max(part.length, 5 * BUFFER_BYTES));
    var buffer = new byte[BUFFER_BYTES];
    try (var inflater = new Inflater(true)) {
      for (byte[] input : new byte[][] {part, end()}) {
        if (inflater.finished()) {
          return new byte[0];
        }
        inflater.setInput(input);
        for (int made; (made = inflater.inflate(buffer)) > 0; ) {
          out.write(buffer, 0, made);
        }
      }
      return inflater.finished() && inflater.getRemaining() == 0 ? out.toByteArray() : new byte[0];
    } catch (DataFormatException _) {
      return new byte[0];
    }
  }

  /** The final block, which is empty. */
  public static byte[] end() {
    return new byte[] {3, 0};
  }
}
