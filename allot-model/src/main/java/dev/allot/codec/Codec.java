package dev.allot.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.google.common.base.Throwables;
import dev.allot.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into bytes for the disk and the wire: CBOR, with a record as the array of its
 * components. A component added at the end reads as null or zero from older data. One that this
 * release does not know must be null, as nothing is ever dropped.
 */
public final class Codec {
  public static final Codec PLAIN = new Codec(List.of());

  /** While it is bound, it sees each value that is encoded. The swarm checks levels by it. */
  public static final ScopedValue<Consumer<Object>> WATCHER = ScopedValue.newInstance();

  private final ObjectMapper mapper;

  /** A codec that also knows the records of these sealed interfaces by their simple names. */
  public Codec(List<Class<?>> families) {
    mapper =
        format()
            .addModule(
                new SimpleModule()
                    .setSerializerModifier(new Writers())
                    .setDeserializerModifier(new Readers()))
            .build();
    families.forEach(family -> mapper.registerSubtypes(family.getPermittedSubclasses()));
  }

  /** Defines the format. The writers and readers added to it only make it quicker. */
  static CBORMapper.Builder format() {
    return CBORMapper.builder(CBORFactory.builder().streamReadConstraints(Json.NO_LIMITS).build())
        .annotationIntrospector(new RecordsAsArrays())
        .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
        .addHandler(new UnknownComponents());
  }

  /**
   * Builds the readers and writers of these types and of all that they may hold, which takes a
   * millisecond or more for each. Any thread may call it.
   */
  public void prepare(List<Class<?>> types) {
    Set<JavaType> seen = new HashSet<>();
    types.forEach(type -> prepare(mapper.constructType(type), seen));
  }

  private void prepare(JavaType type, Set<JavaType> seen) {
    if (!seen.add(type)) {
      return;
    }
    Class<?> raw = type.getRawClass();
    if (type.isContainerType()) {
      prepare(type.getContentType(), seen);
    } else if (raw.isSealed() && raw.isInterface()) {
      for (Class<?> member : raw.getPermittedSubclasses()) {
        prepare(mapper.constructType(member), seen);
      }
    } else if (raw.isRecord()) {
      for (RecordComponent component : raw.getRecordComponents()) {
        prepare(mapper.constructType(component.getGenericType()), seen);
      }
    }
    // Both fetch what they need eagerly, and leave it in the mapper's caches.
    var _ = mapper.writerFor(type);
    var _ = mapper.readerFor(type);
  }

  public byte[] encode(Object value) {
    if (WATCHER.isBound()) {
      WATCHER.get().accept(value);
    }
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

  /** Whether decoding failed on a component or a kind of record that this release does not know. */
  public static boolean isOfALaterLevel(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof UnknownComponents.Refusal
                    || cause instanceof InvalidTypeIdException);
  }

  private static boolean isArrayOfComponents(BeanDescription type) {
    return type.isRecordType() && !type.getClassAnnotations().has(JsonFormat.class);
  }

  private static final class Writers extends BeanSerializerModifier {
    @Override
    public JsonSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription type, JsonSerializer<?> plain) {
      return plain instanceof BeanSerializer bean && isArrayOfComponents(type)
          ? new RecordWriter(bean)
          : plain;
    }
  }

  private static final class Readers extends BeanDeserializerModifier {
    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription type, JsonDeserializer<?> plain) {
      return plain instanceof BeanDeserializer bean
              && isArrayOfComponents(type)
              && type.findJsonValueAccessor() == null
          ? new RecordReader(bean)
          : plain;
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

    /** Otherwise each class of list would get a writer of its own, at its first use. */
    @Override
    public JsonSerialize.@Nullable Typing findSerializationTyping(Annotated annotated) {
      return annotated instanceof AnnotatedMethod getter && getter.getType().isContainerType()
          ? JsonSerialize.Typing.STATIC
          : super.findSerializationTyping(annotated);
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
