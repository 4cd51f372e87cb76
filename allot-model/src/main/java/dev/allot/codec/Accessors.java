package dev.allot.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.common.primitives.Primitives;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Generates the code that takes a record apart and puts it together. Reflection and method handles
 * generate a dozen classes for each record instead, at its first use and again at its 128th, which
 * took most of a first job's wait.
 */
final class Accessors {
  private Accessors() {}

  /** As {@code record -> new Object[] {record.a(), record.b()}}. */
  static Function<Object, Object[]> getters(Class<?> type, List<Method> getters) {
    return define(
        type,
        code -> {
          code.loadConstant(getters.size()).anewarray(CD_Object);
          for (int i = 0; i < getters.size(); i++) {
            Method getter = getters.get(i);
            Class<?> value = getter.getReturnType();
            code.dup().loadConstant(i).aload(1).checkcast(describe(type));
            code.invokevirtual(
                describe(type), getter.getName(), MethodTypeDesc.of(describe(value)));
            if (value.isPrimitive()) {
              ClassDesc box = describe(Primitives.wrap(value));
              code.invokestatic(box, "valueOf", MethodTypeDesc.of(box, describe(value)));
            }
            code.aastore();
          }
        });
  }

  /** As {@code values -> new Type((A) values[0], (B) values[1])}. */
  static Function<Object[], Object> constructor(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    return define(
        type,
        code -> {
          ClassDesc[] parameters = new ClassDesc[components.length];
          code.new_(describe(type)).dup();
          for (int i = 0; i < components.length; i++) {
            Class<?> value = components[i].getType();
            ClassDesc box = describe(Primitives.wrap(value));
            parameters[i] = describe(value);
            code.aload(1).checkcast(CD_Object.arrayType()).loadConstant(i).aaload().checkcast(box);
            if (value.isPrimitive()) {
              code.invokevirtual(box, value.getName() + "Value", MethodTypeDesc.of(parameters[i]));
            }
          }
          code.invokespecial(
              describe(type), INIT_NAME, MethodTypeDesc.of(ConstantDescs.CD_void, parameters));
        });
  }

  /** A function in the record's nest, where it may use a private constructor. */
  @SuppressWarnings("unchecked")
  private static <A, B> Function<A, B> define(Class<?> type, Consumer<CodeBuilder> result) {
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(type.getName() + "$$Accessor"),
                function ->
                    function
                        .withInterfaceSymbols(describe(Function.class))
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            "apply",
                            MethodTypeDesc.of(CD_Object, CD_Object),
                            ClassFile.ACC_PUBLIC,
                            result.andThen(CodeBuilder::areturn)));
    try {
      return (Function<A, B>)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(bytes, true, ClassOption.NESTMATE, ClassOption.STRONG)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot reach the components of " + type.getName(), e);
    }
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
