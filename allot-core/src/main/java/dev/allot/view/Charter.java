package dev.allot.view;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Lanes;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Mint;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the view that says who may use how much.
 *
 * @param revision counts admins' changes
 * @param recentChanges the ids of the last few of them
 */
public record Charter(
    LaneTree lanes,
    Mint mint,
    String adminTokenHash,
    List<TeamToken> tokens,
    long revision,
    List<Long> recentChanges) {
  private static final int CHANGES_REMEMBERED = 64;

  /** A token for a subtree of lanes. Only its hex SHA-256 is kept. */
  public record TeamToken(String name, String lane, String hash) {}

  public static Charter founding(Lanes lanes, String adminTokenHash, int shards, int slots) {
    return new Charter(
        LaneTree.of(lanes, shards),
        Mint.founding(shards, slots),
        adminTokenHash,
        List.of(),
        0,
        List.of());
  }

  public @Nullable TeamToken token(String hash) {
    return tokens.stream().filter(token -> token.hash().equals(hash)).findFirst().orElse(null);
  }

  /** Returns this very object if the amendment changes nothing. */
  public Charter amend(CharterAmendment amendment, int slots) {
    return switch (amendment) {
      case CharterAmendment.Minted(Mint next) when next.round() == mint.round() + 1 ->
          new Charter(lanes, next, adminTokenHash, tokens, revision, recentChanges);
      case CharterAmendment.MintRound old -> amend(StoredInputs.outcome(old, mint, slots), slots);
      case CharterAmendment.Revise change when change.fromRevision() == revision -> revise(change);
      default -> this;
    };
  }

  private Charter revise(CharterAmendment.Revise change) {
    List<Long> changes =
        Stream.concat(Stream.of(change.id()), recentChanges.stream())
            .limit(CHANGES_REMEMBERED)
            .toList();
    return new Charter(
        change.lanes() == null ? lanes : lanes.edit(change.lanes(), mint.mintedMs().size()),
        mint,
        adminTokenHash,
        requireNonNullElse(change.tokens(), tokens),
        revision + 1,
        changes);
  }
}
