package dev.allot.sim;

import com.google.common.math.Quantiles;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** What each peer costs the network, from now until it is read. */
public final class TrafficMeter {
  private final World world;
  private final long startMicros;
  private final Map<Machine, Long> messagesBefore = new HashMap<>();
  private final Map<Machine, Long> bytesBefore = new HashMap<>();

  /** One figure, over a group of peers. */
  public record Spread(double median, double max) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%,.0f (at most %,.0f)", median, max);
    }
  }

  /** The peers that have ever held a replica, or the rest. Bytes are zero unless counted. */
  public record Group(
      boolean replicas, int peers, Spread messagesPerS, Spread bytesPerS, Spread openLinks) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "%,d peers %s replicas each send a median %s messages and %s bytes a second, on %s links",
          peers,
          replicas ? "with" : "without",
          messagesPerS,
          bytesPerS,
          openLinks);
    }
  }

  TrafficMeter(World world) {
    this.world = world;
    startMicros = world.nowMicros();
    for (Machine machine : world.machines()) {
      messagesBefore.put(machine, machine.traffic().messagesSent());
      bytesBefore.put(machine, machine.traffic().bytesSent());
    }
  }

  List<Group> read() {
    Map<Boolean, List<Machine>> groups =
        world.machines().stream()
            .filter(Machine::running)
            .collect(
                Collectors.groupingBy(
                    machine -> machine.disk().hasStore(), TreeMap::new, Collectors.toList()));
    return groups.entrySet().stream()
        .map(group -> measure(group.getKey(), group.getValue()))
        .toList();
  }

  private Group measure(boolean replicas, List<Machine> machines) {
    double seconds = (world.nowMicros() - startMicros) / 1e6;
    return new Group(
        replicas,
        machines.size(),
        spread(
            machines,
            each ->
                (each.traffic().messagesSent() - messagesBefore.getOrDefault(each, 0L)) / seconds),
        spread(
            machines,
            each -> (each.traffic().bytesSent() - bytesBefore.getOrDefault(each, 0L)) / seconds),
        spread(machines, Machine::openLinks));
  }

  private static Spread spread(List<Machine> machines, ToDoubleFunction<Machine> figure) {
    double[] values = machines.stream().mapToDouble(figure).toArray();
    return new Spread(
        Quantiles.median().compute(values), Arrays.stream(values).max().orElseThrow());
  }
}
