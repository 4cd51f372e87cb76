package dev.allot.codec;

import java.lang.reflect.Method;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a record from a sender that is not trusted. The codec reads any missing component as null,
 * and the protocol's code takes only those for null that are marked so.
 */
public final class WellFormed {
  private record Component(Method getter, boolean mayBeNull) {
    Component {
      // Or each call would check its caller's access.
      getter.setAccessible(true);
    }
  }

  private static final Set<Class<?>> ALWAYS_WHOLE = Set.of(long.class, int.class, boolean.class);

  private static final ClassValue<List<Component>> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
          return Stream.of(type.getRecordComponents())
              .filter(each -> !ALWAYS_WHOLE.contains(each.getType()))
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
      case Collection<?> all -> areAll(all);
      case Map<?, ?> map -> areAll(map.keySet()) && areAll(map.values());
      case Record whole -> isWhole(whole);
      default -> true;
    };
  }

  // Every report of every worker comes through here, so these use no streams.
  private static boolean areAll(Collection<?> all) {
    for (Object each : all) {
      if (!is(each)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isWhole(Record whole) {
    try {
      for (Component part : COMPONENTS.get(whole.getClass())) {
        Object value = part.getter().invoke(whole);
        if (value == null ? !part.mayBeNull() : !is(value)) {
          return false;
        }
      }
      return true;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
