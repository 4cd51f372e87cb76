package dev.allot.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import java.io.IOException;

/**
 * A later release leaves its new components null until the pool's level allows them. Any other
 * value is refused, as a peer that dropped it would ignore an option or store a row without it.
 */
final class UnknownComponents extends DeserializationProblemHandler {
  static final class Refusal extends JsonMappingException {
    private static final long serialVersionUID = 1;

    private Refusal(JsonParser in, Class<?> record) {
      super(
          in,
          "a " + record.getSimpleName() + " has a field that only a later release of allot knows");
    }
  }

  /** The parser stands at the value of a component that the record does not have. */
  static void requireNull(JsonParser in, Class<?> record) throws Refusal {
    if (!in.hasToken(JsonToken.VALUE_NULL)) {
      throw new Refusal(in, record);
    }
  }

  @Override
  public boolean handleUnknownProperty(
      DeserializationContext context,
      JsonParser in,
      JsonDeserializer<?> reader,
      Object record,
      String name)
      throws IOException {
    requireNull(in, reader.handledType());
    return true;
  }
}
