package dev.allot.slurm.submit;

import dev.allot.api.Peers;
import dev.allot.client.AllotClient;
import dev.allot.slurm.common.HostList;
import dev.allot.slurm.common.SlurmCluster;
import dev.allot.slurm.common.SlurmError;
import dev.allot.slurm.common.SlurmOptions;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a job may run. A task needs all of its labels, so of several alternatives it takes the
 * first that some peer can meet.
 */
record NodeChoice(String partition, List<String> labels) {
  static NodeChoice of(SlurmOptions options, JobSize size, AllotClient client) {
    List<String> partitions =
        SlurmOptions.split(
            options
                .value("partition")
                .filter(list -> !list.isBlank())
                .orElse(SlurmCluster.DEFAULT_PARTITION));
    boolean anyPeer =
        size.cpus() == 1
            && size.devices().isEmpty()
            && options.lastOf("constraint", "nodelist", "exclude").isEmpty();
    if (anyPeer && partitions.contains(SlurmCluster.DEFAULT_PARTITION)) {
      return new NodeChoice(SlurmCluster.DEFAULT_PARTITION, List.of());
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
    List<NodeChoice> choices =
        partitions.stream()
            .flatMap(name -> features.stream().map(some -> of(name, some, size)))
            .toList();
    NodeChoice choice =
        Stream.of(pool.peers(), peers)
            .flatMap(
                some ->
                    choices.stream()
                        .filter(each -> each.hostsAmong(some, size).findAny().isPresent()))
            .findFirst()
            .orElseThrow(
                () ->
                    SlurmSubmission.failed(
                        "Requested node configuration is not available: no peer has "
                            + choices.getFirst().describe(size)));
    checkHosts(options, choice.hostsAmong(peers, size).collect(Collectors.toSet()));
    return choice;
  }

  private static NodeChoice of(String partition, List<String> features, JobSize size) {
    Set<String> labels = new TreeSet<>(features);
    labels.addAll(size.models());
    if (!partition.equals(SlurmCluster.DEFAULT_PARTITION)) {
      labels.add(partition);
    }
    return new NodeChoice(partition, List.copyOf(labels));
  }

  private Stream<String> hostsAmong(List<Peers.Peer> peers, JobSize size) {
    return peers.stream()
        .filter(peer -> size.fits(peer) && peer.labels().containsAll(labels))
        .map(Peers.Peer::host);
  }

  private String describe(JobSize size) {
    return size.cpus()
        + (size.cpus() == 1 ? " slot" : " slots")
        + (size.devices().isEmpty() ? "" : " and " + SlurmCluster.gres(size.devices()))
        + (labels.isEmpty() ? "" : " and the labels " + String.join(",", labels));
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

  /** A pool places by label, so these options hold only if they rule out no machine that fits. */
  private static void checkHosts(SlurmOptions options, Set<String> possible) {
    Set<String> named = Set.copyOf(HostList.expand(options.value("nodelist").orElse("")));
    if (named.size() > 1) {
      throw SlurmError.unsupported("--nodelist of several nodes", "a job runs on one machine");
    }
    String advice = "choose machines by their labels, with --partition or --constraint";
    if (!named.isEmpty() && !named.equals(possible)) {
      throw SlurmError.unsupported("--nodelist", advice);
    }
    if (!Collections.disjoint(possible, HostList.expand(options.value("exclude").orElse("")))) {
      throw SlurmError.unsupported("--exclude", advice);
    }
  }
}
