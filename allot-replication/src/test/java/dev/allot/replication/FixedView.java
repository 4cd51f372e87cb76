package dev.allot.replication;

import dev.allot.api.Lanes;
import dev.allot.env.PeerId;
import dev.allot.view.Ancestry;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A view with only what replication reads. */
record FixedView(long epoch, SortedMap<PeerId, Member> byId, ShardTable shards, int level)
    implements View {
  private static final PoolConfig CONFIG =
      PoolConfig.founding(
          new Lanes(Map.of("a", Lanes.Node.of(1))), "", 1, 1, 5, new SplittableRandom(1));

  @Override
  public long pool() {
    return 1;
  }

  @Override
  public @Nullable Member member(PeerId id) {
    return byId.get(id);
  }

  @Override
  public Collection<Member> members() {
    return byId.values();
  }

  @Override
  public Ancestry ancestry() {
    return new Ancestry(epoch, List.of());
  }

  @Override
  public int slots() {
    return byId.size();
  }

  @Override
  public PoolConfig poolConfig() {
    return CONFIG;
  }
}
