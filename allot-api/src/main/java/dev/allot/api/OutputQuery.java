package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * Which piece of a task's output is wanted.
 *
 * @param attempt null for the latest
 * @param waitMs how long the reply may be held while a running task has printed nothing new
 * @param reader the caller has every byte before {@code offset} and wants every one after it, so
 *     the task waits for it where its peer would otherwise drop some
 * @param ahead how many of the bytes before {@code offset} a reader still lacks after all, as it
 *     has several queries on their way
 */
public record OutputQuery(
    @Nullable Integer attempt,
    Output.Stream stream,
    long offset,
    long waitMs,
    boolean reader,
    int ahead) {

  /** A long piece ends at a multiple of this, so a reader can tell where the next ones begin. */
  public static final int PIECE_BYTES = 1 << 20;

  public OutputQuery(
      @Nullable Integer attempt, Output.Stream stream, long offset, long waitMs, boolean reader) {
    this(attempt, stream, offset, waitMs, reader, 0);
  }

  public OutputQuery ofAttempt(int number, long newWaitMs) {
    return new OutputQuery(number, stream, offset, newWaitMs, reader, ahead);
  }

  public OutputQuery waiting(long newWaitMs) {
    return new OutputQuery(attempt, stream, offset, newWaitMs, reader, ahead);
  }

  public OutputQuery asOnlooker() {
    return new OutputQuery(attempt, stream, offset, waitMs, false);
  }

  /** What there is by now. */
  public static OutputQuery of(@Nullable Integer attempt, Output.Stream stream, long offset) {
    return new OutputQuery(attempt, stream, offset, 0, false);
  }
}
