package dev.allot.sim.starts;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Fabric;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** What a {@link Campus} goes through. Each begins on an idle pool, and answers its figures. */
final class Hardships {
  /** One row of the table. */
  interface Hardship {
    StartLog.Figures on(Campus campus);
  }

  private static final long MEASURED_MS = 60_000;

  private Hardships() {}

  static Map<String, Hardship> all() {
    Map<String, Hardship> rows = new LinkedHashMap<>();
    rows.put("healthy", full(_ -> {}));
    for (long ms : List.of(30L, 150L, 600L)) {
      rows.put("joiners-" + ms, joiners((campus, host) -> slowLaunches(campus, host, ms)));
    }
    rows.put("joiners-thread-600", joiners((campus, host) -> slowThread(campus, host, 600)));
    rows.put("surge", campus -> surge(campus, false));
    rows.put("surge-memory", campus -> surge(campus, true));
    for (long ms : List.of(15L, 60L, 250L)) {
      rows.put("slow-" + ms, few((campus, host) -> slowLaunches(campus, host, ms)));
    }
    rows.put("slow-stolen", few((campus, host) -> stall(campus, host, 70, 100)));
    rows.put("slow-links", few((campus, host) -> slowLink(campus, host)));
    rows.put("slow-disks", few(Hardships::hangingDisk));
    rows.put("slow-moving", full(Hardships::moveSlowness));
    rows.put("slow-all", full(s -> s.workers().forEach(host -> slowLaunches(s, host, 100))));
    rows.put("churn", full(Hardships::churn));
    rows.put("zone-returns", Hardships::zoneReturns);
    rows.put("stable-stalls", full(campus -> stall(campus, anyStable(campus), 70, 100)));
    rows.put("stable-disk", full(campus -> anyStable(campus).machine().disk().setSlowMs(40)));
    rows.put(
        "flood", full(campus -> campus.flood(Campus.team(1), tenTimesCapacity(campus)), 10_000));
    return rows;
  }

  private static Hardship full(Consumer<Campus> fault) {
    return full(fault, MEASURED_MS);
  }

  private static Hardship full(Consumer<Campus> fault, long forMs) {
    return campus -> {
      fill(campus);
      fault.accept(campus);
      return campus.log.measure(campus, forMs);
    };
  }

  private static void fill(Campus campus) {
    campus.sendBacklogs(8_000, false);
    campus.world.runForMs(30_000);
  }

  private static StartLog.Figures surge(Campus campus, boolean memory) {
    campus.world.runForMs(5_000);
    campus.sendBacklogs(8_000, memory);
    return campus.log.measure(campus, 20_000);
  }

  private static Hardship joiners(BiConsumer<Campus, SimulatedHost> fault) {
    return full(
        campus -> {
          for (int count = threePercent(campus); count > 0; count--) {
            SimulatedHost host = campus.addWorker();
            fault.accept(campus, host);
            campus.pool.start(host);
          }
        },
        20_000);
  }

  private static Hardship few(BiConsumer<Campus, SimulatedHost> fault) {
    return full(
        campus -> campus.anyWorkers(threePercent(campus)).forEach(h -> fault.accept(campus, h)));
  }

  private static int threePercent(Campus campus) {
    return campus.workers().size() * 3 / 100;
  }

  /** In tasks of 50 ms. */
  private static int tenTimesCapacity(Campus campus) {
    return 10 * 20 * Campus.SLOTS * campus.workers().size();
  }

  private static SimulatedHost anyStable(Campus campus) {
    return campus.pool.stableHosts().get(campus.random.nextInt(campus.pool.stableHosts().size()));
  }

  private static void slowLaunches(Campus campus, SimulatedHost host, long ms) {
    campus.log.victims.add(host.machine());
    host.machine().commands().launchWorkMicros = ms * 1000;
  }

  /** Its launches keep its protocol thread from the CPU too. */
  private static void slowThread(Campus campus, SimulatedHost host, long ms) {
    slowLaunches(campus, host, ms);
    campus.world.watch(
        new Observer() {
          @Override
          public void runStarted(
              Machine at, PeerId peer, String id, int attempt, TaskRequest task) {
            at.occupyMicros(at.equals(host.machine()) ? ms * 1000 : 0);
          }
        });
  }

  private static void stall(Campus campus, SimulatedHost host, long forMs, long everyMs) {
    campus.log.victims.add(host.machine());
    campus.everyMs(
        everyMs,
        () -> {
          host.machine().pause();
          campus.world.afterMs(forMs, host.machine()::resume);
        });
  }

  private static void slowLink(Campus campus, SimulatedHost host) {
    campus.log.victims.add(host.machine());
    campus.world.network().setSlowSender(host.machine(), 30, 0.1);
  }

  /** Launches wait for it in one second of three. */
  private static void hangingDisk(Campus campus, SimulatedHost host) {
    campus.everyMs(
        1_000, () -> slowLaunches(campus, host, campus.random.nextInt(3) == 0 ? 300 : 1));
  }

  /** Other workers are the slow ones every 15 s. */
  private static void moveSlowness(Campus campus) {
    List<SimulatedHost> slow = new ArrayList<>();
    campus.everyMs(
        15_000,
        () -> {
          slow.forEach(host -> slowLaunches(campus, host, Campus.HEALTHY_LAUNCH_MICROS / 1000));
          slow.clear();
          slow.addAll(campus.anyWorkers(threePercent(campus)));
          slow.forEach(host -> slowLaunches(campus, host, 250));
        });
  }

  /** Every 5 s one gets SIGTERM, and one joins whose launches take 400 ms, halving every 4 s. */
  private static void churn(Campus campus) {
    campus.everyMs(
        5_000,
        () -> {
          campus.anyWorkers(1).getFirst().shutDown(10_000);
          SimulatedHost host = campus.addWorker();
          warmUp(campus, host, 400);
          campus.pool.start(host);
        });
  }

  private static void warmUp(Campus campus, SimulatedHost host, long ms) {
    slowLaunches(campus, host, ms);
    if (ms > 1) {
      campus.world.afterMs(4_000, () -> warmUp(campus, host, ms / 2));
    }
  }

  /** It is cut off for 45 s. Its workers come back with no cells, so their launches are slow. */
  private static StartLog.Figures zoneReturns(Campus campus) {
    fill(campus);
    List<SimulatedHost> zone =
        campus.pool.hosts().stream().filter(host -> host.group().zone().equals("c")).toList();
    zone.forEach(host -> campus.log.cutOff.add(host.machine()));
    Fabric.Split split = campus.world.network().split(campus.log.cutOff);
    campus.world.runForMs(45_000);
    split.heal();
    zone.forEach(host -> warmUp(campus, host, 200));
    campus.world.afterMs(10_000, campus.log.cutOff::clear);
    return campus.log.measure(campus, 30_000);
  }
}
