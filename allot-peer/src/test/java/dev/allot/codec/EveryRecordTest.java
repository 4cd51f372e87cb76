package dev.allot.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Defaults;
import com.google.common.primitives.Primitives;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Stored data was written by Jackson alone, so the codec must agree with it byte for byte. */
class EveryRecordTest {
  private final ObjectMapper jackson = Codec.format().build();
  private final Random random = new Random(1);

  @Test
  void isWrittenAndReadAsJacksonAloneWould() throws IOException {
    Set<String> compared = new HashSet<>();
    for (JavaClass each :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.allot")) {
      for (int round = 0; each.isRecord() && round < 10; round++) {
        Class<?> type = each.reflect();
        Object value = make(jackson.constructType(type), 0);
        byte[] expected = value == null ? null : storedForm(value, type);
        if (value != null && expected != null) {
          assertThat(Codec.PLAIN.encode(value)).as("%s", type).isEqualTo(expected);
          assertThat(jackson.writeValueAsBytes(Codec.PLAIN.decode(expected, type)))
              .as("%s", type)
              .isEqualTo(jackson.writeValueAsBytes(jackson.readValue(expected, type)));
          compared.add(type.getSimpleName());
        }
      }
    }
    assertThat(compared)
        .contains("TaskRow", "KeyRow", "QueueRow", "ShardRecord", "Task", "UndoRecord", "Parcel");
  }

  record Pair(long number, List<Pair> more) {}

  @Test
  void thatIsCutShortIsAnError() {
    byte[] whole = Codec.PLAIN.encode(new Pair(1L << 40, List.of(new Pair(2, List.of()))));
    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> Codec.PLAIN.decode(cut, Pair.class))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  /** Null for a record that is never stored or sent, and cannot be. */
  private byte @Nullable [] storedForm(Object value, Class<?> type) {
    try {
      byte[] bytes = jackson.writeValueAsBytes(value);
      jackson.readValue(bytes, type);
      return bytes;
    } catch (IOException e) {
      return null;
    }
  }

  /** A random value, or null if none is found. */
  private @Nullable Object make(JavaType type, int depth) {
    Class<?> raw = type.getRawClass();
    Object scalar = scalar(Primitives.wrap(raw));
    if (scalar != null || depth > 6) {
      return scalar;
    } else if (raw.isEnum()) {
      return pick(raw.getEnumConstants());
    } else if (raw.isSealed() && raw.isAnnotationPresent(JsonTypeInfo.class)) {
      return make(jackson.constructType(pick(raw.getPermittedSubclasses())), depth);
    } else if (raw.isRecord()) {
      return record(raw, depth);
    } else if (!type.isContainerType()) {
      return null;
    }
    Object item = make(type.getContentType(), depth + 1);
    List<Object> items = item == null ? List.of() : List.of(item);
    if (raw.isArray()) {
      Object array = Array.newInstance(raw.getComponentType(), items.size());
      items.forEach(only -> Array.set(array, 0, only));
      return array;
    } else if (type.isMapLikeType()) {
      Object key = make(type.getKeyType(), depth + 1);
      return key == null || item == null ? Map.of() : Map.of(key, item);
    }
    return raw == Set.class ? Set.copyOf(items) : items;
  }

  private @Nullable Object record(Class<?> type, int depth) {
    List<@Nullable Object> values = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      values.add(
          random.nextInt(5) == 0
              ? Defaults.defaultValue(component.getType())
              : make(jackson.constructType(component.getGenericType()), depth + 1));
    }
    try {
      Constructor<?> canonical =
          type.getDeclaredConstructor(
              Arrays.stream(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      return canonical.newInstance(values.toArray());
    } catch (ReflectiveOperationException | IllegalArgumentException e) {
      return null;
    }
  }

  private @Nullable Object scalar(Class<?> type) {
    long number = random.nextLong() >> random.nextInt(64);
    return Map.<Class<?>, Object>of(
            Long.class,
            number,
            Integer.class,
            (int) number,
            Byte.class,
            (byte) number,
            Double.class,
            number / 3.0,
            Float.class,
            number / 3f,
            Boolean.class,
            number > 0,
            String.class,
            "é" + number)
        .get(type);
  }

  private <T> T pick(T[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
