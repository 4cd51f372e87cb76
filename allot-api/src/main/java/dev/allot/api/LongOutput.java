package dev.allot.api;

import org.jspecify.annotations.Nullable;

/**
 * A stream that a result does not hold whole, as it is too long or is not text.
 *
 * @param bytes how many were printed
 * @param digest the SHA-256 of those that are kept: all of them, or the first MiB and the last 7.
 *     Null if the place is {@code NOWHERE}.
 * @param place where those were when the result was recorded
 */
@Since(7)
public record LongOutput(long bytes, @Nullable String digest, Place place) {
  /** The safest place that has the stream. */
  @Since(7)
  public enum Place {
    STORE,
    /** The peer that ran it, which has a stable peer hold a copy, and owes one to the store. */
    PEER,
    /** Its peer's disk refused some of it. */
    NOWHERE
  }
}
