package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Primitives;
import dev.allot.env.Message;
import dev.allot.peer.Wire;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes up records of any type, out of values that mean something to a pool. */
record Forger(RandomGenerator random, Map<Class<?>, List<?>> meaningful) {
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          0L,
          1L,
          1L,
          1L,
          2L,
          3L,
          -1L,
          1_000L,
          (long) Integer.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  /** The records that a sealed type stands for. */
  static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(Forger::kindsOf)
        : Stream.of(type);
  }

  /** It tries again if a constructor refuses its values. */
  <T> T make(Class<T> type) {
    for (int tries = 0; ; tries++) {
      try {
        return type.cast(record(type, 0));
      } catch (ReflectiveOperationException e) {
        if (tries == 1_000) {
          throw new IllegalStateException("cannot make a " + type, e);
        }
      }
    }
  }

  private Object record(Class<?> type, int depth) throws ReflectiveOperationException {
    RecordComponent[] parts = type.getRecordComponents();
    List<@Nullable Object> values = new ArrayList<>();
    for (RecordComponent part : parts) {
      // Now and then it leaves out what must be there, as the codec would let it.
      int oneIn = part.getAnnotatedType().isAnnotationPresent(Nullable.class) ? 2 : 200;
      boolean missing = !part.getType().isPrimitive() && random.nextInt(oneIn) == 0;
      values.add(missing ? null : any(part.getGenericType(), depth + 1));
    }
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Stream.of(parts).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    return canonical.newInstance(values.toArray());
  }

  private @Nullable Object any(Type type, int depth) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      Type[] parts = generic.getActualTypeArguments();
      Object item =
          depth > 6 || random.nextInt(3) == 0 ? null : any(parts[parts.length - 1], depth);
      if (Map.class.isAssignableFrom((Class<?>) generic.getRawType())) {
        return item == null ? Map.of() : Map.of(requireNonNull(any(parts[0], depth)), item);
      }
      List<Object> items = Stream.ofNullable(item).toList();
      return generic.getRawType().equals(Set.class) ? Set.copyOf(items) : items;
    }
    Class<?> raw = Primitives.wrap((Class<?>) type);
    if (meaningful.containsKey(raw) && !(raw == Long.class && random.nextBoolean())) {
      return oneOf(meaningful.get(raw));
    } else if (raw == Message.class) {
      return any(oneOf(Wire.FAMILIES), depth);
    } else if (raw.isEnum()) {
      return oneOf(List.of(raw.getEnumConstants()));
    } else if (raw.isSealed()) {
      return any(oneOf(kindsOf(raw).toList()), depth);
    } else if (raw.isRecord()) {
      return record(raw, depth);
    } else if (raw.isArray()) {
      return Array.newInstance(raw.getComponentType(), random.nextInt(3));
    }
    long number = oneOf(NUMBERS);
    return Map.<Class<?>, Object>of(
            Long.class,
            number,
            Integer.class,
            Ints.saturatedCast(number),
            Double.class,
            (double) number,
            Float.class,
            (float) number,
            Boolean.class,
            random.nextBoolean(),
            String.class,
            number == 0 ? "" : "a")
        .get(raw);
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
