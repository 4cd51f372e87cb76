package dev.allot.lab.formats;

import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import dev.allot.codec.Codec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds what the product decodes, so that no new kind of row can be forgotten. */
final class EncodedTypes {
  private EncodedTypes() {}

  /** The classes named by whatever calls the decoder, or a method that passes a class on to it. */
  static List<Class<?>> in(JavaClasses product) {
    Set<JavaCodeUnit> callers = new HashSet<>();
    product.get(Codec.class).getMethods().stream()
        .filter(method -> method.getName().equals("decode"))
        .forEach(method -> addCallers(method, callers));
    return namedBy(callers.stream());
  }

  /** The records that a peer reads as JSON from anywhere but a request, as from the file store. */
  static List<Class<?>> asJsonIn(JavaClasses product) {
    return namedBy(
        product.stream()
            .filter(type -> !type.getPackageName().matches("dev\\.allot\\.(cli|client|slurm)\\b.*"))
            .flatMap(type -> type.getCodeUnits().stream())
            .filter(
                unit ->
                    unit.getMethodCallsFromSelf().stream()
                        .anyMatch(call -> call.getName().equals("readValue"))));
  }

  private static List<Class<?>> namedBy(Stream<JavaCodeUnit> readers) {
    return readers
        .flatMap(reader -> reader.getReferencedClassObjects().stream())
        .<Class<?>>map(named -> named.getValue().getBaseComponentType().reflect())
        .distinct()
        .toList();
  }

  private static void addCallers(JavaCodeUnit decoder, Set<JavaCodeUnit> callers) {
    for (JavaCall<?> call : decoder.getCallsOfSelf()) {
      JavaCodeUnit caller = call.getOrigin();
      if (callers.add(caller)
          && caller.getRawParameterTypes().stream()
              .anyMatch(type -> type.isEquivalentTo(Class.class))) {
        addCallers(caller, callers);
      }
    }
  }
}
