package dev.allot.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.ResolvableDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.function.Function;

/** Reads a record from the array of its components, by place. Jackson looks each up by name. */
final class RecordReader extends JsonDeserializer<Object> implements ResolvableDeserializer {
  private final BeanDeserializer bean;
  private final SettableBeanProperty[] components;
  private final Function<Object[], Object> constructor;

  /** Null or zero, for each component. */
  private final Object[] absent;

  RecordReader(BeanDeserializer bean) {
    this.bean = bean;
    components = new SettableBeanProperty[bean.handledType().getRecordComponents().length];
    absent = new Object[components.length];
    constructor = Accessors.constructor(bean.handledType());
  }

  @Override
  public void resolve(DeserializationContext context) throws JsonMappingException {
    bean.resolve(context);
    RecordComponent[] declared = bean.handledType().getRecordComponents();
    for (int i = 0; i < declared.length; i++) {
      components[i] = bean.findProperty(declared[i].getName());
      absent[i] = components[i].getNullValueProvider().getAbsentValue(context);
    }
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
    if (!in.isExpectedStartArrayToken()) {
      return context.handleUnexpectedToken(bean.handledType(), in);
    }
    Object[] values = absent.clone();
    JsonToken token;
    for (int i = 0; (token = in.nextToken()) != JsonToken.END_ARRAY; i++) {
      if (token == null) {
        return context.reportInputMismatch(bean, "the input ends within a record");
      } else if (i >= values.length) {
        UnknownComponents.requireNull(in, bean.handledType());
      } else if (token != JsonToken.VALUE_NULL) {
        values[i] = components[i].deserialize(in, context);
      }
    }
    try {
      return constructor.apply(values);
    } catch (RuntimeException e) {
      throw context.instantiationException(bean.handledType(), e);
    }
  }

  @Override
  public Object deserializeWithType(
      JsonParser in, DeserializationContext context, TypeDeserializer types) throws IOException {
    return types.deserializeTypedFromObject(in, context);
  }

  @Override
  public boolean isCachable() {
    return true;
  }
}
