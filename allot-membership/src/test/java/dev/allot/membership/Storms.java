package dev.allot.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.allot.api.Reply;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;
import dev.allot.membership.message.MembershipFact.DecreeChosen;
import dev.allot.membership.message.MembershipMessage.Decided;
import dev.allot.membership.message.MembershipMessage.Voted;
import dev.allot.testkit.Disk;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.testkit.Weather;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One seed of the swarm. A storm may make one disk old and lose another. */
final class Storms {
  private static final int STORMS = 3;

  final MembershipPool pool;
  private final SplittableRandom random;
  private final List<Runnable> faults =
      Lists.newArrayList(
          () -> someMachines().forEach(Machine::crash),
          () -> someMachines().forEach(Machine::powerOff),
          () -> someMachines().forEach(Machine::pause),
          () -> someMachines().forEach(Machine::resume),
          () -> someMachines().forEach(this::restart),
          () -> someMachines().forEach(machine -> machine.disk().setSlowMs(draw(1500))),
          () -> someMachines().forEach(machine -> machine.disk().setFull(draw(2) == 0)),
          this::cutPower,
          this::startStopped,
          this::startStopped,
          this::split,
          this::split,
          this::healNetwork,
          this::changeWeather,
          this::rollBack,
          this::loseDisk,
          this::leave,
          this::need,
          this::refresh,
          this::refresh,
          this::crashOnNextVote,
          this::hideNextDecision);
  private final Map<Machine, Disk.Snapshot> oldDisks = new HashMap<>();
  private boolean rolledBack;
  private boolean diskLost;
  private int votesUntilCrash = -1;
  private boolean hideDecision;

  Storms(long seed) {
    random = new SplittableRandom(seed);
    int size =
        seed % 50 == 49
            ? random.nextInt(64, 90)
            : 3 + (int) Math.min(20, 4 * random.nextExponential());
    pool = new MembershipPool(seed, size).inZones(index -> "zone" + index % (1 + seed % 3));
    if (seed % 10 == 0) {
      pool.world.network().encodeWith(MembershipPool.CODEC);
    }
    pool.world.watch(new CrashAtVote());
  }

  void run() {
    pool.startAndFound();
    for (int storm = 0; storm < STORMS; storm++) {
      pool.machines().forEach(machine -> oldDisks.put(machine, machine.disk().snapshot()));
      rolledBack = false;
      diskLost = false;
      List<Runnable> mix = faults.stream().filter(_ -> random.nextInt(3) > 0).toList();
      for (int step = draw(25); step >= 0; step--) {
        mix.get(draw(mix.size())).run();
        pool.world.runForMs((long) Math.pow(20_000, random.nextDouble()));
      }
      heal();
      demandProgress();
    }
    breakAMinorityForGood();
  }

  /** As {@link #run}, where a fifth of the faults move disks to other addresses. */
  void runWithMoves() {
    List<Runnable> moves = List.of(this::move, this::move, this::move, this::swap, this::swap);
    faults.addAll(moves);
    run();
  }

  /** Progress must not depend on everything being mended. */
  private void breakAMinorityForGood() {
    int voters = pool.latest().voters().size();
    List<Machine> broken = pool.pick(1 + draw((voters - 1) / 2));
    for (Machine machine : broken) {
      switch (draw(6)) {
        case 0 -> machine.crash();
        case 1 -> machine.powerOff();
        case 2 -> machine.pause();
        case 3 -> pool.world.network().split(List.of(machine));
        case 4 -> pool.world.network().splitOneWay(List.of(machine));
        default -> pool.world.network().splitOneWay(pool.allBut(List.of(machine)));
      }
    }
    List<Machine> rest = pool.allBut(broken);
    List<PeerId> survivors = pool.ids(rest);
    pool.withinMs(25_000, () -> pool.settled(rest));
    assertThat(pool.ids(rest)).isEqualTo(survivors);
  }

  private void heal() {
    votesUntilCrash = -1;
    hideDecision = false;
    healNetwork();
    for (Machine machine : pool.machines()) {
      machine.resume();
      machine.disk().setFull(false);
      machine.disk().setSlowMs(0);
      if (pool.host(machine).leaving()) {
        machine.crash();
      }
    }
    startStopped();
  }

  private void demandProgress() {
    pool.world.runForMs(20_000);
    // Of three seats, a lost disk may have been the only witness besides an old one.
    if (diskLost && !pool.settled(pool.machines())) {
      Machine console = anyMachine();
      Answer<String> outcome =
          pool.call(
              console,
              (keeper, reply) -> keeper.forceRecovery(true, MembershipPool.OPERATOR, reply));
      assertThat(String.valueOf(outcome.value))
          .doesNotContainPattern("of its ([4-9]|\\d\\d) voters");
    }
    pool.settlesWithinMs(30_000);
    pool.world.runForMs(3000);
    pool.settlesWithinMs(20_000);
  }

  private int draw(int bound) {
    return random.nextInt(bound);
  }

  private Machine anyMachine() {
    return pool.pick(1).getFirst();
  }

  private List<Machine> someMachines() {
    int size = pool.machines().size();
    return switch (draw(4)) {
      case 0 -> pool.machines().contains(pool.voter(0)) ? List.of(pool.voter(0)) : pool.pick(1);
      case 1 -> pool.pick(1);
      default -> pool.pick(1 + draw(size / 2 + 1));
    };
  }

  private void restart(Machine machine) {
    machine.crash();
    pool.start(machine);
  }

  private List<Machine> movers() {
    return pool.pick(1 + draw(pool.machines().size()));
  }

  private void move() {
    List<Machine> movers = movers();
    List<Machine> homes = pool.move(movers, random.nextBoolean());
    restartMoved(movers, homes);
  }

  private void swap() {
    List<Machine> movers = movers();
    List<Machine> homes = pool.swapAddresses(movers);
    restartMoved(movers, homes);
  }

  private void restartMoved(List<Machine> movers, List<Machine> homes) {
    List<Disk.Snapshot> backups = movers.stream().map(oldDisks::get).toList();
    for (int i = 0; i < homes.size(); i++) {
      oldDisks.put(homes.get(i), backups.get(i));
      pool.start(homes.get(i));
    }
  }

  private void cutPower() {
    pool.machines().forEach(Machine::powerOff);
    someMachines().forEach(pool::start);
  }

  private void startStopped() {
    pool.startAllStopped();
  }

  private void split() {
    List<Machine> side = someMachines();
    switch (draw(4)) {
      case 0 -> pool.world.network().splitOneWay(side);
      case 1 -> pool.world.network().splitOneWay(pool.allBut(side));
      case 2 -> pool.world.network().cut(side, someMachines());
      default -> pool.world.network().split(side);
    }
  }

  private void healNetwork() {
    pool.world.network().heal();
  }

  private void changeWeather() {
    Weather weather =
        new Weather(
            random.nextDouble(0.4),
            random.nextDouble(0.3),
            random.nextDouble(0.3),
            1 + draw(30_000));
    pool.world.network().setWeather(weather);
  }

  private void rollBack() {
    if (!rolledBack) {
      rolledBack = true;
      Machine machine = anyMachine();
      machine.crash();
      machine.disk().restore(oldDisks.get(machine));
      pool.start(machine);
    }
  }

  private void loseDisk() {
    if (!diskLost) {
      diskLost = true;
      Machine machine = anyMachine();
      machine.crash();
      if (random.nextBoolean()) {
        machine.disk().wipe();
      } else {
        machine.disk().damageStateFiles();
      }
      oldDisks.put(machine, machine.disk().snapshot());
      pool.start(machine);
    }
  }

  private void leave() {
    Machine machine = anyMachine();
    machine.run(() -> pool.host(machine).leave());
  }

  private void need() {
    Machine machine = anyMachine();
    PeerId other = pool.host(anyMachine()).id();
    machine.run(() -> pool.host(machine).keeper().need(other));
  }

  private void refresh() {
    Machine machine = anyMachine();
    long chosen = pool.agreement.latestChosenEpoch();
    Reply<View> check =
        Reply.of(view -> assertThat(view.epoch()).isGreaterThanOrEqualTo(chosen), _ -> {});
    machine.run(() -> pool.host(machine).keeper().refresh(check));
  }

  private void crashOnNextVote() {
    votesUntilCrash = draw(6);
    restart(anyMachine());
  }

  private void hideNextDecision() {
    hideDecision = true;
    someMachines().forEach(machine -> oldDisks.put(machine, machine.disk().snapshot()));
    restart(anyMachine());
  }

  /** Strikes in the middle of an election, which faults at random times rarely do. */
  private final class CrashAtVote implements Observer {
    @Override
    public void fact(Machine machine, PeerId peer, Record fact) {
      if (hideDecision && fact instanceof DecreeChosen) {
        hideDecision = false;
        pool.world.network().split(List.of(machine));
        pool.world.afterMs(1, random.nextBoolean() ? Storms.this::refresh : Storms.this::rollBack);
      }
    }

    @Override
    public void sent(Machine from, Address to, Envelope envelope) {
      boolean electing = envelope.body() instanceof Voted || envelope.body() instanceof Decided;
      if (electing && votesUntilCrash >= 0 && votesUntilCrash-- == 0) {
        List<Machine> victims = random.nextBoolean() ? pool.machines() : List.of(from);
        pool.world.afterMicros(draw(400), () -> victims.forEach(Machine::crash));
      }
    }
  }
}
