package dev.allot.exec.output;

import dev.allot.api.Tail;
import dev.allot.env.Runner;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** The ended streams that only this peer has, and that a client may be about to read. */
final class AwaitedOutput {
  /** A client that hears of a result asks for its output well within this time. */
  static final Duration BRIEF = Duration.ofSeconds(10);

  /** However slowly a stream is read, it is awaited for no longer. */
  static final Duration LONGEST = Duration.ofMinutes(10);

  private record Wait(long bytes, long untilMs, long lastMs) {
    /** A reader that lacks only the tail may get it from the result, and never ask again. */
    Wait readTo(long offset, long nowMs) {
      Duration next = bytes - offset > Tail.MAX_BYTES ? OutputLog.READER_LEASE : BRIEF;
      return new Wait(bytes, Math.min(nowMs + next.toMillis(), lastMs), lastMs);
    }
  }

  private final InstantSource clock;
  private final Map<String, Wait> byFile = new HashMap<>();

  AwaitedOutput(InstantSource clock) {
    this.clock = clock;
  }

  /** {@code readerAt} says how far its reader has come, if it has one. */
  synchronized void ends(String file, long bytes, OptionalLong readerAt) {
    long nowMs = clock.millis();
    Wait first = new Wait(bytes, nowMs, nowMs + LONGEST.toMillis());
    byFile.put(file, first.readTo(readerAt.orElse(bytes), nowMs));
  }

  /** {@code lacking} counts the bytes before the piece that its caller has yet to get. */
  synchronized void read(String file, Runner.Output piece, int lacking) {
    long offset = piece.offset() + (lacking > 0 ? -lacking : piece.bytes().length);
    byFile.computeIfPresent(
        file,
        (_, wait) -> piece.ended() && lacking == 0 ? null : wait.readTo(offset, clock.millis()));
  }

  synchronized void expire() {
    long nowMs = clock.millis();
    byFile.values().removeIf(wait -> wait.untilMs <= nowMs);
  }

  synchronized boolean any() {
    return !byFile.isEmpty();
  }
}
