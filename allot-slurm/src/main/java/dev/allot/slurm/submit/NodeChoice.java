package dev.allot.slurm.submit;

import dev.allot.api.HostNames;
import dev.allot.api.Peers;
import dev.allot.client.AllotClient;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Where a job may run. A task needs all of its labels, so of several alternatives it takes the
 * first that some peer can meet.
 */
record NodeChoice(String partition, List<String> labels, Set<String> hosts, Set<String> excluded) {
  /** Any peer has this much for its tasks, so a smaller job is not worth listing them. */
  private static final int SURE_MEMORY_MB = 1_024;

  static NodeChoice of(SlurmOptions options, JobSize size, AllotClient client) {
    List<String> partitions =
        SlurmOptions.split(
            options
                .value("partition")
                .filter(list -> !list.isBlank())
                .orElse(SlurmCluster.DEFAULT_PARTITION));
    boolean anyPeer =
        size.machines() == 1
            && size.cpus() == 1
            && size.devices().isEmpty()
            && size.memoryMb() <= SURE_MEMORY_MB
            && options.lastOf("constraint", "nodelist", "exclude").isEmpty();
    if (anyPeer && partitions.contains(SlurmCluster.DEFAULT_PARTITION)) {
      return new NodeChoice(SlurmCluster.DEFAULT_PARTITION, List.of(), Set.of(), Set.of());
    }
    // A job may wait for a machine that is down, but those that are up come first.
    Peers pool = client.peers();
    List<Peers.Peer> peers = pool.withGone();
    if (peers.stream()
        .noneMatch(peer -> partitions.stream().anyMatch(name -> SlurmCluster.isIn(peer, name)))) {
      throw SlurmSubmission.failed(
          "Invalid partition name specified: no peer has the label "
              + String.join(" or ", partitions)
              + "; see sinfo");
    }
    List<List<String>> features = alternatives(options.value("constraint").orElse(""));
    if (peers.stream().noneMatch(peer -> features.stream().anyMatch(peer.labels()::containsAll))) {
      throw SlurmSubmission.failed(
          "Invalid feature specification: no peer has the labels "
              + options.value("constraint").orElse(""));
    }
    Set<String> hosts = namedHosts(options, peers);
    // A name that no peer has may be that of a machine which joins later.
    Set<String> excluded = HostList.resolve(options.value("exclude").orElse(""), peers);
    List<NodeChoice> choices =
        partitions.stream()
            .flatMap(
                name ->
                    features.stream()
                        .map(some -> labelsOf(name, some, size))
                        .map(labels -> new NodeChoice(name, labels, hosts, excluded)))
            .toList();
    return Stream.of(pool.peers(), peers)
        .flatMap(
            some ->
                choices.stream()
                    .filter(
                        each ->
                            some.stream()
                                    .filter(peer -> each.allows(peer) && size.fits(peer))
                                    .count()
                                >= size.machines()))
        .findFirst()
        .orElseThrow(
            () ->
                SlurmSubmission.failed(
                    "Requested node configuration is not available: "
                        + (size.machines() == 1
                            ? "no peer has "
                            : "fewer than " + size.machines() + " peers have ")
                        + choices.getFirst().describe(size)));
  }

  private static List<String> labelsOf(String partition, List<String> features, JobSize size) {
    Set<String> labels = new TreeSet<>(features);
    labels.addAll(size.models());
    if (!partition.equals(SlurmCluster.DEFAULT_PARTITION)) {
      labels.add(partition);
    }
    return List.copyOf(labels);
  }

  boolean allows(Peers.Peer peer) {
    return peer.labels().containsAll(labels)
        && (hosts.isEmpty() || hosts.contains(peer.host()))
        && excluded.stream().noneMatch(name -> HostNames.mayBeAlike(name, peer.host()));
  }

  private String describe(JobSize size) {
    return size.cpus()
        + (size.cpus() == 1 ? " slot" : " slots")
        + (size.devices().isEmpty() ? "" : " and " + SlurmCluster.gres(size.devices()))
        + (labels.isEmpty() ? "" : " and the labels " + String.join(",", labels))
        + (size.memoryMb() == 0 ? "" : " and " + size.memoryMb() + " MiB for tasks")
        + (hosts.isEmpty() ? "" : " on " + String.join(" or ", hosts))
        + (excluded.isEmpty() ? "" : " outside " + String.join(",", excluded));
  }

  private static List<List<String>> alternatives(String constraint) {
    String plain = constraint.replaceFirst("^[\\[(]([^\\[(]*)[])]$", "$1");
    if (plain.matches(".*[\\[(*].*") || (plain.contains("|") && plain.matches(".*[&,].*"))) {
      throw SlurmError.unsupported(
          "--constraint=" + constraint, "join its labels either by & or by |");
    }
    return Stream.of(plain.split("\\|", -1))
        .map(all -> SlurmOptions.split(all.replace('&', ',')))
        .toList();
  }

  private static Set<String> namedHosts(SlurmOptions options, List<Peers.Peer> peers) {
    Set<String> named = HostList.resolve(options.value("nodelist").orElse(""), peers);
    for (String host : named) {
      if (peers.stream().map(Peers.Peer::host).noneMatch(host::equals)) {
        throw SlurmSubmission.failed(
            "Invalid node name specified: no peer is on " + host + "; see sinfo");
      }
    }
    return named;
  }
}
