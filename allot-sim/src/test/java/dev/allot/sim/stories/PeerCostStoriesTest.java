package dev.allot.sim.stories;

import static dev.allot.sim.stories.Stage.lane;
import static dev.allot.sim.stories.Stage.peers;
import static dev.allot.sim.stories.Stage.sleep;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.dispatch.DispatchMessage;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.replication.ReplicationMessage;
import dev.allot.routing.RoutingMessage;
import dev.allot.task.OwnerMessage;
import dev.allot.task.WorkerMessage;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a stable peer is sent must go with what happens, and not with what there is. */
class PeerCostStoriesTest implements Observer {
  private static final long HOUR_MS = 3_600_000;

  private final Multiset<Kind> sent = HashMultiset.create();
  private final SplittableRandom random = new SplittableRandom(1);

  private enum Kind {
    PART_REPORT,
    BUDGET,
    LANE_GOSSIP,
    PROGRESS,
    CHECK,
    SPARE,
    PARCEL
  }

  @Test
  @Tag("sweep")
  void lanesInWhichNothingHappensAreSeldomHeardOfAndStillCount() {
    Stage stage = manyLanes(1_800, 120);
    fill(stage, 1_800, 8, _ -> HOUR_MS);
    stage.world.runForMs(25_000);
    countFor(stage, 8_000);

    // Two of each lane's three shards are on other peers than its decider.
    assertThat(sent.count(Kind.PART_REPORT) / 8).isBetween(500, 1_800);
    assertThat(sent.count(Kind.BUDGET) / 8).isBetween(500, 1_800);
    assertThat(sent.count(Kind.LANE_GOSSIP) / 8).isBetween(1_800, 3 * 1_800);
    assertThat(stage.slotsUsed(8_000, "t7")).isCloseTo(2, withinPercentage(10));

    // A lane that wakes knows of them all, and takes its share at once, but no more.
    long sentAtMs = stage.world.nowMicros() / 1000;
    stage.submit(3_000, sleep("large", HOUR_MS));
    stage.world.runForMs(15_000);
    assertThat(stage.runs(run -> run.request().lane().equals("large")).getFirst().fromMs())
        .isLessThan(sentAtMs + 100);
    assertThat(stage.slotsUsed(5_000, "large")).isCloseTo(360, withinPercentage(10));
  }

  @Test
  @Tag("sweep")
  void lanesThatRestKeepTheirSharesThroughTheLossOfADecider() {
    Stage stage = manyLanes(900, 60);
    fill(stage, 900, 16, _ -> random.nextLong(20_000, 40_000));
    stage.world.runForMs(40_000);
    Member decider = requireNonNull(stage.view().member(stage.view().shards().set(1).owner()));
    Machine lost = requireNonNull(stage.world.machineAt(decider.address()));
    lost.pause();
    stage.world.runForMs(4_000);
    lost.resume();
    stage.world.runForMs(76_000);

    double mean = stage.slotsUsed(120_000, _ -> true) / 900;
    assertThat(mean).isGreaterThan(0.97 * 2);
    for (int team = 0; team < 900; team += 9) {
      // Ten seconds of lag, which are under 2% of ten minutes.
      assertThat(stage.slotsUsed(120_000, "t" + team)).isCloseTo(mean, withinPercentage(8.5));
    }
  }

  @Test
  void aLongRunInALargePoolIsHeardOfOnceAndNeverAskedAbout() {
    Stage stage = largePool();
    stage.submit(40, sleep("t0", HOUR_MS));
    countFor(stage, 90_000);

    assertThat(sent.count(Kind.CHECK)).isZero();
    assertThat(sent.count(Kind.PROGRESS)).isBetween(30, 45);
  }

  @Test
  void theIdleWorkersOfALargePoolSeldomRepeatThemselvesAndAreFoundAtOnce() {
    Stage stage = largePool();
    countFor(stage, 20_000);
    assertThat(sent.count(Kind.SPARE)).isBetween(40 * 3, 40 * 6);

    stage.submit(5_000, sleep("t0", HOUR_MS));
    stage.world.runForMs(250);
    assertThat(stage.running().size()).isGreaterThan(36 * 50);
    stage.world.runForMs(1_500);
    assertThat(stage.running().size()).isGreaterThanOrEqualTo(40 * 50);
  }

  @Test
  @Tag("sweep")
  void backlogsInALargePoolShareTheirCommitsAndAnUrgentTaskWaitsForNone() {
    Stage stage = largePool();
    fill(stage, 1, 24_000, _ -> random.nextLong(4_000, 6_000));
    stage.world.runForMs(30_000);
    countFor(stage, 10_000);

    assertThat(sent.count(Kind.PARCEL) / (10 * 400.0)).isLessThan(3);
    assertThat(stage.slotsUsed(10_000, "t0")).isGreaterThan(0.99 * 40 * 50);
    for (int i = 0; i < 20; i++) {
      long sentAtMs = stage.world.nowMicros() / 1000;
      String id = stage.submit(1, sleep("large", 10)).getFirst();
      stage.world.runForMs(107);
      assertThat(stage.runs(run -> run.id().equals(id)).getFirst().fromMs())
          .isLessThan(sentAtMs + 8);
    }
  }

  @Test
  @Tag("sweep")
  void aFewEndsOfLongTasksASecondShareTheirCommits() {
    Stage stage = largePool();
    fill(stage, 1, 12_000, _ -> random.nextLong(10_000, 30_000));
    stage.world.runForMs(40_000);
    countFor(stage, 10_000);

    assertThat(sent.count(Kind.PARCEL) / (10 * 100.0)).isLessThan(4);
    assertThat(stage.slotsUsed(10_000, "t0")).isGreaterThan(0.99 * 40 * 50);
  }

  private static Stage largePool() {
    return new Stage(8, lanes(1), peers(40, 50));
  }

  private static Stage manyLanes(int teams, int slotsOfPeer) {
    return new Stage(3, lanes(teams), peers(30, slotsOfPeer));
  }

  private static Map<String, Lanes.Node> lanes(int teams) {
    Map<String, Lanes.Node> lanes = new HashMap<>(Map.of("large", lane(teams / 9.0)));
    for (int team = 0; team < teams; team++) {
      lanes.put("t" + team, lane(1));
    }
    return lanes;
  }

  private static void fill(Stage stage, int teams, int each, IntToLongFunction lengthMs) {
    List<TaskRequest> tasks = new ArrayList<>();
    for (int i = 0; i < teams * each; i++) {
      tasks.add(sleep("t" + i % teams, lengthMs.applyAsLong(i)).withKey("f" + i));
    }
    Lists.partition(tasks, 5_000).forEach(stage::submit);
  }

  private void countFor(Stage stage, long ms) {
    stage.world.watch(this);
    stage.world.runForMs(ms);
  }

  @Override
  public void sent(Machine from, Address to, Envelope envelope) {
    Message body =
        envelope.body() instanceof RoutingMessage.Relay relay && relay.hops() == 1
            ? relay.body()
            : envelope.body();
    switch (body) {
      case DispatchMessage.Letters letters -> {
        sent.add(Kind.PART_REPORT, letters.reports().size());
        sent.add(
            Kind.BUDGET, (int) letters.orders().stream().filter(o -> o.budget() != null).count());
      }
      case DispatchMessage.LoadReport report -> sent.add(Kind.LANE_GOSSIP, report.lanes().size());
      case OwnerMessage.Report report -> sent.add(Kind.PROGRESS, report.progress().size());
      case WorkerMessage.Orders orders -> sent.add(Kind.CHECK, orders.checks().size());
      case OwnerMessage.Spare _ -> sent.add(Kind.SPARE);
      case ReplicationMessage.Parcel _ -> sent.add(Kind.PARCEL);
      default -> {}
    }
  }
}
