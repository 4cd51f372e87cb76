package dev.allot.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import dev.allot.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

  private static final int MOST_FIRST_BYTES = 32 << 10;

  private final Forms forms;

  /** A codec that also knows the records of these sealed interfaces by their simple names. */
  public Codec(List<Class<?>> families) {
    Supplier<ObjectMapper> jackson =
        Suppliers.memoize(
            () -> {
              CBORMapper.Builder format = format();
              families.forEach(family -> format.registerSubtypes(family.getPermittedSubclasses()));
              return format.build();
            });
    forms = new Forms(families, jackson);
  }

  /** Defines the format. {@link Form}s do the same for the usual types, only quicker. */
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
    Set<Form> seen = new HashSet<>();
    types.forEach(type -> forms.prepare(forms.of(type), seen));
  }

  public byte[] encode(Object value) {
    if (WATCHER.isBound()) {
      WATCHER.get().accept(value);
    }
    Form form = forms.of(value.getClass());
    var out = new CborOut(Math.min(form.lastBytes, MOST_FIRST_BYTES) * 5 / 4);
    form.write(value, out);
    byte[] bytes = out.toBytes();
    form.lastBytes = bytes.length;
    return bytes;
  }

  public <T> T decode(byte[] bytes, Class<T> type) {
    try {
      return type.cast(forms.of(type).readPresent(new CborIn(bytes)));
    } catch (RuntimeException e) {
      String why = e instanceof IndexOutOfBoundsException ? "it ends early" : e.getMessage();
      throw new UncheckedIOException(
          new IOException("cannot read a " + type.getSimpleName() + ": " + why, e));
    }
  }

  /** Whether decoding failed on a component or a kind of record that this release does not know. */
  public static boolean isOfALaterLevel(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> cause instanceof UnknownComponents.Refusal);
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
