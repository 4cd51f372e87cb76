package dev.allot.scheduler;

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
import dev.allot.scheduler.budget.BudgetedPart;
import dev.allot.scheduler.budget.BudgetedParts;
import dev.allot.scheduler.decider.DeciderMail;
import dev.allot.scheduler.decider.Deciders;
import dev.allot.scheduler.decider.PartOrder;
import dev.allot.scheduler.decider.PartReport;
import dev.allot.scheduler.decider.PassedOffer;
import dev.allot.scheduler.decider.PoolPicture;
import dev.allot.task.Offer;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.TaskRef;
import dev.allot.task.Urgency;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.ManualLoop;
import dev.allot.view.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The owner of the only shard, which decides for every lane. Its workers answer nothing. */
final class SchedulerRig implements DeciderMail {
  private static final PeerId SELF = new PeerId(1);

  final ManualLoop loop = new ManualLoop();
  final Ledger ledger = new Ledger();
  final List<Grant> grants = new ArrayList<>();
  final LaneTree tree;
  int declined;
  boolean stopped;

  /** The backlogs throw at this call of theirs, counting down from now. */
  int callsUntilError = Integer.MAX_VALUE;

  private final PoolPicture pool;
  private final Deciders deciders;
  private final BudgetedParts parts;
  private final List<Team> teams = new ArrayList<>();
  private final Deque<Runnable> mail = new ArrayDeque<>();
  private @Nullable PartReport lastReport;
  private long claims;

  private static final class PlantedError extends RuntimeException {}

  record Grant(
      Team team, long claim, PeerId worker, Standing standing, Urgency urgency, long atMs) {}

  SchedulerRig(Map<String, Lanes.Node> lanes, List<Member> members) {
    tree = LaneTree.of(new Lanes(lanes), 1);
    pool = new PoolPicture(tree, () -> true);
    pool.follow(tree, Ring.of(members), List.of(SELF));
    deciders = new Deciders(SELF, loop, new SplittableRandom(1), pool, this, () -> {});
    parts = new BudgetedParts(pool, deciders, this, loop, this::guarded);
    ledger.merge(new Counter(Account.MINT, Account.root(0), Long.MAX_VALUE / 4));
  }

  private void guarded(int shard, Runnable work) {
    try {
      if (!stopped) {
        work.run();
      }
    } catch (PlantedError _) {
      stopped = true;
      mail.add(() -> teams.forEach(team -> parts.remove(team.part)));
    }
  }

  static List<Member> peers(int count, int slots) {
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

  /** Runs rounds until all mail is read. */
  void round(Offer... offers) {
    List.of(offers).forEach(offer -> parts.offered(offer, -1));
    do {
      while (!mail.isEmpty()) {
        mail.removeFirst().run();
      }
      parts.round();
      deciders.round();
    } while (!mail.isEmpty());
  }

  /** Has each lane report, and gossip tell of it at once. */
  void tick() {
    teams.forEach(team -> parts.tick(team.part, false));
    round();
    pool.hear(deciders.tick(), List.of());
    deciders.gossipHeard();
    round();
  }

  /** Another peer decides for a while, and this one does not tick. One report still reaches it. */
  void standAsideForMs(long ms) {
    follow(new PeerId(2));
    deciders.hear(SELF, requireNonNull(lastReport));
    loop.runForMs(ms);
    follow(SELF);
  }

  private void follow(PeerId decider) {
    pool.follow(tree, pool.ring(), List.of(decider));
    deciders.viewChanged((_, _) -> true);
  }

  @Override
  public void report(PeerId decider, PartReport report) {
    lastReport = report;
    mail.add(() -> deciders.hear(SELF, report));
  }

  @Override
  public void order(PartOrder order) {
    mail.add(() -> parts.obey(SELF, order));
  }

  @Override
  public void pass(PeerId decider, PassedOffer offer) {
    mail.add(() -> deciders.place(offer));
  }

  @Override
  public void tell(PeerId worker, WorkerMessage message) {
    declined += message instanceof WorkerMessage.Declined back ? back.slots() : 0;
  }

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
    final BudgetedPart part;
    final Deque<String> tasks = new ArrayDeque<>();
    boolean near;
    private Runnable onChange = () -> {};

    Team(String path) {
      lane = requireNonNull(tree.open(path)).id();
      purse = new Purse(ledger, 0, lane);
      purse.follow(tree.lineage(lane));
      part = parts.add(0, lane, purse, meter, this, _ -> Long.MAX_VALUE);
      teams.add(this);
    }

    void add(int count, String prefix) {
      IntStream.range(0, count).forEach(i -> tasks.add(prefix + i));
      onChange.run();
    }

    void finish(Grant grant) {
      purse.settle(Purse.DEPOSIT_MS, loop.nowMs() - grant.atMs());
      meter.close(grant.claim());
      onChange.run();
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
    public void watch(Runnable watcher) {
      onChange = watcher;
    }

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
      return List.of();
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
    public void grant(List<Member> members, Standing standing) {
      throw new UnsupportedOperationException("gangs have stories of their own");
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
