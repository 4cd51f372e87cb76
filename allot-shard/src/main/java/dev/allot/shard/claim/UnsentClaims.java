package dev.allot.shard.claim;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EvictingQueue;
import dev.allot.env.Loop;
import dev.allot.routing.Router;
import dev.allot.task.Assignment;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The claims of this term that no worker has been sent. Only this owner knows that, so it tells the
 * next, which would otherwise wait for each silent worker's removal.
 */
public final class UnsentClaims {
  private static final int MOST_TAKEN_BACK = 256;
  private static final long FIRST_TELLING_MS = 20;
  private static final long LAST_TELLING_MS = 3000;

  private final Map<Long, TaskRef> held = new LinkedHashMap<>();

  /** The batch that takes a claim back may not commit. */
  private final Queue<Outcome> takenBack = EvictingQueue.create(MOST_TAKEN_BACK);

  private boolean handedOver;

  UnsentClaims() {}

  void add(Assignment assignment) {
    held.put(assignment.claim(), assignment.task());
  }

  void sent(Assignment assignment) {
    checkState(!handedOver, "a closed shard sends no orders");
    held.remove(assignment.claim());
  }

  void takenBack(Assignment assignment) {
    takenBack.add(givenBack(assignment.claim(), assignment.task()));
    held.remove(assignment.claim(), assignment.task());
  }

  /** Call it once the shard has closed. It repeats itself, as the shard takes a while to open. */
  public void handOver(int shard, Router router, Loop loop) {
    handedOver = true;
    List<Outcome> all = new ArrayList<>(takenBack);
    held.forEach((claim, task) -> all.add(givenBack(claim, task)));
    OwnerMessage.NeverSent word = new OwnerMessage.NeverSent(shard, all);
    for (long ms = FIRST_TELLING_MS; ms <= LAST_TELLING_MS && !all.isEmpty(); ms *= 2) {
      loop.afterMs(ms, () -> router.send(router.ownerOf(shard), word));
    }
  }

  private static Outcome givenBack(long claim, TaskRef task) {
    return Outcome.givenBack(task, claim, null, null);
  }
}
