package dev.allot.view;

import dev.allot.api.Lanes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to the {@link Charter}. */
public sealed interface CharterAmendment extends Amendment {
  /** Mints the given round, if it is the next, sliced among the shards in proportion to needs. */
  record MintRound(long round, List<Long> needs) implements CharterAmendment {}

  /**
   * An admin's change. It applies only to the charter revision that it was made for.
   *
   * @param id lets the proposer see that its own change was the one applied
   */
  record Revise(
      long fromRevision, long id, @Nullable Lanes lanes, @Nullable List<Charter.TeamToken> tokens)
      implements CharterAmendment {}
}
