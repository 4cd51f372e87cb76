package dev.allot.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into bytes for the disk and the wire: CBOR, with a record as the array of its
 * components. A component added at the end reads as null or zero from older data.
 */
public final class Codec {
  /** Stands in every data folder. Raise it when an older release could misread what is stored. */
  public static final int FORMAT_VERSION = 1;

  public static final Codec PLAIN = new Codec(List.of());

  private final ObjectMapper mapper;

  /** A codec that also knows the records of these sealed interfaces by their simple names. */
  public Codec(List<Class<?>> families) {
    mapper =
        CBORMapper.builder()
            .annotationIntrospector(new RecordsAsArrays())
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();
    families.forEach(family -> mapper.registerSubtypes(family.getPermittedSubclasses()));
  }

  public byte[] encode(Object value) {
    try {
      return mapper.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public <T> T decode(byte[] bytes, Class<T> type) {
    try {
      return mapper.readValue(bytes, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class RecordsAsArrays extends JacksonAnnotationIntrospector {
    @Override
    public JsonFormat.Value findFormat(Annotated annotated) {
      if (annotated instanceof AnnotatedClass type
          && type.getRawType().isRecord()
          && !type.hasAnnotation(JsonFormat.class)) {
        return JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY);
      }
      return super.findFormat(annotated);
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
      Class<?> type = annotated.getRawType();
      if (!type.isSealed()) {
        return null;
      }
      return Arrays.stream(type.getPermittedSubclasses()).map(NamedType::new).toList();
    }
  }
}
