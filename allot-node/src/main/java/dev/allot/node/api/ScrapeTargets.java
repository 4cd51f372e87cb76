package dev.allot.node.api;

import com.google.common.base.Splitter;
import dev.allot.api.Peers;
import java.util.List;
import java.util.Map;

/** The peers, as the HTTP service discovery of Prometheus reads them. */
final class ScrapeTargets {
  record Group(List<String> targets, Map<String, String> labels) {}

  private ScrapeTargets() {}

  static List<Group> of(Peers pool) {
    return pool.peers().stream()
        .filter(peer -> !peer.url().isEmpty())
        .map(ScrapeTargets::of)
        .toList();
  }

  static String targetOf(Peers.Peer peer) {
    return peer.url().replaceFirst("^\\w+://", "");
  }

  /** No label reaches a series, so a peer that is found in several ways is scraped once. */
  private static Group of(Peers.Peer peer) {
    List<String> url = Splitter.on("://").splitToList(peer.url());
    return new Group(
        List.of(targetOf(peer)),
        Map.of(
            "__scheme__",
            url.getFirst(),
            "__meta_allot_host",
            peer.host(),
            "__meta_allot_zone",
            peer.zone(),
            "__meta_allot_worker_only",
            Boolean.toString(peer.workerOnly())));
  }
}
