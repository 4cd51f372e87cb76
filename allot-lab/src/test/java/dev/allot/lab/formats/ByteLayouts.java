package dev.allot.lab.formats;

import com.google.common.primitives.Primitives;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import dev.allot.api.Since;
import dev.allot.codec.NewPart;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.DataOutput;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes the bytes that the code lays out without the codec: keys, digests and files' headers.
 */
final class ByteLayouts {
  /** Their methods are called on made-up values. */
  private static final Set<String> SAMPLED =
      Set.of("RowKeys", "StoreKeys", "EncodedWrites", "Hello", "TaskDigest", "KeyPlaces");

  private final int level;
  private int drawn;

  private ByteLayouts(int level) {
    this.level = level;
  }

  static String of(JavaClasses product, int level) {
    var layouts = new ByteLayouts(level);
    return product.stream()
        .flatMap(
            type ->
                SAMPLED.contains(type.getSimpleName())
                    ? layouts.samplesOf(type.reflect())
                    : layouts.writesOf(type))
        .sorted()
        .map(line -> line + "\n")
        .collect(Collectors.joining());
  }

  /** Where nothing can be called for its bytes, the numbers that each method writes. */
  private Stream<String> writesOf(JavaClass type) {
    List<String> lines = new ArrayList<>();
    for (JavaCodeUnit method : type.getCodeUnits()) {
      List<String> writes =
          method.getMethodCallsFromSelf().stream()
              .filter(ByteLayouts::writesANumber)
              .sorted(
                  Comparator.comparingInt(JavaMethodCall::getLineNumber)
                      .thenComparing(JavaMethodCall::getName))
              .map(JavaMethodCall::getName)
              .toList();
      int since =
          method
              .tryGetAnnotationOfType(Since.class)
              .or(() -> type.tryGetAnnotationOfType(Since.class))
              .map(Since::value)
              .orElse(0);
      if (!writes.isEmpty() && since <= level) {
        lines.add(
            "%s.%s calls %s"
                .formatted(type.getSimpleName(), method.getName(), String.join(", ", writes)));
      }
    }
    return lines.stream();
  }

  private static boolean writesANumber(JavaMethodCall call) {
    return call.getName().matches("(put|write)(Short|Int|Long|Float|Double)(LE)?")
        && Stream.of(ByteBuffer.class, ByteBuf.class, DataOutput.class)
            .anyMatch(call.getTargetOwner()::isAssignableTo);
  }

  private Stream<String> samplesOf(Class<?> type) {
    return Arrays.stream(type.getDeclaredMethods())
        .filter(
            method ->
                !Modifier.isPrivate(method.getModifiers()) && NewPart.levelOf(method) <= level)
        .filter(
            method ->
                List.of(byte[].class, ByteBuf.class).contains(method.getReturnType())
                    || method.getName().equals("of"))
        .map(
            method ->
                "%s.%s gives %s"
                    .formatted(type.getSimpleName(), method.getName(), resultOf(method)));
  }

  private Object resultOf(Method method) {
    drawn = 0;
    try {
      Object owner =
          Modifier.isStatic(method.getModifiers()) ? null : sample(method.getDeclaringClass());
      method.setAccessible(true);
      return switch (method.invoke(owner, argumentsFor(method))) {
        case byte[] bytes -> HexFormat.of().formatHex(bytes);
        case ByteBuf bytes -> ByteBufUtil.hexDump(bytes);
        case Object number -> number;
      };
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot sample " + method, e);
    }
  }

  private Object[] argumentsFor(Executable called) throws ReflectiveOperationException {
    List<Object> arguments = new ArrayList<>();
    for (Type parameter : called.getGenericParameterTypes()) {
      arguments.add(sample(parameter));
    }
    return arguments.toArray();
  }

  /** No two numbers or texts of a call are alike, so a change of their order shows. */
  private Object sample(Type wanted) throws ReflectiveOperationException {
    if (wanted instanceof ParameterizedType generic) {
      Type[] held = generic.getActualTypeArguments();
      return held.length == 1 ? List.of(sample(held[0])) : Map.of(sample(held[0]), sample(held[1]));
    }
    Class<?> type = Primitives.wrap((Class<?>) wanted);
    return switch (type.getSimpleName()) {
      case "Integer" -> Integer.valueOf(100 + drawn++);
      case "Long" -> Long.valueOf(100L + drawn++);
      case "Double" -> Double.valueOf(0.5 + drawn++);
      case "Boolean" -> true;
      case "String" -> "t" + drawn++;
      case "byte[]" -> new byte[] {(byte) ++drawn};
      default -> type.isEnum() ? type.getEnumConstants()[0] : instanceOf(type);
    };
  }

  private Object instanceOf(Class<?> type) throws ReflectiveOperationException {
    if (!type.isRecord()) {
      Constructor<?> only = type.getConstructors()[0];
      return only.newInstance(argumentsFor(only));
    }
    RecordComponent[] components = type.getRecordComponents();
    Object[] values = new Object[components.length];
    for (int i = 0; i < values.length && NewPart.levelOf(components[i]) <= level; i++) {
      values[i] = sample(components[i].getGenericType());
    }
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    return canonical.newInstance(values);
  }
}
