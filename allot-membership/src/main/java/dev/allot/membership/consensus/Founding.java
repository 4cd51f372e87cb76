package dev.allot.membership.consensus;

import dev.allot.api.Lanes;
import dev.allot.membership.rules.ViewDraft;
import dev.allot.view.Decree;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.List;

/** What a pool is founded on. */
public interface Founding {
  Decree decree(long id, List<Member> founders);

  /** Whether the pool with this view is the one that was asked for. */
  boolean made(View view);

  /** What to say if the peer is in any other pool. */
  String conflict();

  default boolean admits(Member founder) {
    return true;
  }

  /** A lane file. */
  record OnLanes(Lanes lanes, String adminTokenHash, int shards) implements Founding {
    @Override
    public Decree decree(long id, List<Member> founders) {
      return ViewDraft.founding(id, founders, lanes, adminTokenHash, shards);
    }

    @Override
    public boolean made(View view) {
      return view.poolConfig().adminTokenHash().equals(adminTokenHash);
    }

    @Override
    public String conflict() {
      return "the pool has been founded already; if you lack its admin token, run `allot token replace-admin`";
    }
  }

  /** A backup's configuration, in which every shard waits for its rows. */
  record OnBackup(PoolConfig poolConfig, long epoch) implements Founding {
    @Override
    public boolean admits(Member founder) {
      return founder.release().speaks(poolConfig.level());
    }

    @Override
    public Decree decree(long id, List<Member> founders) {
      return ViewDraft.founding(id, epoch, founders, poolConfig);
    }

    @Override
    public boolean made(View view) {
      return poolConfig.restores().stream()
          .allMatch(
              asked ->
                  view.poolConfig().restores().contains(asked)
                      || asked.isDoneIn(view.poolConfig()));
    }

    @Override
    public String conflict() {
      return "this peer is in a pool already, and a restore never overwrites one; start peers on empty data folders, or refill a destroyed shard with --shard";
    }
  }
}
