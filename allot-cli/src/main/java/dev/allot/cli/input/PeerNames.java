package dev.allot.cli.input;

import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.allot.api.Peers;
import dev.allot.cli.command.CommandException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds a peer by any of the names that {@code allot peers} shows for it. */
public final class PeerNames {
  private PeerNames() {}

  /** A host's short name counts only if no peer has exactly that name. */
  public static Peers.Peer only(String typed, Peers pool) {
    String name = typed.strip().replaceFirst("[./]$", "");
    List<Peers.Peer> found = named(pool, name::equalsIgnoreCase);
    if (found.isEmpty()) {
      found = named(pool, each -> shortened(each).equalsIgnoreCase(name));
    }
    if (found.isEmpty()) {
      throw new CommandException("no peer is called '" + typed + "'; `allot peers` lists them");
    }
    if (found.size() > 1) {
      String addresses = found.stream().map(Peers.Peer::address).collect(joining(", "));
      throw new CommandException(
          "'%s' stands for %d peers; name one by its address: %s"
              .formatted(typed, found.size(), addresses));
    }
    return found.getFirst();
  }

  private static List<Peers.Peer> named(Peers pool, Predicate<String> wanted) {
    return pool.peers().stream().filter(peer -> namesOf(peer).anyMatch(wanted)).toList();
  }

  private static Stream<String> namesOf(Peers.Peer peer) {
    String http = peer.url().replaceFirst("^https?://", "");
    return Stream.of(
            peer.id(),
            peer.host(),
            peer.address(),
            hostOf(peer.address()),
            peer.url(),
            http,
            hostOf(http))
        .filter(name -> !name.isEmpty());
  }

  private static String hostOf(String address) {
    return HostAndPort.fromString(address).getHost();
  }

  private static String shortened(String name) {
    return name.contains(":") || InetAddresses.isInetAddress(name)
        ? name
        : name.replaceFirst("\\..*", "");
  }
}
