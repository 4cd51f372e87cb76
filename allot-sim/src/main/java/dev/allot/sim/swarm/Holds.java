package dev.allot.sim.swarm;

import dev.allot.api.Job;
import dev.allot.api.JobChange;
import dev.allot.api.Reply;
import dev.allot.sim.check.HoldCheck;
import dev.allot.sim.pool.SimulatedPool;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Holds and releases jobs, each time through any peer, with one call about a job at a time. */
final class Holds {

  private static final int LONGEST_GAP_MS = 3_000;

  private final SimulatedPool pool;
  private final HoldCheck check = new HoldCheck();
  private final Dice dice;

  Holds(SimulatedPool pool) {
    this.pool = pool;
    dice = new Dice(pool.world().forkRandom());
    pool.world().watch(check);
  }

  void willBeSentHeld(String job) {
    check.held(job);
  }

  /** The pool must have a task of the job. */
  void holdForAWhile(String lane, String job) {
    Integer priority = dice.chance(0.3) ? Integer.valueOf(dice.between(-1, 2)) : null;
    insist(
        new JobChange(lane, job, true, priority),
        () -> {
          check.held(job);
          releaseSoon(lane, job);
        });
  }

  /**
   * Tasks that come after a release are held again, and may have to wait for room in their lane.
   */
  void releaseUntil(BooleanSupplier allStored, String lane, String job) {
    pool.world()
        .afterMs(
            dice.between(1, LONGEST_GAP_MS),
            () -> {
              boolean last = allStored.getAsBoolean();
              check.released(job);
              insist(
                  new JobChange(lane, job, false, null),
                  () -> {
                    if (!last) {
                      releaseUntil(allStored, lane, job);
                    }
                  });
            });
  }

  private void releaseSoon(String lane, String job) {
    pool.world()
        .afterMs(
            dice.between(1, LONGEST_GAP_MS),
            () -> {
              check.released(job);
              insist(
                  new JobChange(lane, job, false, null),
                  () -> {
                    if (dice.chance(0.3)) {
                      holdForAWhile(lane, job);
                    }
                  });
            });
  }

  private void insist(JobChange change, Runnable then) {
    dice.oneOf(pool.hosts())
        .<List<Job>>call(
            (api, reply) -> api.changeJob(change, null, reply),
            Reply.of(
                _ -> then.run(),
                error -> {
                  Teams.expectUnavailable(error);
                  pool.world().afterMs(dice.between(1, LONGEST_GAP_MS), () -> insist(change, then));
                }));
  }
}
