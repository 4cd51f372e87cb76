package dev.allot.env;

import org.jspecify.annotations.Nullable;

/**
 * Puts a row, or deletes it if the value is null, or deletes up to {@code until} if that is set.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too hot to copy.
public record Mutation(byte[] key, byte @Nullable [] value, byte @Nullable [] until) {
  public static Mutation put(byte[] key, byte[] value) {
    return new Mutation(key, value, null);
  }

  public static Mutation delete(byte[] key) {
    return new Mutation(key, null, null);
  }

  public static Mutation deleteRange(byte[] from, byte[] until) {
    return new Mutation(from, null, until);
  }
}
