package dev.allot.env;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What an operator says about a peer. {@code join} may include {@code listen}.
 *
 * @param ownUrl what others should list if they have the same url, unless its address will do
 * @param devices the names of its devices, by kind
 * @param credential null if it has the pool key
 */
public record PeerConfig(
    Address listen,
    List<Address> join,
    int slots,
    List<String> labels,
    String zone,
    String host,
    String url,
    Map<String, List<String>> devices,
    NodeId node,
    boolean workerOnly,
    Release release,
    @Nullable String ownUrl,
    @Nullable Credential credential) {

  /** Only a simulated peer runs another release than this build's. */
  public PeerConfig(
      Address listen,
      List<Address> join,
      int slots,
      List<String> labels,
      String zone,
      String host,
      String url,
      Map<String, List<String>> devices,
      NodeId node,
      boolean workerOnly) {
    this(
        listen,
        join,
        slots,
        labels,
        zone,
        host,
        url,
        devices,
        node,
        workerOnly,
        Release.OWN,
        null,
        null);
  }

  /** A peer whose machine goes by the name in its address, as does its node id. */
  public PeerConfig(
      Address listen, List<Address> join, int slots, List<String> labels, String zone) {
    this(
        listen,
        join,
        slots,
        labels,
        zone,
        listen.host(),
        "",
        Map.of(),
        NodeId.named(listen.toString()),
        false);
  }

  /** How many devices it has of each kind. */
  public Map<String, Integer> deviceCounts() {
    return new TreeMap<>(Maps.transformValues(devices, List::size));
  }
}
