package dev.allot.workload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import dev.allot.api.ApiException;
import dev.allot.api.Json;
import dev.allot.api.JsonErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads workload files strictly. An error is an {@link ApiException} that names line and key. */
public final class WorkloadFile {
  private static final ObjectReader READER =
      Json.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build()
          .readerFor(Workload.class);

  private WorkloadFile() {}

  public static Workload read(Path file) {
    try {
      return parse(file.toString(), Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      throw ApiException.invalid(file + ": no such file");
    } catch (IOException e) {
      throw ApiException.invalid(file + ": " + e.getMessage());
    }
  }

  public static Workload parse(String json) {
    try {
      return parse("workload", json.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Workload parse(String name, byte[] json) throws IOException {
    try {
      JsonNode tree = READER.readTree(json);
      if (!tree.isObject()) {
        throw ApiException.invalid(name + ": expected one JSON object");
      }
      rejectUnknownKeys(name + ": ", "", tree, READER.getValueType());
      return READER.readValue(json);
    } catch (JsonProcessingException e) {
      String path = e instanceof JsonMappingException mapping ? JsonErrors.pathOf(mapping) : "";
      boolean wholeFile = path.isEmpty() && e instanceof ValueInstantiationException;
      String line = wholeFile || e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw ApiException.invalid(
          name + line + ": " + (path.isEmpty() ? "" : path + ": ") + causeOf(e));
    }
  }

  /** Jackson builds a record before it looks at spare keys, so it calls a misspelt key missing. */
  private static void rejectUnknownKeys(String file, String path, JsonNode node, JavaType type) {
    if (node.isArray() && type.isCollectionLikeType()) {
      for (int i = 0; i < node.size(); i++) {
        rejectUnknownKeys(file, path + "[" + i + "]", node.get(i), type.getContentType());
      }
    } else if (node.isObject() && type.isRecordType()) {
      Map<String, JavaType> known = new TreeMap<>();
      READER
          .getConfig()
          .introspect(type)
          .findProperties()
          .forEach(property -> known.put(property.getName(), property.getPrimaryType()));
      for (Map.Entry<String, JsonNode> entry : node.properties()) {
        String key = (path.isEmpty() ? "" : path + ".") + entry.getKey();
        JavaType valueType = known.get(entry.getKey());
        if (valueType == null) {
          throw ApiException.invalid(file + key + ": unknown key; known are " + known.keySet());
        }
        rejectUnknownKeys(file, key, entry.getValue(), valueType);
      }
    }
  }

  private static String causeOf(JsonProcessingException e) {
    if (e instanceof ValueInstantiationException && e.getCause() != null) {
      return String.valueOf(e.getCause().getMessage());
    }
    if (e instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
      Class<?> type = mismatch.getTargetType();
      return "expected " + JsonErrors.kindOf(type == Durations.Part.class ? List.class : type);
    }
    return e.getOriginalMessage();
  }
}
