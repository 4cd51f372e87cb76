package dev.allot.env;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;

/** Names one incarnation of a peer. It is drawn at random and never used again. */
@JsonFormat(shape = JsonFormat.Shape.SCALAR)
public record PeerId(@JsonValue long bits) implements Comparable<PeerId> {
  /** Addresses whichever incarnation listens at an address. */
  public static final PeerId ANY = new PeerId(0);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public PeerId {}

  @Override
  public int compareTo(PeerId other) {
    return Long.compare(bits, other.bits);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(bits);
  }
}
