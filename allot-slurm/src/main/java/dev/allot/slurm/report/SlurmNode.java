package dev.allot.slurm.report;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.client.AllotClient;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmJob;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A machine in a partition.
 *
 * @param load the part of its slots that are in use
 */
public record SlurmNode(String partition, Peers.Peer peer, double load) {
  /** Those of the default partition come first. A host that is back is not also listed as down. */
  public static List<SlurmNode> all(AllotClient client) {
    Peers pool = client.peers();
    ToDoubleFunction<Peers.Peer> load = loads(client);
    Set<String> hosts =
        pool.peers().stream().map(Peers.Peer::host).collect(Collectors.toCollection(HashSet::new));
    List<Peers.Peer> peers =
        Stream.concat(
                pool.peers().stream(), pool.gone().stream().filter(peer -> hosts.add(peer.host())))
            .filter(peer -> peer.slots() > 0)
            .sorted(Comparator.comparing(Peers.Peer::host))
            .toList();
    return Stream.concat(
            Stream.of(SlurmCluster.DEFAULT_PARTITION),
            peers.stream().flatMap(peer -> peer.labels().stream()).sorted())
        .distinct()
        .flatMap(
            name ->
                peers.stream()
                    .filter(peer -> SlurmCluster.isIn(peer, name))
                    .map(peer -> new SlurmNode(name, peer, load.applyAsDouble(peer))))
        .toList();
  }

  /** A token does not show where other teams' tasks run, so those are spread over what is free. */
  private static ToDoubleFunction<Peers.Peer> loads(AllotClient client) {
    PoolStatus status = client.status();
    Long inUse = status.slotsInUse();
    if (inUse == null) {
      return _ -> 0.5;
    }
    Map<String, Double> seen = new HashMap<>();
    client
        .allTasks(TaskQuery.ALL.inStates(Set.of(Task.State.RUNNING)))
        .filter(task -> task.job() != null && task.peers() != null && task.result() == null)
        .forEach(
            task -> {
              SlurmJob job = SlurmJob.of(task, 0, requireNonNullElse(task.tags(), Map.of()));
              double each = job.cpus() * requireNonNullElse(task.speed(), 1.0) / job.nodes();
              (job.nodes() > 1 ? job.hosts() : List.of(requireNonNull(task.peers()).getLast()))
                  .forEach(place -> seen.merge(place, each, Double::sum));
            });
    double placed = seen.values().stream().mapToDouble(slots -> slots).sum();
    double ofFree = Math.clamp((inUse - placed) / Math.max(1, status.slots() - placed), 0, 1);
    return peer -> {
      double own =
          Math.min(
              1,
              (seen.getOrDefault(peer.id(), 0.0) + seen.getOrDefault(peer.host(), 0.0))
                  / Math.max(1, peer.slots()));
      return own + (1 - own) * ofFree;
    };
  }

  public boolean inDefaultPartition() {
    return partition.equals(SlurmCluster.DEFAULT_PARTITION);
  }

  public String host() {
    return peer.host();
  }

  public String state() {
    if (peer.takesTasks()) {
      return load == 0 ? "idle" : load < 1 ? "mixed" : "allocated";
    }
    return List.of("up", "draining", "stopping").contains(peer.state()) ? "draining" : "down";
  }

  String shortState() {
    return switch (state()) {
      case "mixed" -> "mix";
      case "allocated" -> "alloc";
      case "draining" -> "drain";
      default -> state();
    };
  }

  public String features() {
    return peer.labels().isEmpty() ? "(null)" : String.join(",", peer.labels());
  }

  public String gres() {
    return peer.devices().isEmpty() ? "(null)" : SlurmCluster.gres(peer.devices());
  }
}
