package dev.allot.codec;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a record from a sender that is not trusted. The codec reads any missing component as null,
 * and the protocol's code takes only those for null that are marked so.
 */
public final class WellFormed {
  private record Component(Method getter, boolean mayBeNull) {}

  private static final ClassValue<List<Component>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
          return Stream.of(type.getRecordComponents())
              .map(
                  each ->
                      new Component(
                          each.getAccessor(),
                          each.getAnnotatedType().isAnnotationPresent(Nullable.class)))
              .toList();
        }
      };

  private WellFormed() {}

  /** Whether all that it must hold is there, and every number is finite. */
  public static boolean is(@Nullable Object value) {
    return switch (value) {
      case null -> false;
      case Number number -> Double.isFinite(number.doubleValue());
      case List<?> list -> list.stream().allMatch(WellFormed::is);
      case Map<?, ?> map ->
          map.entrySet().stream().allMatch(each -> is(each.getKey()) && is(each.getValue()));
      case Record whole ->
          COMPONENTS.get(whole.getClass()).stream().allMatch(part -> has(whole, part));
      default -> true;
    };
  }

  private static boolean has(Record whole, Component part) {
    try {
      Object value = part.getter().invoke(whole);
      return (value == null && part.mayBeNull()) || is(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
