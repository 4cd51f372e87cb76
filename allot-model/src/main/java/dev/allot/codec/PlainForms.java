package dev.allot.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Array;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The forms of all that is not a record. */
final class PlainForms {
  static final Map<Class<?>, Form> SCALARS =
      Map.of(
          String.class, new Text(),
          byte[].class, new Binary(),
          Long.class, new Boxed((value, out) -> out.put((long) value), CborIn::longValue),
          Integer.class, new Boxed((value, out) -> out.put((int) value), CborIn::intValue),
          Boolean.class, new Boxed((value, out) -> out.put((boolean) value), CborIn::booleanValue),
          Double.class, new Boxed((value, out) -> out.put((double) value), CborIn::doubleValue),
          Float.class, new Boxed((value, out) -> out.put((float) value), CborIn::floatValue));

  private PlainForms() {}

  static void writeText(byte[] utf8, CborOut out) {
    out.head(CborOut.TEXT, utf8.length);
    out.append(utf8);
  }

  private static final class Boxed extends Form {
    private final BiConsumer<Object, CborOut> writer;
    private final Function<CborIn, Object> reader;

    Boxed(BiConsumer<Object, CborOut> writer, Function<CborIn, Object> reader) {
      this.writer = writer;
      this.reader = reader;
    }

    @Override
    protected void writePresent(Object value, CborOut out) {
      writer.accept(value, out);
    }

    @Override
    protected Object readPresent(CborIn in) {
      return reader.apply(in);
    }
  }

  private static final class Text extends Form {
    @Override
    protected void writePresent(Object value, CborOut out) {
      // This refuses half of a surrogate pair, for which getBytes would put a question mark.
      out.head(CborOut.TEXT, Utf8.encodedLength((String) value));
      out.append(((String) value).getBytes(UTF_8));
    }

    @Override
    protected Object readPresent(CborIn in) {
      return in.text();
    }
  }

  private static final class Binary extends Form {
    @Override
    protected void writePresent(Object value, CborOut out) {
      out.head(CborOut.BYTES, ((byte[]) value).length);
      out.append((byte[]) value);
    }

    @Override
    protected Object readPresent(CborIn in) {
      return in.binary();
    }
  }

  static final class OfEnum extends Form {
    private final Map<String, Object> byName = new HashMap<>();

    OfEnum(Class<?> type) {
      for (Object constant : type.getEnumConstants()) {
        byName.put(((Enum<?>) constant).name(), constant);
      }
    }

    @Override
    protected void writePresent(Object value, CborOut out) {
      writeText(((Enum<?>) value).name().getBytes(UTF_8), out);
    }

    @Override
    protected Object readPresent(CborIn in) {
      return UnknownComponents.named(in.text(), byName);
    }
  }

  static class OfList extends Form {
    @Override
    protected void writePresent(Object value, CborOut out) {
      Object[] items = value instanceof Object[] array ? array : ((Collection<?>) value).toArray();
      out.head(CborOut.ARRAY, items.length);
      for (Object item : items) {
        parts[0].write(item, out);
      }
    }

    @Override
    protected Object readPresent(CborIn in) {
      return readItems(in);
    }

    final List<@Nullable Object> readItems(CborIn in) {
      int size = in.length(CborOut.ARRAY);
      List<@Nullable Object> items = new ArrayList<>(size);
      while (items.size() < size) {
        items.add(parts[0].read(in));
      }
      return items;
    }
  }

  static final class OfSet extends OfList {
    @Override
    protected Object readPresent(CborIn in) {
      return new HashSet<>(readItems(in));
    }
  }

  static final class OfArray extends OfList {
    private final Object[] none;

    OfArray(Class<?> item) {
      none = (Object[]) Array.newInstance(item, 0);
    }

    @Override
    protected Object readPresent(CborIn in) {
      return readItems(in).toArray(none);
    }
  }

  static final class OfMap extends Form {
    @Override
    protected void writePresent(Object value, CborOut out) {
      out.mark(CborOut.MAP | CborOut.OPEN);
      if (!((Map<?, ?>) value).isEmpty()) {
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          parts[0].write(requireNonNull(entry.getKey()), out);
          parts[1].write(entry.getValue(), out);
        }
      }
      out.mark(CborOut.END);
    }

    @Override
    protected Object readPresent(CborIn in) {
      in.expect(CborOut.MAP | CborOut.OPEN);
      Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
      while (!in.take(CborOut.END)) {
        entries.put(parts[0].readPresent(in), parts[1].read(in));
      }
      return entries;
    }
  }

  /** For the rare types that have no quick form. */
  static final class ByJackson extends Form {
    private final ObjectWriter writer;
    private final ObjectReader reader;

    ByJackson(ObjectMapper jackson, Type type) {
      writer = jackson.writerFor(jackson.constructType(type));
      reader = jackson.readerFor(jackson.constructType(type));
    }

    @Override
    protected void writePresent(Object value, CborOut out) {
      try {
        out.append(writer.writeValueAsBytes(value));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    protected Object readPresent(CborIn in) {
      try {
        return in.readWith(reader);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
