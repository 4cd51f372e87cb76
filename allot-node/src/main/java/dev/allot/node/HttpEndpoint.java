package dev.allot.node;

import dev.allot.env.Address;
import dev.allot.node.net.Sockets;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * How clients reach a peer: in plain HTTP on a loopback address, and in HTTPS on any other.
 *
 * @param hosts the names and addresses that its certificate holds; the first stands in its URL
 */
record HttpEndpoint(boolean secure, List<String> hosts, int port) {
  static HttpEndpoint of(Address http, List<String> names, String advertisedHost)
      throws IOException {
    InetAddress bound = Sockets.resolve(http).getAddress();
    if (bound.isLoopbackAddress()) {
      return new HttpEndpoint(false, List.of(http.host()), http.port());
    }
    List<String> hosts = new ArrayList<>(names);
    if (bound.isAnyLocalAddress()) {
      hosts.addAll(List.of(advertisedHost, http.host(), "localhost"));
      NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          .forEach(address -> hosts.add(NetUtil.toAddressString(address)));
    } else {
      hosts.addAll(List.of(http.host(), advertisedHost, NetUtil.toAddressString(bound)));
    }
    hosts.add(Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
    return new HttpEndpoint(true, hosts, http.port());
  }

  String url() {
    return (secure ? "https://" : "http://") + new Address(hosts.getFirst(), port);
  }
}
