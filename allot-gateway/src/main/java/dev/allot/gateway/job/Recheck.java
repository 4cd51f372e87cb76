package dev.allot.gateway.job;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import java.util.function.Consumer;

/**
 * Checks a call's precondition again before a later step. The peer may have stalled since the last,
 * while the caller gave up, repeated the call elsewhere and went on.
 */
public record Recheck(Runnable precondition) {

  public boolean passes(Consumer<ApiError> otherwise) {
    try {
      precondition.run();
      return true;
    } catch (ApiException e) {
      otherwise.accept(e.error());
      return false;
    }
  }
}
