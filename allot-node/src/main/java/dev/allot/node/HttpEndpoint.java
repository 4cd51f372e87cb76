package dev.allot.node;

import dev.allot.env.Address;
import dev.allot.node.net.Sockets;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How clients reach a peer: in plain HTTP on a loopback address, and in HTTPS on any other.
 *
 * @param hosts the names and addresses that its certificate holds; the first stands in its URL
 * @param ownUrl set if its URL may be a load balancer's, and it serves apart from its advertised
 *     host
 */
record HttpEndpoint(boolean secure, List<String> hosts, int port, @Nullable String ownUrl) {
  static HttpEndpoint of(NodeConfig config, String machine) throws IOException {
    Address http = config.http();
    String advertisedHost = config.advertised().host();
    InetAddress bound = Sockets.resolve(http).getAddress();
    if (bound.isLoopbackAddress()) {
      return new HttpEndpoint(false, List.of(http.host()), http.port(), null);
    }
    List<String> hosts = new ArrayList<>(config.httpNames());
    if (bound.isAnyLocalAddress()) {
      hosts.addAll(List.of(advertisedHost, http.host(), "localhost"));
      NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          .forEach(address -> hosts.add(NetUtil.toAddressString(address)));
    } else {
      hosts.addAll(List.of(http.host(), advertisedHost, NetUtil.toAddressString(bound)));
    }
    hosts.add(machine);
    boolean apart = !bound.isAnyLocalAddress() && !http.host().equals(advertisedHost);
    String ownUrl = apart && !config.httpNames().isEmpty() ? "https://" + http : null;
    return new HttpEndpoint(true, hosts, http.port(), ownUrl);
  }

  String url() {
    return (secure ? "https://" : "http://") + new Address(hosts.getFirst(), port);
  }
}
