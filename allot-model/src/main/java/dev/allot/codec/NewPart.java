package dev.allot.codec;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.CaseFormat;
import dev.allot.api.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A part of a value that is marked {@link Since} a later level than the pool's.
 *
 * @param path leads to it as in JSON, such as {@code tasks[1].image}; empty for the value itself
 */
public record NewPart(String path, int level) {
  private record Getter(String step, int level, Method method) {}

  private static final ClassValue<List<Getter>> GETTERS =
      new ClassValue<>() {
        @Override
        protected List<Getter> computeValue(Class<?> type) {
          return gettersOf(type);
        }
      };

  /** The first part that a pool at this level may not use, or null. */
  public static @Nullable NewPart in(@Nullable Object value, int agreed) {
    return switch (value) {
      case null -> null;
      case Enum<?> constant -> ifAbove(levelOf(constant), agreed);
      case Object[] array -> in(Arrays.asList(array), agreed);
      case Collection<?> items -> inItems(items, agreed);
      case Map<?, ?> map -> inEntries(map, agreed);
      default -> inComponents(value, agreed);
    };
  }

  /** Zero for a part that every level has. */
  public static int levelOf(AnnotatedElement part) {
    Since since = part.getAnnotation(Since.class);
    return since == null ? 0 : since.value();
  }

  public static int levelOf(Enum<?> constant) {
    try {
      return levelOf(constant.getDeclaringClass().getField(constant.name()));
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }

  private static @Nullable NewPart ifAbove(int level, int agreed) {
    return level > agreed ? new NewPart("", level) : null;
  }

  private static @Nullable NewPart inItems(Collection<?> items, int agreed) {
    int index = 0;
    for (Object item : items) {
      NewPart part = in(item, agreed);
      if (part != null) {
        return part.under("[" + index + "]");
      }
      index++;
    }
    return null;
  }

  private static @Nullable NewPart inEntries(Map<?, ?> map, int agreed) {
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      NewPart ofKey = in(entry.getKey(), agreed);
      NewPart part = ofKey != null ? ofKey : in(entry.getValue(), agreed);
      if (part != null) {
        return part.under(String.valueOf(entry.getKey()));
      }
    }
    return null;
  }

  private static @Nullable NewPart inComponents(Object value, int agreed) {
    for (Getter getter : GETTERS.get(value.getClass())) {
      Object held = read(getter.method(), value);
      NewPart part =
          held != null && getter.level() > agreed
              ? new NewPart("", getter.level())
              : in(held, agreed);
      if (part != null) {
        return part.under(getter.step());
      }
    }
    return ifAbove(levelOf(value.getClass()), agreed);
  }

  private static @Nullable Object read(Method getter, Object value) {
    try {
      return getter.invoke(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<Getter> gettersOf(Class<?> type) {
    List<Getter> getters =
        type.isRecord()
            ? Arrays.stream(type.getRecordComponents())
                .map(
                    each ->
                        new Getter(
                            CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, each.getName()),
                            levelOf(each),
                            each.getAccessor()))
                .toList()
            : Arrays.stream(type.getMethods())
                .filter(method -> method.isAnnotationPresent(JsonValue.class))
                .map(method -> new Getter("", 0, method))
                .toList();
    getters.forEach(getter -> getter.method().setAccessible(true));
    return getters;
  }

  private NewPart under(String step) {
    boolean joined = step.isEmpty() || path.isEmpty() || path.startsWith("[");
    return new NewPart(step + (joined ? "" : ".") + path, level);
  }
}
