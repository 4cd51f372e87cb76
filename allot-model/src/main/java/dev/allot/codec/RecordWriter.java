package dev.allot.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.type.WritableTypeId;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializer;
import com.fasterxml.jackson.databind.ser.ResolvableSerializer;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;

/**
 * Writes a record as the array of its components, in the bytes that Jackson would write. Jackson
 * makes a reflective call for each component, though most are null or scalar. This makes one.
 */
final class RecordWriter extends JsonSerializer<Object> implements ResolvableSerializer {
  private static final MethodType GETTER = MethodType.methodType(Object.class, Object.class);

  private final BeanSerializer bean;
  private final BeanPropertyWriter[] components;
  private final MethodHandle valuesOf;

  RecordWriter(BeanSerializer bean) {
    this.bean = bean;
    components = Streams.stream(bean.properties()).toArray(BeanPropertyWriter[]::new);
    MethodHandle values =
        MethodHandles.identity(Object[].class).asCollector(Object[].class, components.length);
    for (int i = 0; i < components.length; i++) {
      values = MethodHandles.filterArguments(values, i, getter(components[i]));
    }
    valuesOf =
        MethodHandles.permuteArguments(
            values, GETTER.changeReturnType(Object[].class), new int[components.length]);
  }

  private static MethodHandle getter(BeanPropertyWriter component) {
    try {
      return MethodHandles.lookup()
          .unreflect((Method) component.getMember().getMember())
          .asType(GETTER);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException(e);
    }
  }

  @Override
  public void resolve(SerializerProvider provider) throws JsonMappingException {
    bean.resolve(provider);
  }

  @Override
  public void serialize(Object record, JsonGenerator out, SerializerProvider provider)
      throws IOException {
    out.writeStartArray(record);
    writeComponents(record, out, provider);
    out.writeEndArray();
  }

  @Override
  public void serializeWithType(
      Object record, JsonGenerator out, SerializerProvider provider, TypeSerializer types)
      throws IOException {
    WritableTypeId type = types.writeTypePrefix(out, types.typeId(record, JsonToken.START_ARRAY));
    writeComponents(record, out, provider);
    types.writeTypeSuffix(out, type);
  }

  @SuppressWarnings("IfChainToSwitch")
  private void writeComponents(Object record, JsonGenerator out, SerializerProvider provider)
      throws IOException {
    try {
      Object[] values = (Object[]) valuesOf.invokeExact(record);
      for (int i = 0; i < values.length; i++) {
        // A switch on types would be linked at run time, which is slow until it is compiled.
        Object value = values[i];
        if (value == null) {
          out.writeNull();
        } else if (value instanceof Long number) {
          out.writeNumber(number.longValue());
        } else if (value instanceof Integer number) {
          out.writeNumber(number.intValue());
        } else if (value instanceof String text) {
          out.writeString(text);
        } else if (value instanceof Boolean flag) {
          out.writeBoolean(flag);
        } else if (value instanceof byte[] bytes) {
          out.writeBinary(bytes);
        } else if (value instanceof Float number) {
          out.writeNumber(number.floatValue());
        } else if (value instanceof Double number) {
          out.writeNumber(number.doubleValue());
        } else {
          components[i].serializeAsElement(record, out, provider);
        }
      }
    } catch (IOException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw JsonMappingException.from(out, "cannot write " + record.getClass().getName(), e);
    }
  }
}
