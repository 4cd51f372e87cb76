package dev.allot.codec;

import static dev.allot.codec.CborOut.BYTES;
import static dev.allot.codec.CborOut.DOUBLE;
import static dev.allot.codec.CborOut.END;
import static dev.allot.codec.CborOut.FALSE;
import static dev.allot.codec.CborOut.FLOAT;
import static dev.allot.codec.CborOut.NEGATIVE;
import static dev.allot.codec.CborOut.NULL;
import static dev.allot.codec.CborOut.ONE_BYTE;
import static dev.allot.codec.CborOut.POSITIVE;
import static dev.allot.codec.CborOut.TEXT;
import static dev.allot.codec.CborOut.TRUE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Reads CBOR. It is public only for generated {@link Form}s. */
public final class CborIn {
  private byte[] bytes;
  private int at;

  CborIn(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean booleanValue() {
    if (take(FALSE) || absent()) {
      return false;
    }
    expect(TRUE);
    return true;
  }

  public int intValue() {
    return Math.toIntExact(longValue());
  }

  public long longValue() {
    if ((bytes[at] & 0xff) < NEGATIVE) {
      return head(POSITIVE);
    }
    return absent() ? 0 : ~head(NEGATIVE);
  }

  public float floatValue() {
    return (float) doubleValue();
  }

  /** A component may have held another kind of number in older data. */
  public double doubleValue() {
    if (take(FLOAT)) {
      return Float.intBitsToFloat((int) number(Float.BYTES));
    }
    return take(DOUBLE) ? Double.longBitsToDouble(number(Double.BYTES)) : (double) longValue();
  }

  /** Takes a null. The end of a record stands for all the components that older data lacks. */
  boolean absent() {
    return take(NULL) || bytes[at] == (byte) END;
  }

  /** A record is written as an open array. The rare one that bears its length is given an end. */
  void beginRecord() {
    if (!take(CborOut.ARRAY | CborOut.OPEN)) {
      try (JsonParser parser = new CBORFactory().createParser(bytes, at, bytes.length - at)) {
        var _ = length(CborOut.ARRAY);
        parser.nextToken();
        int end = (int) parser.skipChildren().currentLocation().getByteOffset();
        bytes = Arrays.copyOf(bytes, bytes.length + 1);
        System.arraycopy(bytes, end, bytes, end + 1, bytes.length - 1 - end);
        bytes[end] = (byte) END;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A later release may have added components, which it leaves null for now. */
  void endRecord(Object record) {
    while (!take(END)) {
      if (!take(NULL)) {
        throw UnknownComponents.refusalOf(record.getClass());
      }
    }
  }

  boolean take(int mark) {
    boolean found = bytes[at] == (byte) mark;
    at += found ? 1 : 0;
    return found;
  }

  void expect(int mark) {
    if (bytes[at++] != (byte) mark) {
      throw unexpected();
    }
  }

  /** No more than the bytes that are left, so that a false length takes no memory. */
  int length(int kind) {
    long length = head(kind);
    if (length > bytes.length - at) {
      throw unexpected();
    }
    return (int) length;
  }

  String text() {
    return take(TEXT | CborOut.OPEN) ? chunks() : chunk();
  }

  /** Up to data format 4, a long text is stored so. */
  private String chunks() {
    StringBuilder text = new StringBuilder();
    while (!take(END)) {
      text.append(chunk());
    }
    return text.toString();
  }

  private String chunk() {
    int length = length(TEXT);
    at += length;
    return length == 0 ? "" : new String(bytes, at - length, length, UTF_8);
  }

  byte[] binary() {
    int length = length(BYTES);
    at += length;
    return Arrays.copyOfRange(bytes, at - length, at);
  }

  Object readWith(ObjectReader reader) throws IOException {
    try (JsonParser parser = reader.createParser(bytes, at, bytes.length - at)) {
      Object value = reader.readValue(parser);
      at = (int) parser.currentLocation().getByteOffset();
      return value;
    }
  }

  private long head(int kind) {
    int small = (bytes[at++] & 0xff) ^ kind;
    if (small < ONE_BYTE) {
      return small;
    }
    long number = small <= ONE_BYTE + 3 ? number(1 << (small - ONE_BYTE)) : -1;
    if (number < 0) {
      throw unexpected();
    }
    return number;
  }

  private long number(int width) {
    long number = 0;
    for (int i = 0; i < width; i++) {
      number = (number << Byte.SIZE) | (bytes[at + i] & 0xff);
    }
    at += width;
    return number;
  }

  private IllegalArgumentException unexpected() {
    return new IllegalArgumentException("unexpected CBOR before byte " + at);
  }
}
