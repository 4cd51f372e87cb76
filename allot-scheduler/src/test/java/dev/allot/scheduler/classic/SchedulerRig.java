package dev.allot.scheduler.classic;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Lanes;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.ledger.Ledger;
import dev.allot.ledger.Purse;
import dev.allot.meter.Meter;
import dev.allot.meter.Run;
import dev.allot.scheduler.Backlog;
import dev.allot.scheduler.Ring;
import dev.allot.scheduler.ShapeDemand;
import dev.allot.task.Obstacle;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.TaskRef;
import dev.allot.task.Urgency;
import dev.allot.testkit.ManualLoop;
import dev.allot.view.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A scheduler that owns the only shard, with no pool around it. */
public final class SchedulerRig implements Scheduler.Outbox {
  final ManualLoop loop = new ManualLoop();
  final Ledger ledger = new Ledger();
  final List<Grant> grants = new ArrayList<>();
  final LaneTree tree;
  final Scheduler scheduler;
  int declined;
  int passed;
  boolean hasOtherOwners;
  boolean stopped;

  /** The backlogs throw at this call of theirs, counting down from now. */
  int callsUntilError = Integer.MAX_VALUE;

  private long claims;

  private static final class PlantedError extends RuntimeException {}

  record Grant(
      Team team, long claim, PeerId worker, Standing standing, Urgency urgency, long atMs) {}

  SchedulerRig(Map<String, Lanes.Node> lanes, List<Member> members) {
    tree = LaneTree.of(new Lanes(lanes), 1);
    scheduler = new Scheduler(loop, new SplittableRandom(1), tree, this::guarded);
    scheduler.viewChanged(tree, members, List.of());
    ledger.merge(new Counter(Account.MINT, Account.root(0), Long.MAX_VALUE / 4));
  }

  private <T> @Nullable T guarded(int shard, Supplier<@Nullable T> work) {
    try {
      return stopped ? null : work.get();
    } catch (PlantedError _) {
      stopped = true;
      return null;
    }
  }

  public static List<Member> peers(int count, int slots) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(
            i ->
                new Member(
                    new PeerId(i),
                    new Address("m" + i, 1),
                    i,
                    slots,
                    List.of(),
                    "",
                    Member.State.UP))
        .toList();
  }

  /** What gossip tells of a lane part with a backlog. */
  static LanePartLoad load(
      int lane,
      float serving,
      float held,
      long demand,
      List<ShapeDemand> special,
      List<LanePartLoad.Want> wants,
      @Nullable Obstacle obstacle) {
    return new LanePartLoad(
        lane,
        serving,
        0,
        held,
        held,
        0,
        -1,
        0,
        demand,
        special,
        2_000,
        0,
        null,
        Long.MAX_VALUE,
        0,
        false,
        false,
        false,
        false,
        false,
        obstacle,
        wants);
  }

  void round(Offer... offers) {
    scheduler.round(() -> List.of(offers), this);
  }

  @Override
  public void pass(int shard, Offer offer) {
    if (!hasOtherOwners) {
      throw new AssertionError("there is no other owner");
    }
    passed += offer.slots();
  }

  @Override
  public void decline(Offer offer, boolean poolFull) {
    declined += offer.slots();
  }

  @Override
  public void announce(int shard, LanePartLoad.Want want) {}

  private void called() {
    if (--callsUntilError == 0) {
      throw new PlantedError();
    }
  }

  /** A lane's plain tasks, each known only by the text that places it. */
  final class Team implements Backlog, Backlog.Line {
    final int lane;
    final Purse purse;
    final Meter meter = new Meter(loop);
    final ScheduledPart lanePart;
    final Deque<String> tasks = new ArrayDeque<>();
    boolean near;
    private final List<Refusal> refusals = new ArrayList<>();

    Team(String path) {
      lane = requireNonNull(tree.open(path)).id();
      purse = new Purse(ledger, 0, lane);
      purse.follow(tree.lineage(lane));
      lanePart = scheduler.add(0, lane, purse, meter, this, _ -> Long.MAX_VALUE);
    }

    void add(int count, String prefix) {
      IntStream.range(0, count).forEach(i -> tasks.add(prefix + i));
    }

    @Nullable LanePartLoad tick() {
      return scheduler.tick(lanePart, false);
    }

    void finish(Grant grant) {
      purse.settle(Purse.DEPOSIT_MS, loop.nowMs() - grant.atMs());
      meter.close(grant.claim());
    }

    void refuse(Grant grant, Obstacle obstacle) {
      finish(grant);
      refusals.add(new Refusal(grant.worker(), Shape.PLAIN, obstacle));
    }

    @Override
    public List<Line> lines() {
      called();
      return tasks.isEmpty() ? List.of() : List.of(this);
    }

    @Override
    public long waitingTasks() {
      return tasks.size();
    }

    @Override
    public void watch(Runnable onChange) {}

    @Override
    public boolean canFund() {
      called();
      return true;
    }

    @Override
    public void renew(Run run, Standing standing, long topUpMs) {}

    @Override
    public void accrueDue(double ms) {}

    @Override
    public List<Refusal> takeRefusals() {
      List<Refusal> taken = List.copyOf(refusals);
      refusals.clear();
      return taken;
    }

    @Override
    public Shape shape() {
      return Shape.PLAIN;
    }

    @Override
    public long tasks() {
      return tasks.size();
    }

    @Override
    public long point() {
      called();
      return Ring.pointOf(tasks.getFirst());
    }

    @Override
    public int priority() {
      return 0;
    }

    @Override
    public boolean near() {
      return near;
    }

    @Override
    public boolean shuns(PeerId worker, int fittingPeers) {
      called();
      return false;
    }

    @Override
    public void grant(PeerId worker, int slots, Standing standing, Urgency urgency, long offer) {
      called();
      tasks.removeFirst();
      purse.deposit(Purse.DEPOSIT_MS);
      meter.open(
          new Run(new TaskRef(lane, claims), ++claims, worker, 1, Shape.PLAIN, loop.nowMs()),
          Purse.DEPOSIT_MS,
          0);
      grants.add(new Grant(this, claims, worker, standing, urgency, loop.nowMs()));
    }
  }
}
