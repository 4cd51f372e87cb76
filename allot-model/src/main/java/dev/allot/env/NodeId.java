package dev.allot.env;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.hash.Hashing;

/**
 * Names a peer apart from its data folder, and is kept outside that. So an empty folder shows whose
 * successor it is, and a folder that was moved or copied shows that too.
 */
@JsonFormat(shape = JsonFormat.Shape.SCALAR)
public record NodeId(@JsonValue long bits) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public NodeId {}

  public static NodeId named(String name) {
    return new NodeId(Hashing.sha256().hashUnencodedChars(name).asLong());
  }
}
