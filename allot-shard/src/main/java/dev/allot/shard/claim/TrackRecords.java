package dev.allot.shard.claim;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Task;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.shard.model.Claim;
import dev.allot.task.Outcome;
import dev.allot.task.TrackRecord;
import dev.allot.view.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How commands have fared on all the shards of one owner. A worker alone cannot tell its own
 * sickness from many teams that fail anywhere. See journal/sick-workers.md.
 */
public final class TrackRecords {
  /** A command works once it has run for twice as long as the last that failed, and this more. */
  private static final long MARGIN_MS = 1_000;

  /** While other workers fail commands too, older successes may be from before a common fault. */
  private static final long FRESH_MS = 30_000;

  /** Two of a suspect's longest pauses. */
  private static final long FAILING_FOR_MS = 120_000;

  private static final int WATCHED_PER_LANE = 4;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Loop loop;
  private final Router router;
  private final Map<Integer, History> lanes = new HashMap<>();

  /** The workers whose latest command failed, oldest first. */
  private final LinkedHashMap<PeerId, Failure> failing = new LinkedHashMap<>();

  private long failingSlots;

  private record Failure(long atMs, int workerSlots) {}

  private record Grant(int shard, long claim) {}

  private static final class History {
    final LinkedHashMap<Grant, Long> watchedSinceMs = new LinkedHashMap<>();
    long workedAtMs = NEVER;
    long failedAtMs = NEVER;
    long failureTookMs;
    @Nullable PeerId failedOn;

    void catchUp(long nowMs) {
      while (!watchedSinceMs.isEmpty()) {
        long lastedAtMs = watchedSinceMs.firstEntry().getValue() + 2 * failureTookMs + MARGIN_MS;
        if (lastedAtMs > nowMs) {
          return;
        }
        workedAtMs = Math.max(workedAtMs, lastedAtMs);
        watchedSinceMs.pollFirstEntry();
      }
    }
  }

  public TrackRecords(Loop loop, Router router) {
    this.loop = loop;
    this.router = router;
  }

  /** Notes the grant of a command, and answers what its worker should know, if anything. */
  @Nullable TrackRecord granted(int lane, int shard, long claim, PeerId worker) {
    long nowMs = loop.nowMs();
    History history = lanes.computeIfAbsent(lane, _ -> new History());
    history.catchUp(nowMs);
    if (history.watchedSinceMs.size() < WATCHED_PER_LANE) {
      history.watchedSinceMs.put(new Grant(shard, claim), nowMs);
    }
    while (!failing.isEmpty() && nowMs - failing.firstEntry().getValue().atMs() > FAILING_FOR_MS) {
      acquit(failing.firstEntry().getKey());
    }
    int others = failing.size() - (failing.containsKey(worker) ? 1 : 0);
    if (history.workedAtMs > history.failedAtMs) {
      return others == 0 || nowMs - history.workedAtMs < FRESH_MS ? TrackRecord.WORKS : null;
    }
    boolean alone = slotsOf(worker) == router.view().slots();
    boolean failedElsewhere =
        history.failedOn != null && (alone || !worker.equals(history.failedOn));
    return failedElsewhere && 2 * failingSlots > router.view().slots()
        ? TrackRecord.FAILS_ANYWHERE
        : null;
  }

  void ended(int lane, int shard, Claim claim, Outcome outcome) {
    PeerId worker = requireNonNull(claim.worker());
    int slots = claim.slots();
    History history = lanes.get(lane);
    if (history == null) {
      return;
    }
    history.watchedSinceMs.remove(new Grant(shard, outcome.claim()));
    if (outcome.failedQuickly(slots)) {
      history.failedAtMs = loop.nowMs();
      history.failureTookMs = outcome.meteredMs() / slots;
      history.failedOn = worker;
      acquit(worker);
      failing.put(worker, new Failure(loop.nowMs(), slotsOf(worker)));
      failingSlots += slotsOf(worker);
    } else if (outcome.kind() == Outcome.Kind.RAN && outcome.ending() == Task.State.SUCCEEDED) {
      history.workedAtMs = loop.nowMs();
      acquit(worker);
    }
  }

  private void acquit(PeerId worker) {
    Failure failure = failing.remove(worker);
    failingSlots -= failure == null ? 0 : failure.workerSlots();
  }

  private int slotsOf(PeerId worker) {
    Member member = router.view().member(worker);
    return member == null ? 0 : member.slots();
  }
}
