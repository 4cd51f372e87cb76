package dev.allot.gateway.submit;

import org.jspecify.annotations.Nullable;

/**
 * Where a submission's time went until its first shard had stored its tasks. Each span is measured
 * on one machine, so the way to the owner and back is what remains of the round trip.
 */
public final class SubmitTimes {
  private long gatewayMicros;
  private long callMicros = -1;
  private @Nullable Long ownerMicros;

  void answered(long beforeCallMicros, long roundTripMicros, @Nullable Long atOwnerMicros) {
    if (callMicros < 0) {
      gatewayMicros = beforeCallMicros;
      callMicros = roundTripMicros;
      ownerMicros = atOwnerMicros;
    }
  }

  /** For checking the tasks, and entering them in their jobs. */
  public long gatewayMicros() {
    return gatewayMicros;
  }

  /** To the owner and back, with the wait for a turn of each one's loop. */
  public long linkMicros() {
    return Math.max(0, callMicros - ownerMicros());
  }

  /** For admitting and committing. It counts toward the link while the owner does not say it. */
  public long ownerMicros() {
    return ownerMicros == null ? 0 : ownerMicros;
  }
}
