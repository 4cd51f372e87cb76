package dev.allot.sim.starts;

import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Prints the start waits in the first 10 s of a fault, and in the first 30 s after it. Clients
 * leave the victims beforehand, so these are the pool's own waits. The properties are {@code
 * faults}, {@code seeds}, {@code workers}, and {@code over}, which lists each wait of more
 * milliseconds.
 */
final class FaultFigures implements Observer {
  private static final List<String> LANES = List.of("plain", "job");
  private static final int OVER_MS = Integer.getInteger("over", Integer.MAX_VALUE);

  private final Campus campus;
  private final Map<String, Wait> waits = new LinkedHashMap<>();
  private final StringBuilder story = new StringBuilder();
  private long faultAtMs = Long.MAX_VALUE;

  private static final class Wait {
    String lane = "";
    String id = "";
    long sentAtMs;
    long acceptedMs;
    long ms = 99_999;
  }

  private FaultFigures(long seed) {
    campus =
        new Campus(
            seed,
            Integer.getInteger("workers", 300),
            Map.of("plain", Lanes.Node.of(50), "job", Lanes.Node.of(50)));
    campus.world.watch(this);
  }

  static void main() {
    System.out.println(
        "fault seed | during: plain p99, longest; job p99, longest | after: the same");
    for (String fault : System.getProperty("faults", "zone,power,pause,crash").split(",", -1)) {
      LongStream.rangeClosed(Integer.getInteger("from", 1), Integer.getInteger("seeds", 3))
          .parallel()
          .mapToObj(seed -> "%-6s %2d %s".formatted(fault, seed, new FaultFigures(seed).run(fault)))
          .forEachOrdered(System.out::println);
    }
  }

  private String run(String fault) {
    campus.sendBacklogs(8_000, false);
    LANES.forEach(this::trickle);
    campus.world.runForMs(30_000 + campus.random.nextInt(1_000));
    SimulatedHost one = campus.pool.stableHosts().get(campus.random.nextInt(9));
    List<Machine> victims =
        campus.pool.hosts().stream()
            .filter(host -> fault.equals("zone") ? sameZone(host, one) : host.equals(one))
            .map(SimulatedHost::machine)
            .toList();
    campus.log.cutOff.addAll(victims);
    campus.world.runForMs(200);
    faultAtMs = campus.world.nowMs();
    Runnable mend = begin(fault, one, victims);
    campus.world.runForMs(45_000);
    mend.run();
    campus.world.afterMs(10_000, campus.log.cutOff::clear);
    campus.world.runForMs(35_000);
    return figures(faultAtMs, 10_000) + figures(faultAtMs + 45_000, 30_000) + story;
  }

  private static boolean sameZone(SimulatedHost host, SimulatedHost other) {
    return host.group().zone().equals(other.group().zone());
  }

  private Runnable begin(String fault, SimulatedHost one, List<Machine> victims) {
    switch (fault) {
      case "zone" -> {
        return campus.world.network().split(victims)::heal;
      }
      case "pause" -> {
        one.machine().pause();
        return one.machine()::resume;
      }
      case "power" -> one.machine().powerOff();
      default -> one.machine().crash();
    }
    return () -> campus.pool.start(one);
  }

  private void trickle(String lane) {
    campus.world.afterMicros(campus.random.nextLong(50_000), () -> trickle(lane));
    Wait wait = new Wait();
    wait.lane = lane;
    wait.sentAtMs = campus.world.nowMs();
    String key = "w" + waits.size();
    waits.put(key, wait);
    TaskRequest task = TaskRequest.command(lane, key, List.of("compute", "0.2"));
    campus.send(
        List.of(task.toBuilder().job(lane.equals("job") ? "j" : null).build()),
        () -> wait.acceptedMs = campus.world.nowMs() - wait.sentAtMs);
  }

  private String figures(long fromMs, long forMs) {
    var line = new StringBuilder(" |");
    for (String lane : LANES) {
      List<Long> all = new ArrayList<>();
      for (Wait wait : waits.values()) {
        if (wait.lane.equals(lane) && wait.sentAtMs >= fromMs && wait.sentAtMs < fromMs + forMs) {
          all.add(wait.ms);
          if (wait.ms > OVER_MS) {
            story.append(
                "%n%8d %s %s accepted after %d, started after %d"
                    .formatted(wait.sentAtMs - faultAtMs, lane, wait.id, wait.acceptedMs, wait.ms));
          }
        }
      }
      all.sort(null);
      line.append(" %5d %5d".formatted(all.get(all.size() * 99 / 100), all.getLast()));
    }
    return line.toString();
  }

  @Override
  public void runStarted(Machine machine, PeerId peer, String id, int attempt, TaskRequest task) {
    Wait wait = waits.get(task.key());
    if (wait != null && wait.id.isEmpty()) {
      wait.id = id + "#" + attempt;
      wait.ms = campus.world.nowMs() - wait.sentAtMs;
    }
  }

  @Override
  public void log(Machine machine, String event) {
    if (OVER_MS < Integer.MAX_VALUE
        && event.startsWith("epoch")
        && campus.world.nowMs() > faultAtMs
        && machine.index() < 9
        && event.contains(":7400")
        && event.matches(".*\\bm[0-8]:.*")) {
      story.append("%n%8d %s".formatted(campus.world.nowMs() - faultAtMs, event));
    }
  }
}
