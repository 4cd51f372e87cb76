package dev.allot.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import java.util.Map;

/**
 * A later release leaves its new components null until the pool's level allows them. Any other
 * value is refused, as a peer that dropped it would ignore an option or store a row without it.
 */
final class UnknownComponents extends DeserializationProblemHandler {
  static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Refusal(String what) {
      super(what + " that only a later release of allot knows");
    }
  }

  static Refusal refusalOf(Class<?> record) {
    return new Refusal("a " + record.getSimpleName() + " has a field");
  }

  /** The kind of record, or the constant, of that name. */
  static <T> T named(String name, Map<String, T> known) {
    T found = known.get(name);
    if (found == null) {
      throw new Refusal(name + " is a name");
    }
    return found;
  }

  @Override
  public boolean handleUnknownProperty(
      DeserializationContext context,
      JsonParser in,
      JsonDeserializer<?> reader,
      Object record,
      String name) {
    if (!in.hasToken(JsonToken.VALUE_NULL)) {
      throw refusalOf(reader.handledType());
    }
    return true;
  }
}
