package dev.allot.node.net;

/**
 * Lengthens the loop's turns while it drowns in small packets. Each turn writes once to every link
 * that has news, so in a large busy pool the packets cost more than the tasks in them. Longer turns
 * put the same messages in fewer packets.
 *
 * <p>They also delay every message, so a peer that carries little, or whose packets are cheap, is
 * never paced.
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
  private long sentBytesBefore;
  private long turnMicros;

  /**
   * Takes in one turn's writes, and returns how long a turn should last at least.
   *
   * @param sentBytes since the process started
   */
  long wrote(long fromMicros, long toMicros, long sentBytes, int links) {
    writingMicros += toMicros - fromMicros;
    long periodMicros = toMicros - periodStartMicros;
    if (periodMicros >= PERIOD_MICROS) {
      boolean heavy = (sentBytes - sentBytesBefore) * 1e6 / periodMicros >= MIN_BYTES_A_SECOND;
      boolean dear = writingMicros > MAX_PART_SPENT_WRITING * periodMicros;
      long longest = Math.min(MAX_TURN_MICROS, MAX_TURN_MICROS_A_LINK * links);
      turnMicros =
          heavy ? Math.clamp(turnMicros + (dear ? STEP_MICROS : -STEP_MICROS), 0, longest) : 0;
      periodStartMicros = toMicros;
      writingMicros = 0;
      sentBytesBefore = sentBytes;
    }
    return turnMicros;
  }
}
