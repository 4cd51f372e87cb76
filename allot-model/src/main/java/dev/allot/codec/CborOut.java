package dev.allot.codec;

import java.util.Arrays;

/** Gathers CBOR. It is public only for generated {@link Form}s. */
public final class CborOut {
  // The kinds of item, in the top three bits of its first byte.
  static final int POSITIVE = 0x00;
  static final int NEGATIVE = 0x20;
  static final int BYTES = 0x40;
  static final int TEXT = 0x60;
  static final int ARRAY = 0x80;
  static final int MAP = 0xa0;

  /** In the other five bits: a number of 1 byte follows. The next values mean 2, 4 and 8. */
  static final int ONE_BYTE = 24;

  /** In those bits: items follow up to {@link #END}. */
  static final int OPEN = 31;

  static final int FALSE = 0xf4;
  static final int TRUE = 0xf5;
  static final int NULL = 0xf6;
  static final int FLOAT = 0xfa;
  static final int DOUBLE = 0xfb;
  static final int END = 0xff;

  private byte[] bytes;
  private int size;

  CborOut(int capacity) {
    bytes = new byte[capacity];
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  public void put(boolean flag) {
    mark(flag ? TRUE : FALSE);
  }

  public void put(int number) {
    put((long) number);
  }

  public void put(long number) {
    head(number < 0 ? NEGATIVE : POSITIVE, number < 0 ? ~number : number);
  }

  public void put(float number) {
    putAfter(FLOAT, Float.floatToRawIntBits(number), Float.BYTES);
  }

  public void put(double number) {
    putAfter(DOUBLE, Double.doubleToRawLongBits(number), Double.BYTES);
  }

  void mark(int only) {
    makeRoom(1);
    bytes[size++] = (byte) only;
  }

  /** Begins an item with its value or its length. */
  void head(int kind, long number) {
    if (number < ONE_BYTE) {
      mark(kind | (int) number);
    } else {
      int doublings = number <= 0xff ? 0 : number <= 0xffff ? 1 : number <= 0xffffffffL ? 2 : 3;
      putAfter(kind | (ONE_BYTE + doublings), number, 1 << doublings);
    }
  }

  void append(byte[] more) {
    makeRoom(more.length);
    System.arraycopy(more, 0, bytes, size, more.length);
    size += more.length;
  }

  private void putAfter(int first, long number, int width) {
    makeRoom(1 + width);
    bytes[size] = (byte) first;
    for (int i = 0; i < width; i++) {
      bytes[size + width - i] = (byte) (number >> (Byte.SIZE * i));
    }
    size += 1 + width;
  }

  private void makeRoom(int more) {
    if (more > bytes.length - size) {
      grow(more);
    }
  }

  private void grow(int more) {
    bytes = Arrays.copyOf(bytes, Math.toIntExact(2L * bytes.length + more));
  }
}
