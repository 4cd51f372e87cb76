package dev.allot.api;

import java.util.List;

/**
 * Why a pool waits for {@code allot resume}. It has no setbacks if it does not wait.
 *
 * @param id changes whenever the pool goes back again, so that a {@link Resume} confirms only what
 *     its caller has seen
 * @param tokens those that are suspended, of which some may have been revoked in the lost span
 */
public record Pause(long id, List<Setback> setbacks, List<Token> tokens) {
  public static final String NOTICE =
      "The pool has gone back in time, and starts no task until its operator has run `allot resume`.";
}
