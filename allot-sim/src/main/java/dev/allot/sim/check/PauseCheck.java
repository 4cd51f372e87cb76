package dev.allot.sim.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact;
import dev.allot.shard.ShardFacts;
import dev.allot.shard.model.Claim;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.AgreedView;
import dev.allot.view.ShardRestore;
import java.util.HashSet;
import java.util.Set;

/**
 * No term that begins once a pool has gone back in time grants a task before the operator's word.
 * It does not read the pool's own record of the pause, which a bug could leave out.
 */
public final class PauseCheck implements Observer {
  private static final long NEVER = Long.MAX_VALUE;

  private final Set<ShardRestore> restores = new HashSet<>();
  private final SetMultimap<Integer, Long> claims = HashMultimap.create();
  private long pausedInEpoch = NEVER;

  /** Call it before the operator's word is sent. */
  public void resumed() {
    pausedInEpoch = NEVER;
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    switch (fact) {
      case MembershipFact.RecoveryForced(AgreedView view) -> wentBackIn(view);
      case MembershipFact.ViewInstalled(AgreedView view)
          when restores.addAll(view.poolConfig().restores()) ->
          wentBackIn(view);
      case ShardFacts.Opened opened ->
          opened.state().claims().forEach(claim -> claims.put(opened.shard(), claim.number()));
      case ShardFacts.Committed batch -> {
        for (Claim claim : batch.changes().claims()) {
          if (claim.worker() != null && claims.put(batch.shard(), claim.number())) {
            Promise.PAUSE.require(
                batch.term() < pausedInEpoch,
                "the pool went back in epoch %d and is not resumed, but shard %d granted %s",
                pausedInEpoch,
                batch.shard(),
                claim);
          }
        }
      }
      default -> {}
    }
  }

  private void wentBackIn(AgreedView view) {

    pausedInEpoch = Math.min(pausedInEpoch, view.epoch());
  }
}
