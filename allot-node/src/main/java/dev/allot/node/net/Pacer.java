package dev.allot.node.net;

/**
 * Lengthens the loop's turns while it drowns in small packets. Each turn writes once to every link
 * that has news, so in a large busy pool the packets cost more than the tasks in them. Longer turns
 * put the same messages in fewer packets.
 *
 * <p>They also delay every message, so a peer that carries little, or whose packets are cheap, is
 * never paced. And only {@linkplain Link#busy busy} links count, as longer turns cannot join writes
 * that each go to another of a thousand workers.
 */
final class Pacer {
  private static final long PERIOD_MICROS = 250_000;
  private static final long STEP_MICROS = 2_000;
  private static final long MAX_TURN_MICROS = 25_000;

  /** With few links there are few packets to save. */
  private static final long MAX_TURN_MICROS_A_LINK = 700;

  private static final double MAX_PART_SPENT_WRITING = 1.0 / 8;
  private static final double MIN_BYTES_A_SECOND = 1_000_000;

  private long periodStartMicros;
  private long writingMicros;
  private long sentBytes;
  private long turnMicros;

  /** Takes in one write to a busy link. */
  void wrote(long micros, long bytes) {
    writingMicros += micros;
    sentBytes += bytes;
  }

  /** How long a turn should last at least. */
  long shortestTurnMicros(long nowMicros, int busyLinks) {
    long periodMicros = nowMicros - periodStartMicros;
    if (periodMicros >= PERIOD_MICROS) {
      boolean heavy = sentBytes * 1e6 / periodMicros >= MIN_BYTES_A_SECOND;
      boolean dear = writingMicros > MAX_PART_SPENT_WRITING * periodMicros;
      long longest = Math.min(MAX_TURN_MICROS, MAX_TURN_MICROS_A_LINK * busyLinks);
      turnMicros =
          heavy ? Math.clamp(turnMicros + (dear ? STEP_MICROS : -STEP_MICROS), 0, longest) : 0;
      periodStartMicros = nowMicros;
      writingMicros = 0;
      sentBytes = 0;
    }
    return turnMicros;
  }
}
