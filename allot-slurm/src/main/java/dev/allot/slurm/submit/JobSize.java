package dev.allot.slurm.submit;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Peers;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a job or a step asks of its machine.
 *
 * @param memoryMb 0 for the pool's default
 * @param models the types in {@code gpu:TYPE:N}, which are labels
 */
record JobSize(
    int tasks,
    int cpus,
    int memoryMb,
    boolean exclusive,
    Map<String, Integer> devices,
    Set<String> models) {
  private static final String GPU = "gpu";
  private static final Pattern MEMORY =
      Pattern.compile("(?i)(\\d{1,12}(?:\\.\\d{1,6})?)(?:([kmgt])(?:i?b)?)?");
  private static final Pattern GRES =
      Pattern.compile("(?:gres[:/])?(\\w+)(?::(?![\\d.]+$)([^:]+))?(?::(\\d{1,4}))?");

  static JobSize of(SlurmOptions options) {
    String nodes = options.value("nodes").orElse("1");
    if (!nodes.matches("0*1(-\\d+)?")) {
      throw nodes.matches("[1-9]\\d*(-\\d+)?")
          ? SlurmError.unsupported("--nodes=" + nodes, "a job runs on one machine")
          : SlurmError.invalid("nodes", nodes);
    }
    Map<String, Integer> devices = new TreeMap<>();
    Set<String> models = new TreeSet<>();
    Optional<Integer> asked = options.count("ntasks").or(() -> options.count("ntasks-per-node"));
    if (asked.orElse(1) > options.count("ntasks-per-node").orElse(Integer.MAX_VALUE)) {
      throw SlurmError.unsupported("--ntasks above --ntasks-per-node", "a job runs on one machine");
    }
    options
        .value("gres")
        .filter(list -> !list.equalsIgnoreCase("none"))
        .ifPresent(list -> devices.putAll(gres("gres", "", list, models)));
    options
        .lastOf("gpus", "gpus-per-node", "gpus-per-task")
        .ifPresent(
            gpus -> {
              int each = gres(gpus.name(), GPU + ":", gpus.value(), models).getOrDefault(GPU, 0);
              devices.put(GPU, each * (gpus.name().equals("gpus-per-task") ? asked.orElse(1) : 1));
            });
    options
        .count("ntasks-per-gpu")
        .flatMap(each -> asked.map(tasks -> Math.ceilDiv(tasks, each)))
        .ifPresent(needed -> devices.putIfAbsent(GPU, needed));
    devices.values().removeIf(count -> count == 0);

    long gpus = devices.getOrDefault(GPU, 0);
    int tasks = asked.orElse(bounded(gpus * options.count("ntasks-per-gpu").orElse(0), 1));
    long cpus =
        (long) options.count("cpus-per-task").orElse(1) * (options.has("overcommit") ? 1 : tasks);
    cpus =
        Math.max(
            cpus,
            Math.max(
                gpus * options.count("cpus-per-gpu").orElse(0),
                options.count("mincpus").orElse(1)));

    SlurmOptions.Setting memory = options.lastOf("mem", "mem-per-cpu", "mem-per-gpu").orElse(null);
    long memoryMb =
        memory == null
            ? 0
            : megabytes(memory)
                * switch (memory.name()) {
                  case "mem-per-cpu" -> bounded(cpus, 1);
                  case "mem-per-gpu" -> gpus;
                  default -> 1L;
                };
    boolean allMemory = memory != null && megabytes(memory) == 0;
    return new JobSize(
        tasks,
        bounded(cpus, 1),
        bounded(memoryMb, 0),
        allMemory || options.has("exclusive"),
        devices,
        models);
  }

  /** The pool names its own, lower limits. */
  private static int bounded(long number, int least) {
    return Math.clamp(number, least, Integer.MAX_VALUE);
  }

  private static Map<String, Integer> gres(
      String option, String prefix, String list, Set<String> models) {
    Map<String, Integer> counts = new TreeMap<>();
    for (String entry : SlurmOptions.split(list)) {
      Matcher parts = GRES.matcher(prefix + entry);
      if (!parts.matches()) {
        throw SlurmError.invalid(option, list);
      }
      counts.merge(
          parts.group(1).toLowerCase(Locale.ROOT),
          Integer.valueOf(requireNonNullElse(parts.group(3), "1")),
          Integer::sum);
      if (parts.group(2) != null) {
        models.add(parts.group(2));
      }
    }
    return counts;
  }

  private static int megabytes(SlurmOptions.Setting memory) {
    Matcher parts = MEMORY.matcher(memory.value());
    if (!parts.matches()) {
      throw SlurmError.invalid(memory.name(), memory.value());
    }
    int power =
        "KMGT".indexOf(requireNonNullElse(parts.group(2), "M").toUpperCase(Locale.ROOT)) - 1;
    return (int) Math.ceil(Math.scalb(Double.parseDouble(parts.group(1)), 10 * power));
  }

  int gpus() {
    return devices.getOrDefault(GPU, 0);
  }

  boolean fits(Peers.Peer peer) {
    return peer.slots() >= cpus
        && (peer.memoryMb() == null || peer.memoryMb() >= memoryMb)
        && peer.labels().containsAll(models)
        && devices.entrySet().stream()
            .allMatch(need -> peer.devices().getOrDefault(need.getKey(), 0) >= need.getValue());
  }
}
