package dev.allot.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.ManualLoop;
import dev.allot.task.Standing;
import dev.allot.task.Standing.Grade;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  private static final int SLOTS = 8;
  private static final long SLOT_MB = 4_096;
  private static final long LIMIT_MB = 3_072;

  private final ManualLoop loop = new ManualLoop();
  private final RunQueue<Fake> queue = new RunQueue<>(loop, SLOTS, SLOTS * SLOT_MB);
  private final List<Fake> live = new ArrayList<>();

  @Test
  void tasksThatUseAQuarterOfTheirSlotsMemoryCanAllBeSuspended() {
    fill(SLOT_MB / 4);

    assertThat(IntStream.range(0, SLOTS)).allMatch(_ -> start(new Fake(2, Grade.SURE, -1)));
  }

  @Test
  void tasksAtTheirLimitsMakeRoomOnlyAsFarAsTheReserveGoes() {
    fill(LIMIT_MB);

    assertThat(IntStream.range(0, SLOTS).filter(_ -> start(new Fake(2, Grade.SURE, -1))))
        .hasSize(2);
    live.forEach(task -> task.regrade(task.lane == 1 ? Grade.CALLED : Grade.SURE, 1));
    assertThat(queue.outOfMemory()).isTrue();
  }

  @Test
  void aPayerWaitsForASteadyBorrowerButNotForOneThatIsCalled() {
    fill(100);
    live.getFirst().regrade(Grade.BORROWED, 1);
    assertThat(start(new Fake(2, Grade.PAID, -1))).isFalse();

    live.getFirst().regrade(Grade.CALLED, 5);
    assertThat(start(new Fake(2, Grade.PAID, -1))).isTrue();
    assertThat(live.getFirst().running).isFalse();
  }

  @Test
  void anEndLooksAtNoStoppedTaskUntilOneCanPayAgain() {
    fill(10);
    live.forEach(task -> task.regrade(Grade.STOPPED, 1));
    queue.review();
    live.forEach(task -> task.looks = 0);

    queue.resume(false);
    assertThat(live).allMatch(task -> !task.running && task.looks == 0);

    live.getLast().regrade(Grade.PAID, -1);
    queue.resume(false);
    assertThat(live).filteredOn(task -> task.running).containsExactly(live.getLast());
  }

  @Test
  void noPauseReachesAMinuteEvenWithTheMostTasksSuspended() {
    fill(10);
    for (int lane = 2; start(new Fake(lane, Grade.OWED, -1)); lane++) {
      live.forEach(task -> task.regrade(Grade.CALLED, 1));
    }
    assertThat(live).hasSize(5 * SLOTS);
    live.forEach(task -> task.regrade(task.running ? Grade.SURE : Grade.CALLED, 1));

    for (int tick = 0; tick < 2_000; tick++) {
      loop.runForMs(RunQueue.TURN_MS);
      queue.review();
      queue.resume(true);
      assertThat(live).allMatch(task -> task.running || loop.nowMs() - task.suspendedAtMs < 60_000);
    }
  }

  /** The twin sorts every task, and says who must give way and who must go on. */
  @Property(seed = "1", tries = 50)
  void theLatestDeadlineGivesWayAndTheEarliestGoesOn(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Comparator<Fake> order = Comparator.comparingDouble(task -> task.standing.deadlineMs());
    List.copyOf(live).forEach(this::end);
    fill(10);
    for (int step = 0; step < 200; step++) {
      for (Fake task : live) {
        float deadlineMs = random.nextFloat(-10_000, 10_000);
        task.regrade(deadlineMs <= 0 ? Grade.PAID : Grade.BORROWED, deadlineMs);
      }
      Fake last = live.stream().filter(task -> task.running).max(order).orElseThrow();
      if (live.size() == SLOTS || (live.size() < 3 * SLOTS && random.nextBoolean())) {
        assertThat(start(new Fake(2 + step, Grade.OWED, -20_000))).isTrue();
        assertThat(last.running).isFalse();
      } else {
        Fake first = live.stream().filter(task -> !task.running).min(order).orElseThrow();
        end(last);
        queue.resume(true);
        assertThat(first.running).isTrue();
      }
      assertThat(live).filteredOn(task -> task.running).hasSize(SLOTS);
    }
  }

  private void fill(long usedMb) {
    for (int i = 0; i < SLOTS; i++) {
      Fake task = new Fake(1, Grade.PAID, -i);
      task.usedMb = usedMb;
      assertThat(start(task)).isTrue();
    }
  }

  private boolean start(Fake task) {
    return queue.start(task) && live.add(task);
  }

  private void end(Fake task) {
    queue.remove(task);
    live.remove(task);
  }

  private final class Fake implements RunQueue.Task {
    final int lane;
    Standing standing;
    long usedMb = 10;
    long suspendedAtMs = -1;
    int looks;
    boolean running;

    Fake(int lane, Grade grade, float deadlineMs) {
      this.lane = lane;
      standing = new Standing(grade, deadlineMs);
    }

    void regrade(Grade grade, float deadlineMs) {
      standing = new Standing(grade, deadlineMs);
      queue.regraded(this);
    }

    @Override
    public int lane() {
      return lane;
    }

    @Override
    public int slots() {
      return 1;
    }

    @Override
    public long limitMb() {
      return LIMIT_MB;
    }

    @Override
    public long usedMb() {
      return usedMb;
    }

    @Override
    public boolean suspendable() {
      return true;
    }

    @Override
    public boolean wasSuspended() {
      return suspendedAtMs >= 0;
    }

    @Override
    public boolean funded() {
      return true;
    }

    @Override
    public Standing standing() {
      looks++;
      return standing;
    }

    @Override
    public void run() {
      running = true;
    }

    @Override
    public void suspend() {
      running = false;
      suspendedAtMs = loop.nowMs();
    }
  }
}
