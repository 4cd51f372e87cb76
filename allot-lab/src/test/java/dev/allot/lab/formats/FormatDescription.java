package dev.allot.lab.formats;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.allot.codec.NewPart;
import dev.allot.env.Message;
import dev.allot.peer.Wire;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes every record that the code sends or stores at one level, in the order of its bytes. */
final class FormatDescription {
  private final int level;
  private final boolean json;
  private final Map<String, String> sections = new TreeMap<>();
  private final Set<Class<?>> seen = new HashSet<>();

  private FormatDescription(int level, boolean json) {
    this.json = json;
    this.level = level;
  }

  static String of(Collection<Class<?>> roots, int level) {
    return new FormatDescription(level, false).describe(roots);
  }

  static String ofJson(Collection<Class<?>> roots, int level) {
    return new FormatDescription(level, true).describe(roots);
  }

  private String describe(Collection<Class<?>> roots) {
    roots.forEach(this::visit);
    return String.join("\n", sections.values());
  }

  /** Describes the type if it is allot's own, and returns its name. */
  private String visit(Class<?> type) {
    if (type.isArray()) {
      return visit(type.getComponentType()) + "[]";
    }
    if (!type.getPackageName().startsWith("dev.allot")) {
      return type.getSimpleName();
    }
    String name = type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    if (has(type) && seen.add(type)) {
      String body = linesOf(type).map(line -> "  " + line + "\n").collect(Collectors.joining());
      sections.put(name, name + " " + kindOf(type) + "\n" + body);
    }
    return name;
  }

  private String kindOf(Class<?> type) {
    if (delegateOf(type).isPresent()) {
      return "is written as";
    } else if (type.isRecord() && json) {
      return "is a JSON object of";
    } else if (type.isRecord()) {
      JsonFormat format = type.getAnnotation(JsonFormat.class);
      return format != null && format.shape() == JsonFormat.Shape.OBJECT
          ? "is a map of"
          : "is an array of";
    }
    return type.isEnum() ? "is one of the names" : "is a tag and its value";
  }

  private Stream<String> linesOf(Class<?> type) {
    Optional<Method> delegate = delegateOf(type);
    if (delegate.isPresent()) {
      return Stream.of(nameOf(delegate.get().getAnnotatedReturnType()));
    } else if (type.isRecord()) {
      return componentsOf(type)
          .map(each -> each.getName() + ": " + nameOf(each.getAnnotatedType()));
    } else if (type.isEnum()) {
      return Arrays.stream((Enum<?>[]) type.getEnumConstants())
          .filter(constant -> NewPart.levelOf(constant) <= level)
          .map(Enum::name)
          .sorted();
    }
    return membersOf(type)
        .filter(this::has)
        .distinct()
        .map(member -> tagOf(member) + ": " + visit(member))
        .sorted();
  }

  private Stream<RecordComponent> componentsOf(Class<?> type) {
    int latest = 0;
    for (RecordComponent each : type.getRecordComponents()) {
      int since = NewPart.levelOf(each);
      checkState(since >= latest, "%s must have its new components last", type);
      checkState(
          since == 0 || isNullable(each.getAnnotatedType()),
          "%s of %s must be @Nullable, as it is null before its level",
          each.getName(),
          type);
      latest = since;
    }
    return Arrays.stream(type.getRecordComponents()).filter(this::has);
  }

  private static Stream<Class<?>> membersOf(Class<?> family) {
    if (family.isRecord() || family.isEnum()) {
      return Stream.of(family);
    }
    checkState(
        family == Message.class || family.isSealed(),
        "%s is encoded, but is neither a record nor sealed",
        family);
    List<Class<?>> members =
        family == Message.class ? Wire.FAMILIES : List.of(family.getPermittedSubclasses());
    return members.stream().flatMap(FormatDescription::membersOf);
  }

  private static String tagOf(Class<?> member) {
    JsonTypeName name = member.getAnnotation(JsonTypeName.class);
    return name == null ? member.getSimpleName() : name.value();
  }

  private String nameOf(AnnotatedType type) {
    String name =
        switch (type) {
          case AnnotatedArrayType array -> nameOf(array.getAnnotatedGenericComponentType()) + "[]";
          case AnnotatedParameterizedType generic ->
              visit((Class<?>) ((ParameterizedType) generic.getType()).getRawType())
                  + Arrays.stream(generic.getAnnotatedActualTypeArguments())
                      .map(this::nameOf)
                      .collect(Collectors.joining(", ", "<", ">"));
          default ->
              type.getType() instanceof Class<?> plain
                  ? visit(plain)
                  : type.getType().getTypeName();
        };
    return isNullable(type) ? name + " or null" : name;
  }

  private static boolean isNullable(AnnotatedType type) {
    return type.isAnnotationPresent(Nullable.class);
  }

  private static Optional<Method> delegateOf(Class<?> type) {
    return Arrays.stream(type.getDeclaredMethods())
        .filter(method -> method.isAnnotationPresent(JsonValue.class))
        .findAny();
  }

  private boolean has(AnnotatedElement part) {
    return NewPart.levelOf(part) <= level;
  }
}
