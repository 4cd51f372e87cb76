package dev.allot.slurm.submit;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Peers;
import dev.allot.api.TaskRequest;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * What a job or a step asks of each of its machines.
 *
 * @param tasks those on all of them together
 * @param memoryMb 0 for the pool's default
 * @param models the types in {@code gpu:TYPE:N}, which are labels
 */
record JobSize(
    int machines,
    int tasks,
    int cpus,
    int memoryMb,
    boolean exclusive,
    Map<String, Integer> devices,
    Set<String> models) {
  private static final String GPU = "gpu";
  private static final Pattern NODES = Pattern.compile("0*([1-9]\\d{0,5})(?:-(\\d{1,6}))?");
  private static final Pattern MEMORY =
      Pattern.compile("(?i)(\\d{1,12}(?:\\.\\d{1,6})?)(?:([kmgt])(?:i?b)?)?");
  private static final Pattern GRES =
      Pattern.compile("(?:gres[:/])?(\\w+)(?::(?![\\d.]+$)([^:]+))?(?::(\\d{1,4}))?");

  static JobSize of(SlurmOptions options) {
    return of(options, leastMachines(options));
  }

  /** Without {@code --nodes}, as many as it names, or as its tasks need. */
  private static int leastMachines(SlurmOptions options) {
    int named = HostList.expand(options.value("nodelist").orElse("")).size();
    int least = options.has("nodes") ? nodes(options, 1) : Math.max(1, named);
    Optional<Integer> tasks = options.count("ntasks");
    int needed =
        Math.ceilDiv(tasks.orElse(1), options.count("ntasks-per-node").orElse(Integer.MAX_VALUE));
    int machines = Math.min(Math.max(least, needed), tasks.orElse(Integer.MAX_VALUE));
    if (options.has("nodes") && needed > nodes(options, 2)) {
      throw new SlurmError(
          "Requested node configuration is not available: --ntasks is above --nodes times --ntasks-per-node");
    }
    if (machines > TaskRequest.MOST_MACHINES) {
      throw SlurmError.unsupported(
          "a job on " + machines + " nodes", "it may have " + TaskRequest.MOST_MACHINES);
    }
    return machines;
  }

  /** Its tasks may spread over so many, if fewer are too small. */
  static int mostMachines(SlurmOptions options) {
    int most =
        options.has("nodes") ? nodes(options, 2) : options.has("nodelist") ? 1 : Integer.MAX_VALUE;
    return Math.min(Math.min(most, options.count("ntasks").orElse(1)), TaskRequest.MOST_MACHINES);
  }

  /** The first or the second end of its range. */
  private static int nodes(SlurmOptions options, int end) {
    String text = options.value("nodes").orElseThrow();
    Matcher range = NODES.matcher(text);
    if (!range.matches()) {
      throw SlurmError.invalid("nodes", text);
    }
    return Math.max(
        Integer.parseInt(range.group(1)),
        Integer.parseInt(requireNonNullElse(range.group(end), "1")));
  }

  static JobSize of(SlurmOptions options, int machines) {
    Map<String, Integer> devices = new TreeMap<>();
    Set<String> models = new TreeSet<>();
    Optional<Integer> asked =
        options
            .count("ntasks")
            .map(all -> Math.ceilDiv(all, machines))
            .or(() -> options.count("ntasks-per-node"));
    options
        .value("gres")
        .filter(list -> !list.equalsIgnoreCase("none"))
        .ifPresent(list -> devices.putAll(gres("gres", "", list, models)));
    options
        .lastOf("gpus", "gpus-per-node", "gpus-per-task")
        .ifPresent(
            gpus -> {
              int each = gres(gpus.name(), GPU + ":", gpus.value(), models).getOrDefault(GPU, 0);
              devices.put(
                  GPU,
                  switch (gpus.name()) {
                    case "gpus-per-task" -> each * asked.orElse(1);
                    case "gpus" -> Math.ceilDiv(each, machines);
                    default -> each;
                  });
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
    int allTasks = options.count("ntasks").orElse(bounded((long) tasks * machines, 1));
    checkDistribution(options, machines, allTasks);
    boolean allMemory = memory != null && megabytes(memory) == 0;
    return new JobSize(
        machines,
        allTasks,
        bounded(cpus, 1),
        memoryMb(options, cpus, gpus),
        allMemory || options.has("exclusive"),
        devices,
        models);
  }

  /** Ranks are dealt out in blocks. What follows a colon or a comma is only about cores. */
  private static void checkDistribution(SlurmOptions options, int machines, int tasks) {
    String asked = options.value("distribution").orElse("").replaceFirst("[:,].*", "");
    boolean isAlike =
        asked.matches("(?i)|\\*|block|pack|nopack")
            || (asked.equalsIgnoreCase("cyclic") && tasks == machines);
    if (machines > 1 && !isAlike) {
      throw SlurmError.unsupported(
          options.lastOf("distribution").orElseThrow().source() + "=" + asked,
          "each node gets a block of the ranks");
    }
  }

  /**
   * With {@code --exclusive} it gets whichever of these peers is free, and all of it. So it takes
   * the devices that they all have, and the memory for the CPUs of the largest that has so much.
   */
  JobSize withAllOf(List<Peers.Peer> peers, SlurmOptions options) {
    Map<String, Integer> common = new TreeMap<>(peers.getFirst().devices());
    for (Peers.Peer peer : peers) {
      common.replaceAll((kind, count) -> Math.min(count, peer.devices().getOrDefault(kind, 0)));
    }
    boolean wantsNone = options.value("gres").orElse("").equalsIgnoreCase("none");
    common.values().removeIf(count -> count == 0);
    if (wantsNone) {
      common.keySet().retainAll(devices.keySet());
    }
    return peers.stream()
        .map(peer -> memoryMb(options, peer.slots(), common.getOrDefault(GPU, 0)))
        .distinct()
        .sorted(Comparator.reverseOrder())
        .map(mb -> new JobSize(machines, tasks, cpus, mb, exclusive, common, models))
        .reduce(
            (large, small) ->
                peers.stream().filter(large::fits).count() >= machines ? large : small)
        .orElseThrow();
  }

  boolean takesAllDevicesOf(Peers.Peer peer) {
    return peer.devices().entrySet().stream()
        .allMatch(kind -> kind.getValue() <= devices.getOrDefault(kind.getKey(), 0));
  }

  private static int memoryMb(SlurmOptions options, long cpus, long gpus) {
    SlurmOptions.Setting memory = options.lastOf("mem", "mem-per-cpu", "mem-per-gpu").orElse(null);
    return memory == null
        ? 0
        : bounded(
            megabytes(memory)
                * switch (memory.name()) {
                  case "mem-per-cpu" -> bounded(cpus, 1);
                  case "mem-per-gpu" -> gpus;
                  default -> 1L;
                },
            0);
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

  static int megabytes(SlurmOptions.Setting memory) {
    Matcher parts = MEMORY.matcher(memory.value());
    if (!parts.matches()) {
      throw SlurmError.invalid(memory.name(), memory.value());
    }
    int power =
        "KMGT".indexOf(requireNonNullElse(parts.group(2), "M").toUpperCase(Locale.ROOT)) - 1;
    return (int) Math.ceil(Math.scalb(Double.parseDouble(parts.group(1)), 10 * power));
  }

  /** Those of the machine with this place. The first ones have what is left over. */
  int tasksOn(int place) {
    return tasks / machines + (place < tasks % machines ? 1 : 0);
  }

  String tasksPerNode() {
    return HostList.counts(IntStream.range(0, machines).mapToObj(this::tasksOn).toList());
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
