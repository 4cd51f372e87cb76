package dev.allot.view;

import dev.allot.api.Lanes;
import dev.allot.ledger.Mint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to the {@link Charter}. */
public sealed interface CharterAmendment extends Amendment {
  /** The totals after another round. It applies only if that round is the next. */
  record Minted(Mint mint) implements CharterAmendment {}

  /** A round as data format 1 has it in stored decrees: by its inputs. Nothing proposes one. */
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
