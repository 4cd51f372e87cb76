package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * A piece of what one attempt printed on one stream.
 *
 * @param offset where the piece starts; later than was asked for if output was cut
 * @param bytes base64 in JSON, as output need not be text
 * @param ended the attempt is over, and nothing follows this piece
 * @param file the file on the peer that took this stream, if the task named one
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Output(int attempt, long offset, byte[] bytes, boolean ended, @Nullable String file) {
  public Output(int attempt, long offset, byte[] bytes, boolean ended) {
    this(attempt, offset, bytes, ended, null);
  }

  /** A command's two streams, which are kept apart. */
  public enum Stream {
    STDOUT,
    STDERR
  }

  /** The offset of the next piece. */
  public long end() {
    return offset + bytes.length;
  }
}
