package dev.allot.gateway.call;

import dev.allot.api.ApiException;
import dev.allot.codec.NewPart;
import dev.allot.env.Release;
import org.jspecify.annotations.Nullable;

/** Keeps out the options that this release has, but that a member of the pool may not know yet. */
public final class NewOptions {
  private NewOptions() {}

  public static boolean allowed(Object request, int level) {
    return find(request, level) == null;
  }

  /** Throws an {@link ApiException} that names the option. The level must be from a fresh view. */
  public static void require(Object request, int level) {
    NewPart option = find(request, level);
    if (option != null) {
      throw ApiException.invalid(
          "%s: needs level %d, and the pool is at level %d until its operator has upgraded every peer and run `allot upgrade finish`"
              .formatted(option.path(), option.level(), level));
    }
  }

  private static @Nullable NewPart find(Object request, int level) {
    return level < Release.OWN.highestLevel() ? NewPart.in(request, level) : null;
  }
}
