package dev.allot.testkit;

/**
 * How badly the network treats each message. The first three are probabilities.
 *
 * @param late held for up to {@code maxLateMs}, so that later messages overtake it
 */
public record Weather(double lost, double repeated, double late, long maxLateMs) {
  /** Every message arrives, once and in order. */
  public static final Weather CALM = new Weather(0, 0, 0, 0);
}
