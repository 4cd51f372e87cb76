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
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Writes a record as the array of its components, in the bytes that Jackson would write. Jackson
 * makes a reflective call for each component, though most are null or scalar. This makes none.
 */
final class RecordWriter extends JsonSerializer<Object> implements ResolvableSerializer {
  private final BeanSerializer bean;
  private final BeanPropertyWriter[] components;
  private final Function<Object, Object[]> valuesOf;

  RecordWriter(BeanSerializer bean) {
    this.bean = bean;
    components = Streams.stream(bean.properties()).toArray(BeanPropertyWriter[]::new);
    List<Method> getters =
        Arrays.stream(components).map(each -> (Method) each.getMember().getMember()).toList();
    valuesOf = Accessors.getters(bean.handledType(), getters);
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
      Object[] values = valuesOf.apply(record);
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
        } else if (components[i].hasSerializer() && components[i].getTypeSerializer() == null) {
          components[i].getSerializer().serialize(value, out, provider);
        } else {
          components[i].serializeAsElement(record, out, provider);
        }
      }
    } catch (IOException e) {
      throw e;
    } catch (Exception e) {
      throw JsonMappingException.from(out, "cannot write " + record.getClass().getName(), e);
    }
  }
}
