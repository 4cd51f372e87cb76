package dev.allot.env;

/**
 * A message between two incarnations. Any other incarnation drops it, and so does any other pool.
 *
 * @param pool the sender's, or 0 if it knows of none
 */
public record Envelope(PeerId from, PeerId to, Message body, long pool) {
  public Envelope(PeerId from, PeerId to, Message body) {
    this(from, to, body, 0);
  }
}
