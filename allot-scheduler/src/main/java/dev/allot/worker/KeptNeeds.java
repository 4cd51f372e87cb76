package dev.allot.worker;

import dev.allot.codec.Codec;
import dev.allot.env.RecoveredRun;
import java.io.UncheckedIOException;

/** What a run of the peer's last process needs of the next, in order to go on. */
public record KeptNeeds(long memoryMb, boolean fileStore) {
  private static final KeptNeeds NONE = new KeptNeeds(0, false);

  public static KeptNeeds of(RecoveredRun.Saved run) {
    try {
      var claim = Codec.PLAIN.decode(run.claim(), KeptRuns.KeptClaim.class);
      return run.outcome() != null
          ? NONE
          : new KeptNeeds(claim.limitMb(), claim.opened().process().files() != null);
    } catch (UncheckedIOException _) {
      // The worker says so, and discards it.
      return NONE;
    }
  }
}
