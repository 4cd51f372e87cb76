package dev.allot.sim.swarm;

import static dev.allot.sim.check.Promise.PROGRESS;

import dev.allot.api.ApiError;
import dev.allot.api.LedgerReport;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Release;
import dev.allot.peer.Wire;
import dev.allot.sim.check.AdoptionCheck;
import dev.allot.sim.check.AuditCheck;
import dev.allot.sim.check.CommitCheck;
import dev.allot.sim.check.Copies;
import dev.allot.sim.check.CordonCheck;
import dev.allot.sim.check.FloodCheck;
import dev.allot.sim.check.GangCheck;
import dev.allot.sim.check.GateCheck;
import dev.allot.sim.check.JobCheck;
import dev.allot.sim.check.LevelCheck;
import dev.allot.sim.check.ListingCheck;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.RunCheck;
import dev.allot.sim.check.StepSizeCheck;
import dev.allot.sim.check.StopCheck;
import dev.allot.sim.check.TaskCheck;
import dev.allot.sim.check.UndoCheck;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.testkit.World;
import dev.allot.view.JoinTerms;
import dev.allot.view.ReplicaSet;
import dev.allot.view.View;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run: found a pool, then let storms of faults rage while teams use it. The promises are
 * checked at every event. After each storm everything is healed, and the pool must become whole and
 * finish every task.
 */
public final class Trial {
  private static final int LONGEST_STORM_MS = 40_000;

  /** The time that promise 5 allows for holdings to return. */
  private static final long RECOVERY_MS = 60_000;

  /** In a whole pool, a lost message is repeated several times in this long. */
  private static final long SETTLE_MS = 5_000;

  private static final double ORDERLY_STOPS = 0.25;
  private static final double LONG_OUTAGES = 0.1;
  private static final double SHORT_RETENTIONS = 0.1;
  private static final double EACH_AIMED_FAULT = 0.05;
  private static final double STORMS_WITH_IDENTITY_FAULTS = 0.3;
  private static final double STORMS_WITH_PLANNED_STOPS = 0.25;
  private static final double POOLS_WITH_SLOW_PEERS = 0.15;
  private static final double ROLLS = 0.02;
  private static final double POOLS_WITH_WORKERS = 0.25;
  private static final double MIXED_POOLS = 0.2;
  private static final double WORKERS_STRUCK_ALONE = 0.3;

  /**
   * The real limit is 1 GiB, too much to simulate. This is just over what a shard may send at once:
   * its uncommitted bytes, at the end of a parcel.
   */
  private static final int MOST_MESSAGE_BYTES = 20 << 20;

  private static final int RESULTS_READ_AGAIN = 10;
  private static final long OPERATOR_PATIENCE_MS = 20_000;

  /** Ample for the backlog that the teams build up, with each task's retries. */
  private static final long DRAIN_MS = 295_000;

  private final long seed;
  private final World world;
  private final Dice dice;
  private final Scenario scenario;
  private final SimulatedPool pool;
  private final Fingerprint fingerprint;
  private final ViewCheck views;
  private final CommitCheck commits;
  private final TaskCheck tasks;
  private final RunCheck runs;
  private final JobCheck jobs;
  private final AdoptionCheck adoptions;
  private final GangCheck gangs;
  private final Losses losses = new Losses();
  private final Faults faults;
  private final AimedFaults aimed;
  private final IdentityFaults identities;
  private final PlannedStops stops;
  private final Repairs repairs;
  private final SlowPeers slowPeers;

  /** Null in a pool with no worker-only peers. */
  private final @Nullable WorkerFaults fleet;

  /** Null in a pool of one release. */
  private final @Nullable UpgradeFaults upgrades;

  private final LevelCheck levels;
  private final Consumer<String> log;
  private final Nemesis nemesis;
  private final Operator operator;
  private final Admin admin;
  private final Teams teams;
  private final LateRepeats repeats;

  /** How much a trial tells of itself. */
  public enum Detail {
    NOTHING,
    /** Faults, views, the peers' logs, and each run of a task. */
    EVENTS,
    /** Also every message and internal fact. */
    MESSAGES
  }

  private Trial(long seed, Detail detail, Consumer<String> out) {
    this.seed = seed;
    world = new World(seed);
    dice = new Dice(world.forkRandom());
    scenario = Scenario.draw(dice);
    pool = new SimulatedPool(world);
    Narrator narrator = new Narrator(world, out, detail == Detail.MESSAGES);
    boolean silent = detail == Detail.NOTHING;
    log = silent ? _ -> {} : narrator::say;
    if (!silent) {
      world.watch(narrator);
    }
    Copies copies = new Copies();
    fingerprint = new Fingerprint(world);
    views = new ViewCheck(silent ? _ -> {} : narrator::adopted);
    commits = new CommitCheck(views, this::endedByTaskWait);
    tasks = new TaskCheck(copies, views, commits);
    runs = new RunCheck(pool, tasks, views, scenario.lanes().caps());
    jobs = new JobCheck(tasks, runs);
    adoptions = new AdoptionCheck(runs);
    gangs = new GangCheck(runs, views);
    Dice faultDice = new Dice(world.forkRandom());
    FaultTargets targets = new FaultTargets(pool, views, faultDice);
    faults = new Faults(pool, targets, losses, faultDice);
    nemesis = new Nemesis(pool, scenario, faults, runs, log);
    operator = new Operator(pool, views, log, this::heed);
    admin = new Admin(pool, views, scenario);
    teams = new Teams(pool, scenario, tasks, runs, jobs, admin);
    aimed = new AimedFaults(pool, targets, faults, teams, faultDice);
    // Dice from outside the world, so that these faults shift no other draw.
    identities =
        new IdentityFaults(pool, targets, faults, losses, new Dice(new SplittableRandom(~seed)));
    StopCheck answers = new StopCheck(pool, views);
    stops =
        new PlannedStops(
            pool,
            views,
            runs,
            answers,
            faults,
            operator,
            new Dice(new SplittableRandom(~Long.reverse(seed))));
    repeats =
        new LateRepeats(
            pool,
            scenario.lanes(),
            tasks,
            new Dice(new SplittableRandom(~Long.reverseBytes(seed))));
    repairs =
        new Repairs(
            pool,
            views,
            operator,
            stops,
            new Dice(new SplittableRandom(~Long.reverseBytes(seed))),
            log);
    slowPeers = new SlowPeers(pool, new Dice(new SplittableRandom(Long.rotateLeft(~seed, 32))));
    Dice fleetDice = new Dice(new SplittableRandom(Long.reverse(seed)));
    fleet =
        fleetDice.chance(POOLS_WITH_WORKERS)
            ? new WorkerFaults(pool, views, scenario.peers(), fleetDice)
            : null;
    Dice upgradeDice = new Dice(new SplittableRandom(Long.reverseBytes(seed)));
    upgrades =
        upgradeDice.chance(MIXED_POOLS) ? new UpgradeFaults(pool, nemesis, upgradeDice, log) : null;
    levels =
        new LevelCheck(upgrades == null ? Release.OWN.highestLevel() : Release.OWN.lowestLevel());
    if (upgrades != null) {
      world.watch(upgrades);
    } else {
      // An upgrade rightly cuts off the calls that workers have begun.
      world.watch(new GateCheck());
    }
    List.of(
            fingerprint,
            levels,
            copies,
            views,
            commits,
            runs,
            adoptions,
            gangs,
            jobs,
            new UndoCheck(),
            new CordonCheck(),
            answers,
            new FloodCheck(world),
            new StepSizeCheck(world),
            nemesis)
        .forEach(world::watch);
  }

  public static Verdict run(long seed) {
    return run(seed, Detail.NOTHING, _ -> {});
  }

  /** The detail changes nothing about the run. */
  public static Verdict run(long seed, Detail detail, Consumer<String> out) {

    Trial trial = new Trial(seed, detail, out);
    try {
      ScopedValue.where(Codec.WATCHER, trial.levels::check).run(trial::play);
      return trial.verdict(null);
    } catch (RuntimeException | StackOverflowError e) {
      return trial.verdict(e);
    }
  }

  private boolean endedByTaskWait(Task task) {
    return runs.endedByTaskWait(task);
  }

  private void heed(ApiError refusal) {
    if (upgrades != null) {
      upgrades.heed(refusal);
    }
  }

  private void play() {
    world.network().limitEncodedMessages(MOST_MESSAGE_BYTES);
    if (scenario.encoded()) {
      world.network().encodeWith(Wire.CODEC);
    }
    pool.forEveryHost(host -> host.machine().commands().keepsRuns = LongRuns.keepsRunsIn(seed));
    scenario.peers().forEach(pool::add);
    if (fleet != null) {
      fleet.rent();
    }
    pool.form(scenario.lanes().toTree(), scenario.shards());
    if (fleet != null
        && upgrades == null
        && new SplittableRandom(seed * JoinTerms.class.getName().hashCode()).nextBoolean()) {
      fleet.handOutToken();
    }
    if (seed % 4 == 3) {
      world
          .machines()
          .forEach(machine -> machine.disk().cache.missAtRandom(seed + machine.index()));
    }
    PROGRESS.require(pool.await(operator::poolIsWhole, RECOVERY_MS), "a new pool is not whole");
    FeedSubscriber feed = new FeedSubscriber(pool, null, tasks::fed);
    feed.read();
    FeedSubscriber jobFeed = new FeedSubscriber(pool, TaskCheck.FOLLOWED_JOB, tasks::fedByJob);
    jobFeed.read();
    ListingReader listings = new ListingReader(pool, tasks);
    listings.begin();
    teams.act();
    if (seed >= GangTrial.ALONE_FROM_SEED && upgrades == null) {
      runGangs();
      return;
    }
    for (int storm = 0; storm < scenario.storms(); storm++) {
      teams.setWorking(true);
      repeats.joinStorm();
      weatherAStorm();
      demandEveryResult();
    }
    if (slowPeers.dice().chance(POOLS_WITH_SLOW_PEERS)) {
      weatherSlowPeers();
    }
    if (dice.chance(ORDERLY_STOPS)) {
      demandASafeStop();
    }
    if (dice.chance(LONG_OUTAGES)) {
      demandThatAnOutageAgesNothing();
    }
    if (dice.chance(EACH_AIMED_FAULT)) {
      aim(AimedFaults.PEERS_BESIDE_A_RACK, aimed::drainBehindASplit);
    }
    if (dice.chance(EACH_AIMED_FAULT)) {
      aim(AimedFaults.PEERS_AFTER_A_POWER_CUT, aimed::returnAtEachOthersAddresses);
    }
    if (dice.chance(EACH_AIMED_FAULT)) {
      aim(0, aimed::loseLargeTasksTogether);
    }
    if (identities.dice().chance(EACH_AIMED_FAULT)) {
      aim(0, identities::startDoubles);
    }
    if (fleet != null && fleet.dice().chance(WORKERS_STRUCK_ALONE)) {
      aim(0, fleet::strikeAlone);
    }
    if (stops.dice().chance(ROLLS)) {
      plan(stops::roll);
    }
    if (stops.dice().chance(EACH_AIMED_FAULT)) {
      plan(stops::stopPool);
    }
    if (dice.chance(SHORT_RETENTIONS)) {
      ShortRetention retention = makeFreshResults();
      // Their checks allow for no result that has expired, so this comes last.
      feed.stop();
      jobFeed.stop();
      listings.stop();
      demandThatOnlyServiceAges(retention);
    } else if (LongRuns.drawnBy(seed)) {
      outliveSilences();
    } else if (GangTrial.drawnBy(seed)) {
      runGangs();
    } else if (pool.stableHosts().size() <= Repairs.MOST_PEERS) {
      if (RepairEnding.ABSENCE.drawnBy(seed)) {
        Dice own = new Dice(new SplittableRandom(Long.rotateLeft(seed, 17)));
        plan(new LongAbsence(pool, views, operator, teams, faults, own, log)::play);
      }
      if (RepairEnding.STOP_BEHIND_A_SPLIT.drawnBy(seed)) {
        plan(stops::askBehindASplit);
      }
      if (RepairEnding.TWO_REFOUNDS.drawnBy(seed)) {
        plan(repairs::refoundTwice);
      }
      if (RepairEnding.WEARING_DOWN.drawnBy(seed)) {
        plan(repairs::wearDown);
      }
    }
    demandThatEveryWaitEnds();
    new JobLists(pool, operator).demandThatTheyAgree();
  }

  /** Until now a shard has passed for whole while it waited for a disk that is gone for good. */
  private void demandThatEveryWaitEnds() {
    PROGRESS.require(
        pool.await(
            () -> views.latest().shards().sets().stream().allMatch(ReplicaSet::whole),
            ReplicaSet.GRACE_PERIOD.toMillis() + RECOVERY_MS),
        "a lost disk is never replaced");
  }

  private void outliveSilences() {
    Dice own = new Dice(new SplittableRandom(seed * LongRuns.class.getName().hashCode() + 1));
    LongRuns longRuns = new LongRuns(pool, scenario, views, tasks, runs, jobs, teams, own, log);
    longRuns.drawPatience(admin);
    boolean keeps = LongRuns.keepsRunsIn(seed);
    longRuns.begin();
    if (keeps && own.chance(0.8)) {
      longRuns.restartPeers(stops);
    } else if (own.chance(0.4)) {
      longRuns.silenceBriefly();
    } else if (own.chance(0.25)) {
      longRuns.cutOffForLong(adoptions);
    } else if (own.chance(0.15)) {
      longRuns.endureAnOutage();
    } else {
      longRuns.silenceRoughly();
      teams.setWorking(own.chance(0.5));
      weatherAStorm();
    }
    operator.resumeIfPaused();
    longRuns.awaitResults();
    demandHealing("long runs have lost their workers");
  }

  private void runGangs() {
    Dice own = new Dice(new SplittableRandom(seed * GangTrial.class.getName().hashCode() + 1));
    GangTrial trial = new GangTrial(pool, scenario, tasks, runs, gangs, teams, own, log);
    if (own.chance(0.3)) {
      trial.loseAMemberOfALongOne();
    } else {
      trial.keepSending();
      if (own.chance(0.15)) {
        log.accept("fault: " + stops.roll());
      } else {
        teams.setWorking(own.chance(0.7));
        if (own.chance(0.5)) {
          nemesis.strikeAfterMs(own.logBetween(100, 10_000), stops::strike);
        }
        weatherAStorm();
      }
    }
    operator.resumeIfPaused();
    trial.awaitResults();
    demandHealing("tasks on several machines have met faults");
  }

  private void weatherAStorm() {
    losses.recovered(pool.stableHosts().size());
    nemesis.begin();
    if (upgrades != null) {
      upgrades.joinStorm();
    }
    if (fleet != null) {
      for (int left = fleet.dice().between(0, 5); left > 0; left--) {
        nemesis.strikeAfterMs(fleet.dice().logBetween(100, 15_000), fleet::strike);
      }
    }
    if (identities.dice().chance(STORMS_WITH_IDENTITY_FAULTS)) {
      for (int left = identities.dice().between(1, 4); left > 0; left--) {
        nemesis.strikeAfterMs(identities.dice().logBetween(100, 15_000), identities::strike);
      }
    }
    if (stops.dice().chance(STORMS_WITH_PLANNED_STOPS)) {
      for (int left = stops.dice().between(1, 2); left > 0; left--) {
        nemesis.strikeAfterMs(stops.dice().logBetween(1, 10_000), stops::strike);
      }
    }
    world.runForMs(dice.logBetween(scenario.crowded() ? 10_000 : 3000, LONGEST_STORM_MS));
    long stormEpoch = views.latest().epoch();
    nemesis.heal();
    world.runForMs(Faults.LONGEST_RESTART_MS);
    teams.setWorking(false);
    demandRecovery(stormEpoch);
  }

  /**
   * It takes longer than a storm to be relieved, so they are slow before one, and may outlast it.
   */
  private void weatherSlowPeers() {
    teams.setWorking(true);
    Faults.Strike strike = slowPeers.strike();
    log.accept(strike.description());
    world.runForMs(slowPeers.dice().between(8_000, 15_000));
    if (slowPeers.dice().chance(0.5)) {
      strike.undo().run();
      world.runForMs(slowPeers.dice().between(0, 20_000));
    }
    nemesis.strikeAfterMs(0, () -> new Faults.Strike("slow peers stay so", strike.undo()));
    weatherAStorm();
    demandEveryResult();
  }

  private ShortRetention makeFreshResults() {
    long sentAtMs = world.nowMs();
    Set<Task> before = Set.copyOf(tasks.outcomes());
    demandEveryResult();
    List<Task> fresh = tasks.outcomes().stream().filter(task -> !before.contains(task)).toList();
    return new ShortRetention(pool, operator, dice, fresh, sentAtMs);
  }

  private void demandThatOnlyServiceAges(ShortRetention retention) {
    admin.setRetention(retention.retentionMs);
    PROGRESS.require(
        pool.await(
            () -> views.latest().poolConfig().retentionMs() == retention.retentionMs, SETTLE_MS),
        "the retention does not change");
    world.runForMs(dice.logBetween(100, 5000));
    log.accept("fault: " + retention.outage());
    world.runForMs(SETTLE_MS);
    PROGRESS.require(
        pool.await(operator::poolIsWhole, RECOVERY_MS), "the pool is not whole after its outage");
    retention.demandNoneGoneEarly();
    weatherAStorm();
    operator.resumeIfPaused();
    retention.demandAllGoneInTime();
  }

  private void demandThatAnOutageAgesNothing() {
    log.accept("fault: pause every peer for longer than the retention");
    pool.hosts().forEach(host -> host.setHibernating(true));
    world.runForMs(LanePlan.RETENTION_MS * 5 / 4);
    pool.hosts().forEach(host -> host.setHibernating(false));
    world.runForMs(SETTLE_MS);
    PROGRESS.require(
        pool.await(operator::poolIsWhole, RECOVERY_MS), "the paused pool is not whole again");
    for (Task outcome : dice.someOf(tasks.outcomes(), RESULTS_READ_AGAIN)) {
      Promise.DURABILITY.require(
          operator.read(outcome.id()).filter(outcome::equals).isPresent(),
          "the outage has cost %s",
          outcome);
    }
  }

  private void demandASafeStop() {
    work();
    teams.setWorking(false);
    demandHealing(faults.stopInOrder());
  }

  private void aim(int leastPeers, Supplier<String> fault) {
    while (pool.stableHosts().size() < leastPeers) {
      pool.start(pool.add(dice.oneOf(scenario.peers())));
    }
    PROGRESS.require(pool.await(operator::poolIsWhole, RECOVERY_MS), "the pool does not grow");
    work();
    String done = fault.get();
    teams.setWorking(false);
    demandHealing(done);
  }

  /** The teams stop first, as a backlog of the minutes that this takes would outlast the trial. */
  private void plan(Supplier<String> procedure) {
    work();
    teams.setWorking(false);
    demandHealing(procedure.get());
  }

  private void work() {
    teams.setWorking(true);
    world.runForMs(dice.logBetween(100, 3000));
  }

  /** No operator is ever needed here, as none would be after a power cut. */
  private void demandHealing(String fault) {
    log.accept("fault: " + fault);
    PROGRESS.require(
        pool.await(operator::poolIsWhole, RECOVERY_MS), "the pool is not whole again: %s", fault);
    demandEveryResult();
  }

  private void demandRecovery(long stormEpoch) {
    for (long waitedMs = 0;
        !pool.await(() -> stops.settle() && operator.poolIsWhole(), OPERATOR_PATIENCE_MS); ) {
      waitedMs += OPERATOR_PATIENCE_MS;
      // The last view may have been lost with the only disk that had it. Then its makers must vote.
      boolean viewLost =
          losses.harmedAll(views.keepersOf(stormEpoch)) && operator.poolIsStuckAt(stormEpoch - 1);
      long fromEpoch = viewLost ? stormEpoch - 1 : stormEpoch;
      boolean mayAsk = losses.mayNeedOperator(views.fewestVotersSince(fromEpoch));
      // Membership may need a word first, and then shards.
      if (waitedMs >= RECOVERY_MS + (mayAsk ? 2 * OPERATOR_PATIENCE_MS : 0)) {
        throw PROGRESS.broken("the healed pool is not whole: %s", operator.complaints());
      }
      operator.redirectStrays();
      if (mayAsk) {
        operator.intervene(losses.machineLost());
      }
    }
  }

  private void demandEveryResult() {
    teams.probeEveryLane();
    operator.resumeIfPaused();
    View whole = views.latest();
    pool.await(this::everyTaskHasEnded, SETTLE_MS);
    AuditCheck.checkReclaimed(audit(_ -> true), whole);
    if (!pool.await(this::everyTaskHasEnded, DRAIN_MS)) {
      throw PROGRESS.broken(
          "%s are only stored or only ended, and there is no result for %s, and no end of %s; %s",
          commits.unmatched(tasks.outcomes()),
          tasks.unfinished(),
          jobs.unended(),
          operator.complaints());
    }
    jobs.checkAtRest();
    // A cancelled task keeps its deposit until its worker says that it has stopped.
    AuditCheck.checkAtRest(audit(AuditCheck::workersHoldNothing), tasks.outcomes());
    operator.charges().ifPresent(charges -> ListingCheck.checkCharges(charges, tasks.outcomes()));
    // The auditor passes over a peer that restarts, so that must not go on for ever.
    PROGRESS.require(pool.await(stops::settle, RECOVERY_MS), "restarts go on in the healed pool");
  }

  /** The last part also covers the tasks that their senders have given up, as their lanes went. */
  private boolean everyTaskHasEnded() {
    return teams.allAccepted()
        && repeats.allEnded()
        && tasks.unfinished().isEmpty()
        && commits.unmatched(tasks.outcomes()).isEmpty();
  }

  /** The first complete audit that is settled, or else the one at the deadline. */
  private LedgerReport audit(Predicate<LedgerReport> settled) {
    long deadlineMs = world.nowMs() + SETTLE_MS;
    while (true) {
      Optional<LedgerReport> audit =
          operator.audit().filter(report -> report.unreachableShards().isEmpty());
      if (world.nowMs() >= deadlineMs || audit.filter(settled).isPresent()) {
        return audit.orElseThrow(() -> PROGRESS.broken("no audit reaches every shard"));
      }
      world.runForMs(500);
    }
  }

  private Verdict verdict(@Nullable Throwable failure) {
    Verdict.Tally tally =
        new Verdict.Tally(
            world.nowMs(),
            world.events(),
            nemesis.strikes(),
            tasks.outcomes().size(),
            runs.repeatedRuns(),
            runs.suspensions(),
            runs.suspensionsCutShort(),
            runs.adoptions(),
            operator.acted() ? 1 : 0);
    return new Verdict(
        seed,
        scenario + (upgrades == null ? "" : ", two releases"),
        failure,
        tally,
        fingerprint.value());
  }
}
