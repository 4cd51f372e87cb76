package dev.allot.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.allot.task.Bid;
import dev.allot.task.Obstacle;
import dev.allot.task.Shape;
import dev.allot.task.Standing;
import dev.allot.task.Urgency;
import dev.allot.testkit.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A peer of 4 slots, 4,000 MB and two GPUs. */
class PeerRoomTest {
  private static final int SLOTS = 4;
  private static final long MEMORY_MB = 4_000;
  private static final Standing SURE = new Standing(Standing.OWED_IN_FULL, true, true);
  private static final Standing OWED = new Standing(2, false, false);

  private final ManualLoop loop = new ManualLoop();
  private final Devices devices = devices();
  private final PeerRoom room = new PeerRoom(loop, SLOTS, () -> MEMORY_MB, devices);

  @Test
  void aLenderStartsAtFullSpeedAndTheBorrowersShareWhatIsLeft() {
    List<FakeTenant> borrowers = fill(10);
    FakeTenant lender = lender();

    assertThat(room.admit(lender)).isNull();

    assertThat(lender.speed).isEqualTo(1);
    assertThat(borrowers).allSatisfy(each -> assertThat(each.speed).isCloseTo(0.75, within(1e-4)));
    room.remove(lender);
    room.rebalance();
    assertThat(borrowers).allMatch(each -> each.speed == 1);
  }

  @Test
  void aBurstOfLendersOnALargePeerCostsFewRoundsOfSpeeds() {
    PeerRoom large = new PeerRoom(loop, 640, () -> 1_000_000, devices);
    List<FakeTenant> tasks = fillLarge(large);
    int[] rounds = {0};
    tasks.getFirst().onSpeed = () -> rounds[0]++;

    for (int i = 0; i < 200; i++) {
      tasks.add(lender());
      assertThat(large.admit(tasks.getLast())).isNull();
      assertThat(tasks.stream().mapToDouble(task -> task.speed).sum()).isLessThan(640.001);
    }

    assertThat(rounds[0]).as("two calls a round").isLessThanOrEqualTo(2 * 6);
    loop.runForMs(100);
    assertThat(tasks.stream().mapToDouble(task -> task.speed).sum()).isCloseTo(640, within(0.01));
  }

  @Test
  void aLargePeerThatIsSlowToSetSpeedsSpendsATenthOfItsTimeOnThem() {
    PeerRoom large = new PeerRoom(loop, 640, () -> 1_000_000, devices);
    FakeTenant borrower = fillLarge(large).getFirst();
    large.admit(lender());
    long[] workMs = {0};
    borrower.onSpeed =
        () -> {
          loop.stallMs(40);
          workMs[0] += 40;
        };

    while (loop.nowMs() < 10_000) {
      large.rebalance();
      loop.stallMs(1);
    }

    assertThat(workMs[0]).isBetween(900L, 1_100L);
  }

  private static List<FakeTenant> fillLarge(PeerRoom large) {
    List<FakeTenant> tasks = new ArrayList<>();
    while (large.freeSlots() > 0) {
      tasks.add(new FakeTenant(1, 1, 750, borrowing(0.25f), Urgency.BORROWS));
      assertThat(large.admit(tasks.getLast())).isNull();
    }
    return tasks;
  }

  @Test
  void aPeerThatKeepsHeadroomLetsNoBacklogCrowdItsLastMemory() {
    keepHeadroomAfterASureTaskOf(1_000);
    fill(600);

    assertThat(room.admit(new FakeTenant(2, 1, 900, OWED, Urgency.INSISTS)))
        .isEqualTo(Obstacle.MEMORY);
    assertThat(room.admit(new FakeTenant(3, 1, 900, SURE, Urgency.CALLS))).isNull();
  }

  @Test
  void aPeerKeepsNoMoreHeadroomThanASureTaskHasAskedFor() {
    keepHeadroomAfterASureTaskOf(100);
    fill(600);

    assertThat(room.admit(new FakeTenant(2, 1, 900, OWED, Urgency.INSISTS))).isNull();
  }

  @Test
  void aPeerKeepsNoHeadroomTenMinutesAfterASureTaskAsked() {
    keepHeadroomAfterASureTaskOf(1_000);
    loop.runForMs(600_000);
    fill(600);

    assertThat(room.admit(new FakeTenant(2, 1, 900, OWED, Urgency.INSISTS))).isNull();
  }

  private void keepHeadroomAfterASureTaskOf(int limitMb) {
    room.setKeepsHeadroom(true);
    FakeTenant sure = new FakeTenant(3, 1, limitMb, SURE, Urgency.CALLS);
    assertThat(room.admit(sure)).isNull();
    room.remove(sure);
    room.rebalance();
  }

  @Test
  void borrowersShareByWeightAboveTheirFloor() {
    List<FakeTenant> borrowers = fill(10);
    borrowers.get(0).standing = borrowing(0.8f);
    borrowers.get(1).standing = borrowing(0.4f);
    borrowers.get(2).standing = borrowing(0.1f);
    borrowers.get(3).standing = borrowing(0.01f);
    Stream.generate(() -> lender()).limit(3).forEach(room::admit);

    assertThat(borrowers.stream().mapToDouble(FakeTenant::speed).toArray())
        .containsExactly(new double[] {0.5933, 0.2967, 0.1, 0.01}, within(1e-3));
  }

  @Test
  void aFloorThatItsLanePaysForOutlastsAnyLag() {
    List<FakeTenant> borrowers = fill(10);
    borrowers.forEach(each -> each.standing = new Standing(0.002f, false, false, true, 0));
    for (int count = 0; count < SLOTS; count++) {
      assertThat(room.admit(new FakeTenant(2, 1, 100, borrowing(50), Urgency.INSISTS))).isNull();
    }

    assertThat(borrowers).allSatisfy(each -> assertThat(each.speed).isCloseTo(0.1, within(1e-4)));
  }

  @Test
  void lateGrantsDoNotMakeALaneSlowItself() {
    List<FakeTenant> late =
        Stream.generate(() -> new FakeTenant(1, 1, 100, borrowing(1), Urgency.INSISTS))
            .limit(SLOTS + 1)
            .toList();
    late.subList(0, SLOTS).forEach(each -> assertThat(room.admit(each)).isNull());

    assertThat(room.admit(late.getLast())).isEqualTo(Obstacle.SLOTS);
    assertThat(late).allMatch(each -> each.speed == 1);
  }

  @Test
  void aLaneWhoseTasksAreAllShortTakesTheFloorUnasked() {
    fill(10);
    Stream.generate(() -> lender()).limit(3).forEach(room::admit);
    FakeTenant last = lender();
    last.standing = SURE.usually(100);

    assertThat(room.admit(last)).isNull();
  }

  @Test
  void lendersFillAPeerOnlyIfTheyInsist() {
    fill(10);
    Stream.generate(() -> lender()).limit(3).forEach(room::admit);
    FakeTenant last = lender();

    assertThat(room.admit(last)).isEqualTo(Obstacle.SLOTS);
    last.urgency = Urgency.WEIGHED;
    assertThat(room.admit(last)).isEqualTo(Obstacle.SLOTS);
    last.urgency = Urgency.INSISTS;
    assertThat(room.admit(last)).isNull();
  }

  @Test
  void lendersThatFillAPeerForLongLeaveTheBorrowersTheNextSlotThatTheyFree() {
    List<FakeTenant> borrowers = fill(10);
    List<FakeTenant> lenders = Stream.generate(() -> lender()).limit(SLOTS).toList();
    lenders.forEach(each -> each.urgency = Urgency.INSISTS);
    lenders.forEach(room::admit);

    FakeTenant next = lender();
    next.urgency = Urgency.INSISTS;

    loop.runForMs(130_000);
    room.rebalance();
    assertThat(lenders).allMatch(each -> each.speed == 1);
    room.remove(lenders.getFirst());
    room.rebalance();

    // They have earned 3% of 4 slots for 100 s, and go on earning while they are paid.
    loop.runForMs(13_000);
    assertThat(room.admit(next)).isEqualTo(Obstacle.SLOTS);
    assertThat(borrowers).allSatisfy(each -> assertThat(each.speed).isCloseTo(0.25, within(1e-4)));
    loop.runForMs(1_000);
    assertThat(room.admit(next)).isNull();
  }

  @Test
  void aLaneDoesNotSlowItself() {
    fill(10);

    assertThat(room.admit(new FakeTenant(1, 1, 750, SURE, Urgency.CALLS)))
        .isEqualTo(Obstacle.SLOTS);
  }

  @Test
  void lendersCountForTheirLimitsAndBorrowersForWhatTheyHold() {
    fill(500);

    assertThat(room.admit(lender())).isNull();
    assertThat(room.admit(lender())).isNull();
    assertThat(room.admit(lender())).isEqualTo(Obstacle.MEMORY);
  }

  @Test
  void borrowersThatKeepGrowingNeverReachIntoTheLendersMemory() {
    List<FakeTenant> borrowers = fill(100);
    List<FakeTenant> lenders = Stream.generate(() -> lender()).limit(3).toList();
    lenders.forEach(room::admit);

    for (int review = 0; review < 100; review++) {
      borrowers.forEach(each -> each.heldMb = each.ceilingMb);
      room.setCeilings();
      assertThat(lenders).allMatch(each -> each.ceilingMb == each.limitMb);
    }
  }

  @Test
  void aBorrowerThatHasWaitedLongGetsMemoryThatLendersDoNotUse() {
    List<FakeTenant> borrowers = fill(400);
    Stream.generate(() -> lender()).limit(3).forEach(room::admit);
    FakeTenant grown = borrowers.getFirst();
    grown.heldMb = grown.ceilingMb;
    grown.atCeilingForMs = 1_000;
    room.setCeilings();
    assertThat(grown.ceilingMb).isLessThan(750);
    assertThat(room.admit(new FakeTenant(3, 1, 10, SURE, Urgency.INSISTS)))
        .isEqualTo(Obstacle.MEMORY);

    grown.atCeilingForMs = 30_000;
    room.setCeilings();

    assertThat(grown.ceilingMb).isEqualTo(750);
  }

  @Test
  void lanesThatAreDuePartOfASlotLeaveHalfTheMemoryToLenders() {
    fill(200);
    int started = 0;
    for (int lane = 2; lane < 30; lane++) {
      FakeTenant small = new FakeTenant(lane, 1, 750, borrowing(0.5f), Urgency.INSISTS);
      room.setCeilings();
      loop.runForMs(60_000);
      room.setCeilings();
      started += room.admit(small) == null ? 1 : 0;
      small.heldMb = 200;
    }

    assertThat(started).isBetween(3, 6);
    assertThat(room.admit(new FakeTenant(99, 1, 750, SURE, Urgency.CALLS))).isNull();
    assertThat(room.admit(new FakeTenant(99, 1, 750, SURE, Urgency.CALLS))).isNull();
  }

  @Test
  void devicesThatComeFreeAreKeptForATaskThatNeedsSeveral() {
    FakeTenant first = needing(1, 1, Urgency.BORROWS);
    room.admit(first);
    assertThat(room.admit(needing(2, 2, Urgency.INSISTS))).isEqualTo(Obstacle.DEVICE);
    reserveBothGpus();
    assertThat(room.admit(needing(1, 1, Urgency.CALLS))).isEqualTo(Obstacle.SLOTS);
    room.remove(first);
    FakeTenant both = needing(2, 2, Urgency.INSISTS);
    assertThat(room.admit(both)).isNull();
    assertThat(devices.of(both)).containsEntry("gpu", List.of("1", "0"));
  }

  @Test
  void aLaneWithinItsShareTakesWhatIsKeptOnlyIfNoOtherPeerHasRoom() {
    room.admit(needing(1, 1, Urgency.BORROWS));
    reserveBothGpus();
    FakeTenant modest = needing(3, 1, Urgency.CALLS);
    modest.standing = SURE;

    assertThat(room.admit(modest)).isEqualTo(Obstacle.SLOTS);
    modest.urgency = Urgency.INSISTS;
    assertThat(room.admit(modest)).isNull();
  }

  @Test
  void aTaskThatMayUseAllTheMemoryStartsOnlyBesideTasksThatHoldNone() {
    FakeTenant borrower = new FakeTenant(1, 1, 750, borrowing(0.25f), Urgency.BORROWS);
    borrower.settled = () -> true;
    room.admit(borrower);
    FakeTenant whole = new FakeTenant(2, SLOTS, MEMORY_MB, SURE, Urgency.INSISTS);

    borrower.heldMb = 100;
    assertThat(room.admit(whole)).isEqualTo(Obstacle.MEMORY);
    borrower.heldMb = 0;
    assertThat(room.admit(whole)).isNull();
  }

  @Test
  void aTaskThatMayUseAllTheMemoryStartsOnAnEmptyPeerThatHasLostSome() {
    PeerRoom peer = new PeerRoom(loop, SLOTS, () -> MEMORY_MB - 10, devices());

    assertThat(peer.admit(new FakeTenant(2, SLOTS, MEMORY_MB, SURE, Urgency.PAYS))).isNull();
  }

  @Test
  void briefTasksUseWhatIsKeptUntilTheTaskInTheWayEnds() {
    FakeTenant inTheWay = needing(1, 1, Urgency.BORROWS);
    inTheWay.standing = inTheWay.standing.usually(60_000);
    room.admit(inTheWay);
    reserveBothGpus();

    FakeTenant backfill = brief();
    assertThat(room.admit(backfill)).isNull();
    room.remove(inTheWay);
    assertThat(room.admit(brief())).isEqualTo(Obstacle.SLOTS);
    room.remove(backfill);
    assertThat(room.admit(needing(2, 2, Urgency.INSISTS))).isNull();
  }

  @Test
  void aTaskThatMayOutlastTheOneInTheWayDoesNotUseWhatIsKept() {
    FakeTenant inTheWay = needing(1, 1, Urgency.BORROWS);
    inTheWay.standing = inTheWay.standing.usually(60_000);
    room.admit(inTheWay);
    reserveBothGpus();
    FakeTenant longer = brief();
    longer.standing = longer.standing.usually(11_000);

    assertThat(room.admit(longer)).isEqualTo(Obstacle.SLOTS);
  }

  @Test
  void aSmallTaskOfALaneWithinItsShareKeepsNoWideGpuTaskOut() {
    room.admit(new FakeTenant(1, 1, 100, new Standing(4, false, true), Urgency.PAYS));

    for (int gpu = 0; gpu < 2; gpu++) {
      FakeTenant half = new FakeTenant(2, SLOTS / 2, 100, borrowing(4), Urgency.INSISTS);
      half.devices = Map.of("gpu", 1);
      assertThat(room.admit(half)).isNull();
    }
  }

  @Test
  void nothingIsKeptForATaskWhoseOwnerHasStoppedAsking() {
    room.admit(needing(1, 1, Urgency.BORROWS));
    reserveBothGpus();

    loop.runForMs(2_000);

    assertThat(room.admit(needing(1, 1, Urgency.BORROWS))).isNull();
  }

  /** Tasks take all the memory that they may, and end only once they have reached their limits. */
  @Property(seed = "1", tries = 300)
  void slotsAndMemoryAlwaysAddUpAndEveryTaskCanFinish(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    PeerRoom peer = new PeerRoom(loop, SLOTS, () -> MEMORY_MB, devices());
    List<FakeTenant> running = new ArrayList<>();
    for (int step = 0; step < 200 || !running.isEmpty(); step++) {
      assertThat(step).as("steps until all have ended").isLessThan(5_000);
      int slots = random.nextInt(1, SLOTS + 1) / random.nextInt(1, 4) + 1;
      Standing standing =
          new Standing(
              (float) random.nextDouble(0.01, 2), random.nextInt(4) == 0, random.nextBoolean());
      FakeTenant task =
          new FakeTenant(
              random.nextInt(4),
              Math.min(SLOTS, slots),
              random.nextLong(100, 1_000) * Math.min(SLOTS, slots),
              standing,
              List.of(Urgency.values()).get(random.nextInt(Urgency.values().length)));
      if (step < 200 && peer.admit(task) == null) {
        running.add(task);
      }
      if (!running.isEmpty()) {
        FakeTenant some = running.get(random.nextInt(running.size()));
        some.heldMb = Math.min(some.ceilingMb, some.heldMb + random.nextLong(1, some.limitMb));
        if (some.heldMb == some.limitMb) {
          running.remove(some);
          peer.remove(some);
        }
      }
      peer.setCeilings();
      peer.rebalance();

      double asked = running.stream().mapToInt(FakeTenant::slots).sum();
      assertThat(running.stream().mapToDouble(each -> each.slots * each.speed).sum())
          .isBetween(Math.min(asked, SLOTS) - 1e-3, SLOTS + 1e-9);
      assertThat(running).allMatch(each -> each.speed == 1 || !each.guaranteed());
      assertThat(running).allMatch(each -> each.heldMb <= each.ceilingMb);
      assertThat(running.stream().mapToLong(FakeTenant::ceilingMb).sum())
          .isLessThanOrEqualTo(MEMORY_MB);
    }
  }

  @Test
  void aWideTaskNeedsRoomOnlyForWhatItsLikeHaveUsed() {
    fillWithSteadyTasks();
    FakeTenant wide = new FakeTenant(2, SLOTS, MEMORY_MB, borrowing(1), Urgency.INSISTS);
    assertThat(room.admit(wide)).isEqualTo(Obstacle.MEMORY);

    room.succeeded(wide, 2_000);

    assertThat(room.admit(new FakeTenant(2, SLOTS, MEMORY_MB, SURE, Urgency.INSISTS)))
        .isEqualTo(Obstacle.MEMORY);
    assertThat(room.admit(new FakeTenant(3, SLOTS, MEMORY_MB, borrowing(1), Urgency.INSISTS)))
        .isEqualTo(Obstacle.MEMORY);
    assertThat(room.admit(wide)).isNull();
    assertThat(wide.ceilingMb).isBetween(2_000L, MEMORY_MB - 3 * 100 - 750);
  }

  @Test
  void aWideTaskMustLeaveAnyOtherRoomToReachItsLimit() {
    fillWithSteadyTasks();
    FakeTenant wide = new FakeTenant(2, SLOTS, MEMORY_MB, borrowing(1), Urgency.INSISTS);

    room.succeeded(wide, 3_000);

    assertThat(room.admit(wide)).isEqualTo(Obstacle.MEMORY);
  }

  @Test
  void aLenderThatJustFitsMayReachItsLimit() {
    fill(100);
    FakeTenant lender = new FakeTenant(2, 1, 3_580, SURE, Urgency.INSISTS);

    assertThat(room.admit(lender)).isNull();
    assertThat(lender.ceilingMb).isEqualTo(3_580);
  }

  private void fillWithSteadyTasks() {
    fill(100);
    room.setCeilings();
    loop.runForMs(1_000);
  }

  private void reserveBothGpus() {
    Shape shape = new Shape(1, List.of(), 100, false, Map.of("gpu", 2), null);
    room.reserve(new Prospect(Bid.unasked(2, shape, true, 0), 1, 100));
  }

  private List<FakeTenant> fill(long heldMb) {
    List<FakeTenant> borrowers =
        Stream.generate(() -> new FakeTenant(1, 1, 750, borrowing(0.25f), Urgency.BORROWS))
            .limit(SLOTS)
            .toList();
    borrowers.forEach(each -> assertThat(room.admit(each)).isNull());
    borrowers.forEach(each -> each.heldMb = heldMb);
    return borrowers;
  }

  private static Standing borrowing(float weight) {
    return new Standing(weight, false, false);
  }

  private static FakeTenant lender() {
    return new FakeTenant(2, 1, 750, SURE, Urgency.CALLS);
  }

  private static FakeTenant needing(int lane, int gpus, Urgency urgency) {
    FakeTenant task = new FakeTenant(lane, 1, 100, borrowing(1), urgency);
    task.devices = Map.of("gpu", gpus);
    return task;
  }

  private static FakeTenant brief() {
    FakeTenant task = needing(3, 1, Urgency.CALLS);
    task.standing = task.standing.usually(1_000);
    return task;
  }

  private static Devices devices() {
    return new Devices(Map.of("gpu", List.of("0", "1")), () -> true, List::of);
  }

  @Test
  void anExclusiveTaskOfAProcessWithFewerSlotsStillHasTheWholePeer() {
    var wider = new PeerRoom(loop, 8, () -> 8_000, devices());
    var alone = new FakeTenant(1, 4, 4_000, new Standing(1, true, false), Urgency.BORROWS);
    alone.exclusive = true;
    wider.inherit(alone, Map.of());

    assertThat(wider.freeSlots()).isZero();
    wider.remove(alone);
    assertThat(wider.freeSlots()).isEqualTo(8);
  }
}
