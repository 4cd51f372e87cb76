package dev.allot.view;

import dev.allot.api.Since;
import dev.allot.env.PeerId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a worker-only peer is told of a view, besides the configuration and its own entry. It names
 * no other worker, so it neither grows with the fleet nor changes when workers come and go.
 *
 * @param owners each shard's set, with only the owner's seat
 */
public record Excerpt(Keepers keepers, List<ReplicaSet> owners) {
  private static final int ALL_STABLE_UP_TO = 64;

  /**
   * The stable peers that a worker may have to reach.
   *
   * @param members the voters and the owners, or all if they are few
   * @param large see {@link View#large}
   * @param roomy see {@link View#roomy}; null if not
   */
  public record Keepers(
      List<Member> members,
      List<PeerId> voters,
      List<Member> stoppedVoters,
      List<ShardTable.TightDisk> tightDisks,
      List<Ancestry.Restart> restarts,
      boolean large,
      @Since(7) @Nullable Boolean roomy) {}

  public static Excerpt of(AgreedView view) {
    List<ReplicaSet> owners = view.shards().sets().stream().map(ReplicaSet::withOwnerOnly).toList();
    Set<PeerId> needed = new HashSet<>(view.voterIds());
    owners.forEach(set -> needed.add(set.owner()));
    List<Member> stable = view.roster().stable();
    List<Member> members =
        stable.size() <= ALL_STABLE_UP_TO
            ? stable
            : stable.stream().filter(member -> needed.contains(member.id())).toList();
    return new Excerpt(
        new Keepers(
            members,
            view.voterIds(),
            view.stoppedVoters(),
            view.shards().tightDisks(),
            view.ancestry().restarts(),
            view.large(),
            view.roomy() ? Boolean.TRUE : null),
        owners);
  }
}
