package dev.allot.files;

import dev.allot.api.FileSet;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.ToIntFunction;

/**
 * Bounds the bytes that one transfer works on at once, and so the memory and the cores that it
 * takes. A peer's threads come before all tasks, so it allows each task's files only its slots.
 */
public final class Throttle {
  private static final int MOST_CORES = 12;

  /** Half of a moving piece's time is spent waiting, so two make a core's work. */
  private static final int BYTES_PER_CORE = 2 * FileSet.PIECE_BYTES;

  private static final int SMALL_BYTES = 64 << 10;

  /** For the whole process. Small pieces pass it by, so that they never wait for a stuck call. */
  private static final Semaphore MEMORY = new Semaphore(24 * FileSet.PIECE_BYTES, true);

  private final Semaphore own;

  public Throttle(int cores) {
    own = new Semaphore(Math.clamp(cores, 1, MOST_CORES) * BYTES_PER_CORE, true);
  }

  /** For a client, which has its machine to itself. */
  static Throttle open() {
    return new Throttle(MOST_CORES);
  }

  <T> void move(List<T> pieces, ToIntFunction<T> bytes, Parallel.Step<T> step) throws IOException {
    forEach(pieces, bytes, 1, step);
  }

  <T> void hash(List<T> pieces, ToIntFunction<T> bytes, Parallel.Step<T> step) throws IOException {
    forEach(pieces, bytes, 2, step);
  }

  private <T> void forEach(List<T> pieces, ToIntFunction<T> size, int weight, Parallel.Step<T> step)
      throws IOException {
    Parallel.forEach(
        pieces,
        piece -> {
          int bytes = size.applyAsInt(piece);
          Parallel.Step<T> inMemory = bytes <= SMALL_BYTES ? step : holding(MEMORY, bytes, step);
          holding(own, weight * bytes, inMemory).take(piece);
        });
  }

  private static <T> Parallel.Step<T> holding(Semaphore permits, int count, Parallel.Step<T> step) {
    return piece -> {
      permits.acquireUninterruptibly(count);
      try {
        step.take(piece);
      } finally {
        permits.release(count);
      }
    };
  }
}
