package dev.allot.view;

import static java.util.Objects.requireNonNullElse;

import dev.allot.env.PeerId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The step from one view to the next: what the voters agree on, and what peers pass along.
 *
 * @param id random; also the id of the view that it makes
 * @param parent the id of the view that it follows, or zero at founding
 * @param members those admitted, and those whose state changes
 * @param voters all the voters, or none if they stay as they are
 * @param poolConfig the first configuration, at founding only
 * @param wallMs by its proposer's clock, only for people to read; 0 at founding and in data format
 *     2
 * @param afterRestart whether its proposer was no member; see {@link Ancestry}
 * @param excused peers that are {@link View#away}, and are no longer waited for
 */
public record Decree(
    long id,
    long parent,
    long epoch,
    List<Member> members,
    List<PeerId> removed,
    List<PeerId> voters,
    List<ShardChange> shards,
    List<PeerId> sidelined,
    List<ConfigAmendment> amendments,
    @Nullable PoolConfig poolConfig,
    List<ShardTable.TightDisk> tightDisks,
    long wallMs,
    boolean afterRestart,
    List<PeerId> excused) {

  public Decree {
    tightDisks = requireNonNullElse(tightDisks, List.of());
    excused = requireNonNullElse(excused, List.of());
  }

  /** A shard's new replicas. */
  public record ShardChange(int shard, ReplicaSet set) {}

  public boolean forgets(long disk) {
    return amendments.stream()
        .map(ConfigAmendment::lostDisk)
        .anyMatch(lost -> lost != null && lost.disk() == disk);
  }

  /** A rough measure of its size, in members. */
  public int weight() {
    return 1
        + members.size()
        + removed.size()
        + shards.size()
        + amendments.stream().mapToInt(ConfigAmendment::weight).sum();
  }
}
