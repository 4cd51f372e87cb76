package dev.allot.view;

import dev.allot.api.Lanes;
import java.util.List;

/** A change to the {@link Charter}. */
public sealed interface CharterAmendment extends Amendment {
  /** Replaces the lanes, if they are still at {@code fromVersion}. */
  record SetLanes(long fromVersion, long changeId, Lanes lanes) implements CharterAmendment {}

  /** Mints the given round, if it is the next, sliced among the shards in proportion to needs. */
  record MintRound(long round, List<Long> needs) implements CharterAmendment {}
}
