package dev.allot.replication.state;

import org.jspecify.annotations.Nullable;

/**
 * What one disk holds of one shard.
 *
 * @param horizon the newest state that any of its rows comes from; ahead of its position only in
 *     the middle of a patch
 * @param vouched the newest state that it has been in, which covers all that it acknowledged; ahead
 *     of its position only while a patch has taken it back
 * @param committed an index that was synced on all replicas of some term
 * @param whole false while it has only the rows written since its lineage began, and some older
 */
public record ReplicaState(
    Lineage lineage, Position horizon, Position vouched, long committed, boolean whole) {
  public Position position() {
    return lineage.head();
  }

  /** Whether its rows all belong to one state, which it takes to be a source. */
  public boolean exact() {
    return horizon.equals(position());
  }

  /** The state of an owner's copy once it has written on to that index. */
  public ReplicaState writtenTo(long index) {
    Lineage longer = new Lineage(lineage.starts(), index);
    return new ReplicaState(longer, longer.head(), longer.head(), committed, whole);
  }

  /** The state from which a patch can bring this copy to the source's, or null if none can. */
  public @Nullable Position patchableFrom(ReplicaState source) {
    boolean usable =
        !position().equals(Position.ZERO) && (exact() || source.lineage.contains(horizon));
    return usable ? lineage.fork(source.lineage) : null;
  }
}
