package dev.allot.node.http;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.google.common.base.Throwables;
import dev.allot.api.ApiException;
import dev.allot.api.Json;
import dev.allot.api.JsonErrors;
import dev.allot.env.Release;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * JSON that guesses nothing: a wrong type, a repeated or unknown field is an error that names it.
 */
public final class StrictJson {
  /** A body of tiny objects would otherwise take thirty times its size on the heap. */
  static final int MAX_TOKENS = 1_000_000;

  private static final int MAX_DEPTH = 100;
  private static final ObjectMapper MAPPER = newMapper();

  /** The JDK's encoder is many times quicker than Jackson's, which matters to a backup. */
  private static final class QuickBase64 extends JsonSerializer<byte[]> {
    @Override
    public void serialize(byte[] bytes, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      byte[] text = Base64.getEncoder().encode(bytes);
      out.writeRawUTF8String(text, 0, text.length);
    }
  }

  private StrictJson() {}

  private static ObjectMapper newMapper() {
    ObjectMapper mapper =
        Json.builder()
            .addModule(new SimpleModule().addSerializer(byte[].class, new QuickBase64()))
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .withCoercionConfig(
                LogicalType.Textual,
                text ->
                    text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                        .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                        .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .build();
    var limits =
        StreamReadConstraints.builder().maxTokenCount(MAX_TOKENS).maxNestingDepth(MAX_DEPTH);
    mapper.getFactory().setStreamReadConstraints(limits.build());
    return mapper;
  }

  static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  static @Nullable String peek(byte[] json, String pointer) {
    try {
      return MAPPER.readerFor(String.class).at(pointer).readValue(json);
    } catch (IOException _) {
      return null;
    }
  }

  /** Throws {@link ApiException} if the bytes are not one object of this type. */
  public static <T> T read(byte[] body, Class<T> type) {
    try (JsonParser parser = new WholeNumbers(MAPPER.createParser(body))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw ApiException.invalid("the body must be a JSON object");
      }
      T value = MAPPER.readValue(parser, type);
      if (parser.nextToken() != null) {
        throw ApiException.invalid("the body goes on after its JSON object");
      }
      return value;
    } catch (IOException e) {
      throw explain(e);
    }
  }

  /** Takes 2.0, as data frames write it, for 2. Jackson would take 2.5 as well. */
  private static final class WholeNumbers extends JsonParserDelegate {
    WholeNumbers(JsonParser parser) {
      super(parser);
    }

    @Override
    public int getValueAsInt() throws IOException {
      checkWhole();
      return getIntValue();
    }

    @Override
    public long getValueAsLong() throws IOException {
      checkWhole();
      return getLongValue();
    }

    private void checkWhole() throws IOException {
      if (getDoubleValue() != Math.rint(getDoubleValue())) {
        throw MismatchedInputException.from(this, long.class, "a fraction");
      }
    }
  }

  private static ApiException explain(IOException failure) {
    String path = failure instanceof JsonMappingException e ? JsonErrors.pathOf(e) : "";
    String field = path.isEmpty() ? "the body" : path;
    return switch (Throwables.getRootCause(failure)) {
      case StreamConstraintsException _ ->
          ApiException.invalid(
              "the body is too intricate: the limits are %,d JSON tokens, a depth of %d, and %,d bytes for a name"
                  .formatted(MAX_TOKENS, MAX_DEPTH, StreamReadConstraints.DEFAULT_MAX_NAME_LEN));
      case UnrecognizedPropertyException e ->
          ApiException.invalid(
              "%s: unknown field; the fields here are %s. This peer runs allot %s, and the fields of a later release need a finished upgrade"
                  .formatted(field, knownFields(e), Release.OWN.name()));
      case InvalidNullException _ -> ApiException.invalid(field + ": must not hold null");
      case InputCoercionException _ -> ApiException.invalid(field + ": the number is too large");
      case MismatchedInputException e ->
          ApiException.invalid(
              field
                  + ": must be "
                  + JsonErrors.kindOf(requireNonNullElse(e.getTargetType(), Object.class)));
      case JsonProcessingException e -> ApiException.invalid(syntaxError(e));
      case Throwable e -> ApiException.invalid(field + ": " + Failures.reason(e));
    };
  }

  private static String syntaxError(JsonProcessingException failure) {
    JsonLocation at = failure.getLocation();
    String where =
        at == null ? "" : " at line %d, column %d".formatted(at.getLineNr(), at.getColumnNr());
    // The rest of Jackson's sentence is about its own settings.
    String cause =
        failure.getOriginalMessage().replaceFirst("(?s)( \\(start marker|: enable).*", "");
    return "the body is not valid JSON" + where + ": " + cause;
  }

  private static String knownFields(UnrecognizedPropertyException failure) {
    return failure.getKnownPropertyIds().stream()
        .map(String::valueOf)
        .sorted()
        .collect(Collectors.joining(", "));
  }
}
