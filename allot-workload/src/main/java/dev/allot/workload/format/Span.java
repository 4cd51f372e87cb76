package dev.allot.workload.format;

/** A stretch of a run, from its first microsecond to just before {@code toMicros}. */
public record Span(long fromMicros, long toMicros) {
  public long lengthMicros() {
    return toMicros - fromMicros;
  }

  public double lengthS() {
    return (double) lengthMicros() / 1e6;
  }

  public boolean contains(long micros) {
    return micros >= fromMicros && micros < toMicros;
  }

  public boolean overlaps(Span other) {
    return fromMicros < other.toMicros && other.fromMicros < toMicros;
  }
}
