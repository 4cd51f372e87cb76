package dev.allot.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Primitives;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the {@link Form} of each type, and makes it at its first use. Any thread may use it. */
final class Forms {
  private static final Set<Type> KEYS = Set.of(String.class, Integer.class, Long.class);

  private final List<Class<?>> families;
  private final Supplier<ObjectMapper> jackson;

  /** It is replaced, and never changed, so that reading it takes no lock. */
  private volatile Map<Type, Form> made = Map.of();

  Forms(List<Class<?>> families, Supplier<ObjectMapper> jackson) {
    this.families = families;
    this.jackson = jackson;
  }

  /** Two threads may both make a form, so that neither waits for the other. */
  Form of(Type type) {
    Form form = made.get(type);
    if (form == null) {
      Map<Type, Form> unfinished = new HashMap<>();
      form = of(type, unfinished);
      publish(unfinished);
    }
    return form;
  }

  private synchronized void publish(Map<Type, Form> finished) {
    finished.putAll(made);
    made = finished;
  }

  /** Makes the forms of the members of every family that the form may hold. */
  void prepare(Form form, Set<Form> seen) {
    if (seen.add(form)) {
      Stream<Form> members =
          form instanceof Family family
              ? family.byTag.values().stream().map(this::of)
              : Stream.of();
      Stream.concat(Stream.of(form.parts), members).forEach(part -> prepare(part, seen));
    }
  }

  private Form of(Type type, Map<Type, Form> unfinished) {
    Form form = made.getOrDefault(type, unfinished.get(type));
    if (form != null) {
      return form;
    }
    Draft draft = type instanceof Class<?> plain ? draft(plain) : draftOfGeneric(type);
    form =
        type instanceof Class<?> plain
                && plain.isRecord()
                && tagged(plain)
                && !(draft.form instanceof PlainForms.ByJackson)
            ? new Tagged(tagOf(plain), draft.form)
            : draft.form;
    unfinished.put(type, form);
    if (!draft.parts.isEmpty()) {
      draft.form.parts =
          draft.parts.stream().map(part -> of(part, unfinished)).toArray(Form[]::new);
    }
    return form;
  }

  private record Draft(Form form, List<Type> parts) {
    Draft(Form form, Type... parts) {
      this(form, List.of(parts));
    }
  }

  private Draft draft(Class<?> type) {
    Form scalar = PlainForms.SCALARS.get(Primitives.wrap(type));
    if (scalar != null) {
      return new Draft(scalar);
    } else if (type.isEnum()) {
      return new Draft(new PlainForms.OfEnum(type));
    } else if (type.isArray() && type.getComponentType().isRecord()) {
      return new Draft(new PlainForms.OfArray(type.getComponentType()), type.getComponentType());
    } else if (type.isInterface() && tagged(type)) {
      return new Draft(new Family(type));
    }
    for (Method method : type.getDeclaredMethods()) {
      if (method.isAnnotationPresent(JsonValue.class)) {
        return draft(new RecordForms(type, List.of(method), false));
      }
    }
    if (type.isRecord() && !type.isAnnotationPresent(JsonFormat.class)) {
      List<Method> getters =
          Stream.of(type.getRecordComponents()).map(RecordComponent::getAccessor).toList();
      if (getters.stream().map(Method::getReturnType).noneMatch(Forms::isRarePrimitive)) {
        return draft(new RecordForms(type, getters, true));
      }
    }
    return new Draft(new PlainForms.ByJackson(jackson.get(), type));
  }

  private static Draft draft(RecordForms record) {
    return new Draft(
        record.define(), record.getters().stream().map(Method::getGenericReturnType).toList());
  }

  private Draft draftOfGeneric(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type raw = generic.getRawType();
      Type[] parts = generic.getActualTypeArguments();
      if (raw.equals(List.class)) {
        return new Draft(new PlainForms.OfList(), parts);
      } else if (raw.equals(Set.class)) {
        return new Draft(new PlainForms.OfSet(), parts);
      } else if (raw.equals(Map.class) && KEYS.contains(parts[0])) {
        return new Draft(new PlainForms.OfMap(), parts);
      }
    }
    return new Draft(new PlainForms.ByJackson(jackson.get(), type));
  }

  private static boolean isRarePrimitive(Class<?> type) {
    return type.isPrimitive() && !PlainForms.SCALARS.containsKey(Primitives.wrap(type));
  }

  private static boolean tagged(Class<?> type) {
    return type.isAnnotationPresent(JsonTypeInfo.class)
        || Arrays.stream(type.getInterfaces()).anyMatch(Forms::tagged);
  }

  private static String tagOf(Class<?> type) {
    JsonTypeName kept = type.getAnnotation(JsonTypeName.class);
    return kept == null ? type.getSimpleName() : kept.value();
  }

  /** A member of a family, as the array of its tag and itself. */
  private static final class Tagged extends Form {
    private final String tag;
    private final byte[] utf8;

    Tagged(String tag, Form bare) {
      this.tag = tag;
      utf8 = tag.getBytes(UTF_8);
      parts = new Form[] {bare};
    }

    @Override
    protected void writePresent(Object value, CborOut out) {
      open(out);
      PlainForms.writeText(utf8, out);
      parts[0].writePresent(value, out);
      close(out);
    }

    @Override
    protected Object readPresent(CborIn in) {
      return readByTag(in, found -> UnknownComponents.named(found, Map.of(tag, this)));
    }

    static Object readByTag(CborIn in, Function<String, Form> tagged) {
      open(in);
      Object value = tagged.apply(in.text()).parts[0].readPresent(in);
      in.expect(CborOut.END);
      return value;
    }
  }

  private final class Family extends Form {
    private final Map<String, Class<?>> byTag = new HashMap<>();

    Family(Class<?> type) {
      add(type);
      families.stream().filter(type::isAssignableFrom).forEach(this::add);
    }

    private void add(Class<?> type) {
      if (type.isSealed()) {
        Stream.of(type.getPermittedSubclasses()).forEach(this::add);
      } else if (type.isRecord()) {
        byTag.put(tagOf(type), type);
      }
    }

    @Override
    protected void writePresent(Object value, CborOut out) {
      of(value.getClass()).writePresent(value, out);
    }

    @Override
    protected Object readPresent(CborIn in) {
      return Tagged.readByTag(in, tag -> of(UnknownComponents.named(tag, byTag)));
    }
  }
}
