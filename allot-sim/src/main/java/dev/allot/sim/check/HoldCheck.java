package dev.allot.sim.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.env.PeerId;
import dev.allot.shard.ShardFacts;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.QueueRow;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges each committed grant by the holds that clients have been promised. */
public final class HoldCheck implements Observer {

  private final Set<String> held = new HashSet<>();
  private final Map<Integer, Long> terms = new HashMap<>();
  private final SetMultimap<Integer, Long> claims = HashMultimap.create();

  /** Call it when a hold is answered, or before a job is sent held. */
  public void held(String job) {
    held.add(job);
  }

  /** Call it before a release is sent. */
  public void released(String job) {
    held.remove(job);
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFacts.Opened opened) {
      terms.merge(opened.shard(), opened.term(), Math::max);
      opened.state().claims().forEach(claim -> claims.put(opened.shard(), claim.number()));
    } else if (fact instanceof ShardFacts.Committed batch
        // A paused owner may learn of a commit only after the next has taken over.
        && batch.term() >= terms.getOrDefault(batch.shard(), 0L)) {
      for (Claim claim : batch.changes().claims()) {
        if (claim.worker() != null && claims.put(batch.shard(), claim.number())) {
          check(claim, batch.changes().queues());
        }
      }
    }
  }

  private void check(Claim grant, List<QueueRow> changed) {
    for (QueueRow queue : changed) {
      Promise.JOB_HOLD.require(
          queue.id() != grant.task().queue() || !held.contains(queue.key().job()),
          "job %s is held, but got %s",
          queue.key().job(),
          grant);
    }
  }
}
