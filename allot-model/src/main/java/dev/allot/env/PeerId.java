package dev.allot.env;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.hash.Hashing;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Names one incarnation of a peer. It is drawn at random and never used again. */
@JsonFormat(shape = JsonFormat.Shape.SCALAR)
public record PeerId(@JsonValue long bits) implements Comparable<PeerId> {
  /** Addresses whichever incarnation listens at an address. */
  public static final PeerId ANY = new PeerId(0);

  static final long PLACE_MASK = (1L << 23) - 1;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public PeerId {}

  public static PeerId parse(String hex) {
    return new PeerId(HexFormat.fromHexDigitsToLong(hex));
  }

  /** A new id, all of whose bits look random, that still tells the {@link Runner#placeOfOutput}. */
  public static PeerId draw(RandomGenerator random, String placeOfOutput) {
    long high = random.nextLong(PLACE_MASK + 1, Long.MAX_VALUE) & ~PLACE_MASK;
    long place = Hashing.murmur3_128().hashUnencodedChars(placeOfOutput).asLong();
    return new PeerId(high | ((place ^ scramble(high)) & PLACE_MASK));
  }

  /**
   * For a worker that joined by token. No other peer has a negative id. Its place is that of its
   * credential, which the pool draws, so it cannot choose the id of a peer that has gone.
   */
  public static PeerId draw(RandomGenerator random, Credential credential) {
    long high = (random.nextLong() & ~PLACE_MASK) | Long.MIN_VALUE;
    return new PeerId(high | ((credential.disk() ^ scramble(high)) & PLACE_MASK));
  }

  /** True of each id that was drawn for that credential, and of one other in eight million. */
  public boolean mayBeOf(Credential credential) {
    return joinedByToken() && place() == credential.place();
  }

  public boolean joinedByToken() {
    return bits < 0;
  }

  /**
   * True for two lives of one peer, for peers that began at one address, and by chance for one
   * other pair in eight million.
   */
  public boolean mayShareDiskWith(PeerId other) {
    return place() == other.place();
  }

  /** For a worker that joined by token, {@link Credential#place}. */
  public long place() {
    return (bits ^ scramble(bits & ~PLACE_MASK)) & PLACE_MASK;
  }

  private static long scramble(long high) {
    return (high * 0x9e3779b97f4a7c15L) >>> Integer.SIZE;
  }

  @Override
  public int compareTo(PeerId other) {
    return Long.compare(bits, other.bits);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(bits);
  }
}
