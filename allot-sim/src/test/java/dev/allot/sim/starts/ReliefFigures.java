package dev.allot.sim.starts;

import static java.util.Objects.requireNonNull;

import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Prints the start waits on a {@link Campus} with slow stable peers, in the 10 s after a fault and
 * in the 40 s after those, and who was relieved. It takes minutes, so its name keeps it out of the
 * suite. The properties are {@code rows}, a regular expression, and {@code seeds}.
 */
class ReliefFigures {
  private static final String ROWS = System.getProperty("rows", ".*");
  private static final int SEEDS = Integer.getInteger("seeds", 3);

  @Test
  void print() {
    main();
  }

  private static Map<String, Consumer<Campus>> faults() {
    Map<String, Consumer<Campus>> rows = new LinkedHashMap<>();
    rows.put("healthy", _ -> {});
    for (long ms : List.of(10L, 20L, 40L, 70L, 90L)) {
      rows.put("stalls-" + ms, campus -> victim(campus).setStalls(ms, 100 - ms));
    }
    rows.put("stalls-300-in-1000", campus -> victim(campus).setStalls(300, 700));
    for (long ms : List.of(40L, 200L)) {
      rows.put("disk-" + ms, campus -> victim(campus).disk().setSlowMs(ms));
    }
    for (long ms : List.of(8L, 20L, 100L)) {
      rows.put("link-" + ms, campus -> campus.world.network().setSlowSender(victim(campus), ms, 0));
    }
    rows.put("two", campus -> List.of(1, 2).forEach(_ -> victim(campus).setStalls(70, 30)));
    rows.put("moving", ReliefFigures::move);
    rows.put(
        "all",
        campus ->
            campus.pool.stableHosts().stream()
                .map(SimulatedHost::machine)
                .forEach(
                    each ->
                        campus.world.afterMs(
                            campus.random.nextLong(100), () -> each.setStalls(40, 60))));
    rows.put("flood", campus -> campus.flood(Campus.team(1), 20_000));
    return rows;
  }

  private static Machine victim(Campus campus) {
    List<Machine> healthy =
        campus.pool.stableHosts().stream()
            .map(SimulatedHost::machine)
            .filter(machine -> !campus.log.victims.contains(machine))
            .toList();
    Machine victim = healthy.get(campus.random.nextInt(healthy.size()));
    campus.log.victims.add(victim);
    return victim;
  }

  /** Another is the slow one every 20 s. */
  private static void move(Campus campus) {
    campus.everyMs(
        20_000,
        () -> {
          campus.log.victims.forEach(machine -> machine.setStalls(0, 0));
          victim(campus).setStalls(70, 30);
        });
  }

  static void main() {
    System.out.println(
        "row                seed first p99 | median   p99 longest | relieved wrongly");
    List<Runnable> runs =
        faults().entrySet().stream()
            .filter(row -> row.getKey().matches(ROWS))
            .flatMap(
                row ->
                    LongStream.rangeClosed(1, SEEDS)
                        .<Runnable>mapToObj(
                            seed -> () -> print(row.getKey(), row.getValue(), seed)))
            .toList();
    runs.parallelStream().forEach(Runnable::run);
  }

  private static void print(String name, Consumer<Campus> fault, long seed) {
    Campus campus = new Campus(seed, 100);
    Set<Machine> relieved = new HashSet<>();
    campus.everyMs(
        1_000,
        () -> {
          View view = requireNonNull(campus.pool.host(0).peer()).view();
          requireNonNull(view).roster().stable().stream()
              .filter(Member::relieved)
              .forEach(peer -> relieved.add(campus.world.machineAt(peer.address())));
        });
    campus.sendBacklogs(8_000, false);
    campus.world.runForMs(20_000);
    fault.accept(campus);
    StartLog.Figures first = campus.log.measure(campus, 10_000);
    StartLog.Figures later = campus.log.measure(campus, 40_000);
    System.out.print(
        "%-20s %2d %9.0f | %6.0f %5.0f %7.0f | %8d %7d%n"
            .formatted(
                name,
                seed,
                first.p99(),
                later.median(),
                later.p99(),
                later.longest(),
                relieved.size(),
                relieved.stream().filter(peer -> !campus.log.victims.contains(peer)).count()));
  }
}
