package dev.allot.codec;

import org.jspecify.annotations.Nullable;

/** How values of one type are written and read. It is public only for its generated subclasses. */
public abstract class Form {
  /** Those of what such a value holds. They are set afterwards, as a type may hold itself. */
  protected Form[] parts = {};

  /** The size of the last such value that was encoded by itself. It is only a hint. */
  int lastBytes;

  public final void write(@Nullable Object value, CborOut out) {
    if (value == null) {
      out.mark(CborOut.NULL);
    } else {
      writePresent(value, out);
    }
  }

  public final @Nullable Object read(CborIn in) {
    return in.absent() ? null : readPresent(in);
  }

  protected abstract void writePresent(Object value, CborOut out);

  protected abstract Object readPresent(CborIn in);

  protected static void open(CborOut out) {
    out.mark(CborOut.ARRAY | CborOut.OPEN);
  }

  protected static void open(CborIn in) {
    in.beginRecord();
  }

  protected static void close(CborOut out) {
    out.mark(CborOut.END);
  }

  protected static Object close(Object record, CborIn in) {
    in.endRecord(record);
    return record;
  }
}
