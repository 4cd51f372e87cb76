package dev.allot.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.reflect.Method;
import java.util.List;

/**
 * Generates the {@link Form} of one record. Its code calls each getter and the constructor
 * directly, so nothing is boxed, and each call to a part always has the same target.
 *
 * @param inArray false for a type that is written as its one value
 */
record RecordForms(Class<?> type, List<Method> getters, boolean inArray) {
  private static final ClassDesc FORM = describe(Form.class);
  private static final ClassDesc IN = describe(CborIn.class);
  private static final ClassDesc OUT = describe(CborOut.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, CD_Object, OUT);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, IN);

  /** It is in the record's nest, where it may use a private constructor. */
  Form define() {
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(type.getName() + "$$Form"),
                form ->
                    form.withSuperclass(FORM)
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0).invokespecial(FORM, INIT_NAME, MTD_void).return_())
                        .withMethodBody("writePresent", WRITE, ClassFile.ACC_PROTECTED, this::write)
                        .withMethodBody("readPresent", READ, ClassFile.ACC_PROTECTED, this::read));
    try {
      return (Form)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(bytes, true, ClassOption.NESTMATE, ClassOption.STRONG)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot reach the components of " + type.getName(), e);
    }
  }

  /** As {@code out.put(record.a()); parts[1].write(record.b(), out);}. */
  private void write(CodeBuilder code) {
    frame(code, "open", OUT, 2);
    for (int i = 0; i < getters.size(); i++) {
      ClassDesc value = describe(getters.get(i).getReturnType());
      (value.isPrimitive() ? code.aload(2) : part(code, i))
          .aload(1)
          .checkcast(describe(type))
          .invokevirtual(describe(type), getters.get(i).getName(), MethodTypeDesc.of(value));
      if (value.isPrimitive()) {
        code.invokevirtual(OUT, "put", MethodTypeDesc.of(CD_void, value));
      } else {
        code.aload(2).invokevirtual(FORM, "write", WRITE);
      }
    }
    frame(code, "close", OUT, 2);
    code.return_();
  }

  /** As {@code new Type(in.longValue(), (B) parts[1].read(in))}. */
  private void read(CodeBuilder code) {
    frame(code, "open", IN, 1);
    ClassDesc[] values = new ClassDesc[getters.size()];
    code.new_(describe(type)).dup();
    for (int i = 0; i < values.length; i++) {
      values[i] = describe(getters.get(i).getReturnType());
      if (values[i].isPrimitive()) {
        code.aload(1)
            .invokevirtual(IN, values[i].displayName() + "Value", MethodTypeDesc.of(values[i]));
      } else {
        part(code, i).aload(1).invokevirtual(FORM, "read", READ).checkcast(values[i]);
      }
    }
    code.invokespecial(describe(type), INIT_NAME, MethodTypeDesc.of(CD_void, values));
    if (inArray) {
      code.aload(1).invokestatic(FORM, "close", MethodTypeDesc.of(CD_Object, CD_Object, IN));
    }
    code.areturn();
  }

  private void frame(CodeBuilder code, String step, ClassDesc stream, int slot) {
    if (inArray) {
      code.aload(slot).invokestatic(FORM, step, MethodTypeDesc.of(CD_void, stream));
    }
  }

  private static CodeBuilder part(CodeBuilder code, int index) {
    return code.aload(0).getfield(FORM, "parts", FORM.arrayType()).loadConstant(index).aaload();
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
