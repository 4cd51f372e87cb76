package dev.allot.membership.message;

import dev.allot.view.Decree;
import org.jspecify.annotations.Nullable;

/** What a voter has promised and accepted for the epoch after its view. */
public record Vote(Ballot promised, Ballot acceptedIn, @Nullable Decree accepted) {
  public static final Vote NONE = new Vote(Ballot.NONE, Ballot.NONE, null);

  /** Whichever of the two has accepted in the higher ballot. */
  public Vote orLater(Vote other) {
    return other.acceptedIn.above(acceptedIn) ? other : this;
  }
}
