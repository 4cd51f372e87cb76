package dev.allot.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.allot.api.Lanes;
import dev.allot.env.PeerId;
import dev.allot.ledger.Account;
import dev.allot.task.Occupancy;
import dev.allot.task.Offer;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.view.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private static final long STEP_MS = 50;
  private static final long REQUEST_MS = 10_000;
  private static final int SLOTS = 60;

  /** Lag counts as if each lane were due this much more. */
  private static final double COARSE_SLOTS = 0.12;

  @Test
  void anErrorAtAnyStepOfARoundStopsOnlyItsShardAndLosesNoOfferedSlot() {
    for (int call = 1; call <= 30; call++) {
      SchedulerRig rig =
          new SchedulerRig(Map.of("a", Lanes.Node.of(1)), SchedulerRig.peers(1, SLOTS));
      backlog(rig, Map.of(rig.new Team("a"), (double) SLOTS));
      rig.grants.clear();
      rig.callsUntilError = call;

      rig.round(offer(8));

      assertThat(rig.stopped).as("call %d", call).isTrue();
      assertThat(rig.grants.size() + rig.declined).isGreaterThanOrEqualTo(8);
    }
  }

  @Test
  void aLaneEarnsNothingHereWhileAnotherPeerDecidesForIt() {
    SchedulerRig rig =
        new SchedulerRig(Map.of("a", Lanes.Node.of(1)), SchedulerRig.peers(1, SLOTS));
    SchedulerRig.Team team = rig.new Team("a");
    team.add(10 * SLOTS, "task");
    rig.tick();
    rig.loop.runForMs(STEP_MS);
    rig.tick();

    rig.standAsideForMs(30_000);
    team.purse.delegate(-team.purse.balanceMs() - team.meter.unspentMs());
    for (int i = 0; i < 3; i++) {
      rig.tick();
      rig.loop.runForMs(STEP_MS);
    }

    assertThat(team.purse.balanceMs() + team.meter.unspentMs()).isLessThan(1_000L * SLOTS);
  }

  @Test
  void aWorkerHearsThatALaneOfTheLeastWeightNoLongerPaysForItsFloor() {
    SchedulerRig rig = new SchedulerRig(Map.of("a", Lanes.Node.of(1)), SchedulerRig.peers(1, 1));
    SchedulerRig.Team team = rig.new Team("a");
    team.add(1, "task");
    Standing pays = new Standing(Standing.LEAST_WEIGHT, false, false, true, 0);
    team.grant(new PeerId(1), 1, pays, Urgency.PAYS, Offer.NONE);
    Renewals renewals = new Renewals(team.meter, team);
    renewals.renew(_ -> pays, false, rig.loop.nowMs() + 1_000);

    Standing paysNot = new Standing(Standing.LEAST_WEIGHT, false, false, false, 0);
    renewals.renew(_ -> paysNot, false, rig.loop.nowMs() + 2_000);

    assertThat(team.meter.standing(rig.grants.getFirst().claim())).isEqualTo(paysNot);
  }

  /**
   * The twin is EEVDF as the paper has it. A lane's next request becomes eligible at the virtual
   * time that pays for all it has had and holds, and the earliest deadline goes first.
   */
  @Property(seed = "1", tries = 20)
  void eachFreedSlotGoesToTheEarliestVirtualDeadline(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, Lanes.Node> lanes = new LinkedHashMap<>();
    IntStream.range(0, 5).forEach(i -> lanes.put("l" + i, Lanes.Node.of(random.nextInt(3, 9))));
    double weights = lanes.values().stream().mapToDouble(Lanes.Node::weight).sum();
    SchedulerRig rig = new SchedulerRig(lanes, SchedulerRig.peers(1, SLOTS));
    Map<SchedulerRig.Team, Double> rates = new LinkedHashMap<>();
    lanes.forEach((path, node) -> rates.put(rig.new Team(path), SLOTS * node.weight() / weights));
    backlog(rig, rates);
    Map<SchedulerRig.Team, Long> servedMs = new HashMap<>();
    List<SchedulerRig.Grant> running = new ArrayList<>();
    rig.round(offer(SLOTS - rig.grants.size()));
    running.addAll(rig.grants);

    int checked = 0;
    for (int step = 1; step <= 1_000; step++) {
      rig.loop.runForMs(STEP_MS);
      running.forEach(grant -> servedMs.merge(grant.team(), STEP_MS, Long::sum));
      rig.tick();
      SchedulerRig.Grant ended = running.remove(random.nextInt(running.size()));
      ended.team().finish(ended);
      rig.tick();

      Map<SchedulerRig.Team, Double> deadlines = new HashMap<>();
      rates.forEach(
          (team, rate) -> {
            long held = running.stream().filter(grant -> grant.team().equals(team)).count();
            double lagMs = rate * rig.loop.nowMs() - servedMs.getOrDefault(team, 0L);
            deadlines.put(
                team,
                rig.loop.nowMs()
                    + (held + 0.5) * REQUEST_MS / rate
                    - lagMs / (rate + COARSE_SLOTS));
          });
      int before = rig.grants.size();
      rig.round(offer(1));
      running.addAll(rig.grants.subList(before, rig.grants.size()));

      SchedulerRig.Grant grant = rig.grants.get(before);
      double deadline = deadlines.getOrDefault(grant.team(), Double.NaN);
      double earlyMs = rig.loop.nowMs() + REQUEST_MS - deadline;
      assertThat(deadline).isLessThan(Collections.min(deadlines.values()) + 50);
      if (Math.abs(earlyMs) > 50) {
        assertThat(grant.urgency().atLeast(Urgency.PAYS))
            .isEqualTo(
                earlyMs > 0
                    && grant.team().meter.claimedSlots() - 1
                        < rates.getOrDefault(grant.team(), 0.0));
        checked++;
      }
    }
    assertThat(checked).isGreaterThan(300);
  }

  @Test
  void aWeightStaysANumberWhenALargeDueInACapEnds() {
    Map<String, Lanes.Node> children = Map.of("x", Lanes.Node.of(1), "y", Lanes.Node.of(1));
    Lanes.Node group = new Lanes.Node(1, 200, null, null, children);
    SchedulerRig rig = new SchedulerRig(Map.of("g", group), SchedulerRig.peers(1, 400));
    SchedulerRig.Team x = rig.new Team("g/x");
    SchedulerRig.Team y = rig.new Team("g/y");
    x.add(1_000, "k");
    rig.tick();
    rig.round(offer(200));
    y.add(1_000, "k");
    rig.tick();
    rig.loop.runForMs(10_000);
    rig.tick();

    y.tasks.clear();
    x.finish(rig.grants.getFirst());
    rig.tick();
    rig.round(offer(1));

    assertThat(rig.grants).hasSize(201).noneMatch(grant -> Float.isNaN(grant.standing().weight()));
  }

  @Test
  void allowanceReachesALaneThroughItsGroupByWeight() {
    Lanes.Node group = Lanes.Node.group(3, Map.of("x", Lanes.Node.of(1), "y", Lanes.Node.of(2)));
    SchedulerRig rig =
        new SchedulerRig(
            Map.of("team", group, "other", Lanes.Node.of(1)), SchedulerRig.peers(1, SLOTS));
    SchedulerRig.Team x = rig.new Team("team/x");
    Map<SchedulerRig.Team, Double> rates =
        Map.of(x, 15.0, rig.new Team("team/y"), 30.0, rig.new Team("other"), 15.0);
    backlog(rig, rates);
    rig.round(offer(SLOTS - rig.grants.size()));

    for (int second = 0; second < 100; second++) {
      rig.loop.runForMs(1_000);
      rig.tick();
    }

    // Each has had 100 s of its share.
    Account team = Account.of(Account.Kind.LANE, 0, rig.tree.get(x.lane).parent());
    assertThat(passed(rig, Account.root(0), team)).isCloseTo(45 * 100_000L, withinPercentage(1));
    assertThat(passed(rig, team, Account.of(Account.Kind.LANE, 0, x.lane)))
        .isCloseTo(15 * 100_000L, withinPercentage(1));
  }

  @Test
  void aWakingLaneClaimsItsSureShareWithNoGossipAndNoOffer() {
    SchedulerRig rig =
        new SchedulerRig(
            Map.of("a", Lanes.Node.of(3), "b", Lanes.Node.of(1)), SchedulerRig.peers(40, 8));
    rig.new Team("a").add(240, "k");

    rig.round();

    assertThat(rig.grants).hasSize(240).allMatch(grant -> grant.standing().guaranteed());
    assertThat(load(rig).values()).allMatch(tasks -> tasks <= 8);
  }

  @Test
  void anOfferThatNoLaneWantsIsDeclined() {
    SchedulerRig rig = new SchedulerRig(Map.of("a", Lanes.Node.of(1)), SchedulerRig.peers(1, 8));
    rig.new Team("a").add(3, "k");

    rig.round(offer(8));

    assertThat(rig.grants).hasSize(3);
    assertThat(rig.declined).isEqualTo(5);
  }

  @Test
  void tasksWithOneNearFillAFewPeers() {
    SchedulerRig rig = new SchedulerRig(Map.of("a", Lanes.Node.of(1)), SchedulerRig.peers(400, 8));
    SchedulerRig.Team team = rig.new Team("a");
    team.near = true;
    team.tasks.addAll(Collections.nCopies(24, "genome"));

    rig.round();

    assertThat(load(rig).values()).containsExactly(8, 8, 8);
  }

  @Test
  void whenFiftyOfFourHundredPeersLeaveOnlyTheirTasksMove() {
    List<Member> all = SchedulerRig.peers(400, 8);
    List<Member> rest = all.subList(50, 400);
    List<PeerId> before = placeEach(all);
    List<PeerId> after = placeEach(rest);

    List<PeerId> stayed = rest.stream().map(Member::id).toList();
    for (int task = 0; task < before.size(); task++) {
      if (stayed.contains(before.get(task))) {
        assertThat(after.get(task)).isEqualTo(before.get(task));
      }
    }
    assertThat(before.stream().distinct()).hasSizeGreaterThan(250);
  }

  @Test
  void differentNearsSpreadOverASmallPool() {
    List<PeerId> homes = placeEach(SchedulerRig.peers(5, 8));

    assertThat(homes.stream().distinct().map(peer -> Collections.frequency(homes, peer)))
        .hasSize(5)
        .allMatch(tasks -> tasks > 100 && tasks < 300);
  }

  private static List<PeerId> placeEach(List<Member> members) {
    SchedulerRig rig = new SchedulerRig(Map.of("a", Lanes.Node.of(1)), members);
    SchedulerRig.Team team = rig.new Team("a");
    team.near = true;
    for (int task = 0; task < 1_000; task++) {
      team.tasks.add("data" + task);
      rig.round();
      team.finish(rig.grants.getLast());
    }
    return rig.grants.stream().map(SchedulerRig.Grant::worker).toList();
  }

  /** Every team has plenty of tasks, and gossip has told of them. */
  private static void backlog(SchedulerRig rig, Map<SchedulerRig.Team, Double> rates) {
    rates.keySet().forEach(team -> team.add(2_000, "k"));
    rig.tick();
  }

  private static long passed(SchedulerRig rig, Account from, Account to) {
    return rig.ledger.counter(from, to).total() - rig.ledger.counter(to, from).total();
  }

  private static Map<PeerId, Integer> load(SchedulerRig rig) {
    Map<PeerId, Integer> tasks = new HashMap<>();
    rig.grants.forEach(grant -> tasks.merge(grant.worker(), 1, Integer::sum));
    return tasks;
  }

  private static Offer offer(int slots) {
    return new Offer(
        new PeerId(1),
        1,
        slots,
        true,
        Long.MAX_VALUE,
        slots,
        Map.of(),
        0,
        new Offer.Terms(-1, 0, 0, 0, null, new Occupancy(slots, List.of(), 0, null)));
  }
}
