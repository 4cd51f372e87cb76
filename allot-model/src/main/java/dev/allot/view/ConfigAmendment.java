package dev.allot.view;

import dev.allot.api.Lanes;
import dev.allot.api.Since;
import dev.allot.ledger.Mint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to the {@link PoolConfig}. It carries its outcome, which its proposer alone works out,
 * so peers of different releases cannot make different views of one decree.
 */
public sealed interface ConfigAmendment extends Amendment {
  /** A rough measure of its size, in members. */
  default int weight() {
    return 16;
  }

  default Revision.@Nullable LostDisk lostDisk() {
    return this instanceof Revised change ? change.parts().lostDisk() : null;
  }

  /** The totals after another round. It applies only if that round is the next. */
  record Minted(Mint mint) implements ConfigAmendment {}

  /**
   * A change of lanes, tokens or settings. It applies only to the revision it was made for.
   *
   * @param id lets the proposer see that its own change was the one applied
   */
  record Revised(long fromRevision, long id, Revision parts) implements ConfigAmendment {
    @Override
    public int weight() {
      int lanes = parts.lanes() == null ? 0 : parts.lanes().lanes().size();
      int tokens = parts.tokens() == null ? 0 : parts.tokens().size();
      int cordons = parts.cordons() == null ? 0 : parts.cordons().size();
      return ConfigAmendment.super.weight() + lanes + tokens + cordons + parts.audit().size();
    }
  }

  /** The same cordons, with their peers' present disks and node ids. It is no new revision. */
  record CordonsMoved(List<Member> cordons) implements ConfigAmendment {}

  /** A forced recovery passes over the revisions and serials that lost views may have used. */
  record Leap(int steps) implements ConfigAmendment {}

  /** A view or a shard was forced, so shards may have forgotten what they gave out. */
  record Recovered(long epoch) implements ConfigAmendment {}

  /** The record of what its decree does. Only the decree's proposer makes one. */
  record AuditNoted(AuditRecord entry) implements ConfigAmendment {}

  /** A shard has committed these records, so the configuration need not keep them. */
  record AuditArchived(List<AuditStamp> stamps) implements ConfigAmendment {}

  /** A store has the pool's mark, so no peer may give it to another. */
  @Since(6)
  record FileStoreTaken() implements ConfigAmendment {}

  /** A backup has been read to its end. It applies only if so many were read before. */
  @Since(6)
  record BackupRead(long after, long id) implements ConfigAmendment {}

  /** Its client has it on a disk. It applies only to the newest backup. */
  @Since(6)
  record BackupSaved(long id) implements ConfigAmendment {}

  /** A backup that holds its files has been saved, so none of 0.8.0 is kept for any more. */
  @Since(7)
  record BackupsReleased() implements ConfigAmendment {}

  /** Replaces {@link PoolConfig#wrappedKeys}, if they are still those that its proposer saw. */
  @Since(6)
  record KeysWrapped(List<String> before, List<String> after) implements ConfigAmendment {}

  /** A round as 0.3.0 stored it. Nothing proposes one; see {@link StoredInputs}. */
  record MintRound(long round, List<Long> needs) implements ConfigAmendment {}

  /** A revision as 0.3.0 stored it. Nothing proposes one; see {@link StoredInputs}. */
  record Revise(
      long fromRevision,
      long id,
      @Nullable Lanes lanes,
      @Nullable List<PoolConfig.TeamToken> tokens)
      implements ConfigAmendment {}
}
