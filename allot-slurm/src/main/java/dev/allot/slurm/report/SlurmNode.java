package dev.allot.slurm.report;

import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.client.AllotClient;
import dev.allot.slurm.common.SlurmCluster;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A machine in a partition. A team sees how full the pool is but not each peer, so every machine is
 * shown as full as the pool.
 *
 * @param load the part of the pool's slots that are in use
 */
public record SlurmNode(String partition, Peers.Peer peer, double load) {
  /** Those of the default partition come first. A host that is back is not also listed as down. */
  public static List<SlurmNode> all(AllotClient client) {
    Peers pool = client.peers();
    PoolStatus status = client.status();
    double load =
        status.slotsInUse() == null
            ? 0.5
            : Math.min(1, (double) status.slotsInUse() / Math.max(1, status.slots()));
    Set<String> hosts =
        pool.peers().stream().map(Peers.Peer::host).collect(Collectors.toCollection(HashSet::new));
    List<Peers.Peer> peers =
        Stream.concat(
                pool.peers().stream(), pool.gone().stream().filter(peer -> hosts.add(peer.host())))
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
                    .map(peer -> new SlurmNode(name, peer, load)))
        .toList();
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
