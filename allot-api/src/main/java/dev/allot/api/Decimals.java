package dev.allot.api;

import java.util.Locale;

/** Fractional figures for people, the same in the pool's sentences and in reports. */
public final class Decimals {
  private Decimals() {}

  /** With one decimal, or with two digits if a small share would otherwise read as none. */
  public static String format(double value) {
    boolean small = value >= 0.0001 && value < 0.095;
    return String.format(Locale.ROOT, small ? "%.2g" : "%,.1f", value);
  }
}
