package dev.allot.shard;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.ledger.Purse;
import dev.allot.meter.Run;
import dev.allot.replication.ShardLog;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.Backlog.Refusal;
import dev.allot.scheduler.Ring;
import dev.allot.shard.claim.Claims;
import dev.allot.shard.claim.Retries;
import dev.allot.shard.model.Claim;
import dev.allot.shard.queue.LanePart;
import dev.allot.shard.queue.LaneQueues;
import dev.allot.shard.queue.OpenTask;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Shows the scheduler one lane's tasks on a shard, and carries out its orders. */
public final class LaneBacklog implements Backlog {
  private static final Comparator<Line> ORDER =
      Comparator.comparing(line -> ((Head) line).queue, TaskQueue.ORDER);

  /** A lane starts no more while its large tasks of this size wait for their claims' commit. */
  private static final int MOST_UNSENT_BYTES = 512 << 10;

  private static final int LARGE_BYTES = 8 << 10;

  /** Runs that began together are due their top-ups together. The rest wait for later batches. */
  private static final int CLAIMS_IN_A_BATCH = 1_000;

  private static final int LEAST_TOP_UPS = 100;

  private final ShardState state;
  private final ShardBatch batch;
  private final ShardLog log;
  private final Claims claims;
  private final LanePart lanePart;
  private final Loop loop;
  private final SequencedMap<Run, Long> topUpsLeft = new LinkedHashMap<>();
  private Runnable onChange = () -> {};
  private long unsentBytes;

  public LaneBacklog(
      ShardState state,
      ShardBatch batch,
      ShardLog log,
      Claims claims,
      LanePart lanePart,
      Loop loop) {
    this.state = state;
    this.batch = batch;
    this.log = log;
    this.claims = claims;
    this.lanePart = lanePart;
    this.loop = loop;
  }

  @Override
  public List<Line> lines() {
    List<Line> lines = new ArrayList<>(1);
    for (LaneQueues.OfShape group : lanePart.waiting().shapes()) {
      TaskQueue first = group.first();
      if (first != null) {
        long parked = lanePart.waiting().parked().startableTasks(group.shape());
        lines.add(new Head(first, group.startableTasks() + parked));
      }
    }
    lines.sort(ORDER);
    return lines;
  }

  @Override
  public long waitingTasks() {
    return lanePart.waitingTasks();
  }

  @Override
  public void watch(Runnable listener) {
    onChange = listener;
    lanePart.waiting().onChange(listener);
  }

  @Override
  public boolean canFund() {
    return batch.writable()
        && log.room().atLeast(Room.LOW)
        && claims.mayGrant()
        && unsentBytes < MOST_UNSENT_BYTES
        && !state.awaitsResume
        && !state.awaitingControls.contains(lanePart.lane())
        && lanePart.purse().canRaise(Purse.DEPOSIT_MS);
  }

  @Override
  public void renew(Run run, Standing standing, long topUpMs) {
    if (topUpMs == 0 || (topUpsLeft.isEmpty() && state.claimsChanged() < CLAIMS_IN_A_BATCH)) {
      renewNow(run, standing, topUpMs);
      return;
    }
    if (topUpsLeft.isEmpty()) {
      batch.afterCommit(this::topUpSome);
    }
    topUpsLeft.put(run, topUpMs);
  }

  private void topUpSome() {
    int most = Math.max(LEAST_TOP_UPS, CLAIMS_IN_A_BATCH - state.claimsChanged());
    for (int i = 0; i < most && !topUpsLeft.isEmpty(); i++) {
      Map.Entry<Run, Long> next = topUpsLeft.pollFirstEntry();
      Run run = next.getKey();
      Claim claim = state.claims.get(run.task());
      if (claim != null
          && claim.number() == run.claim()
          && claim.holdsSlots()
          && run.worker().equals(claim.worker())
          && !run.silent()) {
        Standing told = lanePart.meter().standing(run.claim());
        if (told != null) {
          renewNow(run, told, next.getValue());
        }
      }
    }
    if (!topUpsLeft.isEmpty()) {
      batch.afterCommit(this::topUpSome);
    }
  }

  private void renewNow(Run run, Standing standing, long topUpMs) {
    if (batch.writable() && log.room().atLeast(Room.RESERVE)) {
      claims.renew(run, standing, topUpMs);
    }
  }

  @Override
  public void accrueDue(double ms) {
    lanePart.dueMs += ms;

    state.changed(lanePart);
  }

  @Override
  public List<Refusal> takeRefusals() {
    List<Refusal> refusals = List.copyOf(lanePart.refusals);
    lanePart.refusals.clear();
    return refusals;
  }

  private final class Head implements Line {
    private final TaskQueue queue;
    private final Shape shape;
    private final long tasks;
    private @Nullable OpenTask task;

    Head(TaskQueue queue, long tasks) {
      this.queue = queue;
      this.tasks = tasks;
      shape = lanePart.shapeOf(queue);
    }

    @Override
    public Shape shape() {
      return shape;
    }

    @Override
    public long tasks() {
      return tasks;
    }

    @Override
    public int priority() {
      return queue.priority();
    }

    @Override
    public @Nullable NextJob job() {
      return new NextJob(queue.key().job().hashCode(), LaneQueues.runningAlike(queue));
    }

    @Override
    public long point() {
      OpenTask first = first();
      return first == null
          ? 0
          : Ring.pointOf(requireNonNullElse(first.spec().affinity(), first.spec().key()));
    }

    @Override
    public boolean near() {
      OpenTask first = first();
      return first != null && first.spec().affinity() != null;
    }

    @Override
    public boolean shuns(PeerId worker, int fittingPeers) {
      if (claims.absent(worker)) {
        return true;
      }
      if (shape.isGang()) {
        // Nothing tells which of its peers was at fault.
        return false;
      }
      if (queue.failing != null
          && queue.failing.avoids(worker, fittingPeers, queue.running, loop.nowMs())) {
        return true;
      }
      return !queue.returned.isEmpty()
          && Retries.shuns(
              requireNonNull(state.claims.get(queue.returned.iterator().next())),
              worker,
              fittingPeers,
              loop.wallMs());
    }

    @Override
    public void grant(PeerId worker, int slots, Standing standing, Urgency urgency, long offer) {
      // A worker that has made no offer keeps no room for it meanwhile.
      claims.inItsTime(
          offer == Offer.NONE ? null : standing,
          () -> batch.guarded(() -> start(worker, slots, standing, urgency, offer, null)));
      state.changed(lanePart);
    }

    @Override
    public void grant(List<Member> members, Standing standing) {
      PeerId first = members.getFirst().id();
      int slots = members.stream().mapToInt(shape::slotsOn).sum();
      batch.guarded(() -> start(first, slots, standing, Urgency.INSISTS, Offer.NONE, members));
      state.changed(lanePart);
    }

    private void start(
        PeerId worker,
        int slots,
        Standing standing,
        Urgency urgency,
        long offer,
        @Nullable List<Member> gang) {
      OpenTask next = first();
      int bytes = next == null ? 0 : next.bytes();
      claims.grant(queue, worker, slots, standing, urgency, offer, gang);
      if (bytes >= LARGE_BYTES) {
        unsentBytes += bytes;
        batch.afterCommit(
            () -> {
              unsentBytes -= bytes;
              onChange.run();
              batch.use();
            });
      }
    }

    private @Nullable OpenTask first() {
      task = task == null ? queue.peek() : task;
      return task;
    }
  }
}
