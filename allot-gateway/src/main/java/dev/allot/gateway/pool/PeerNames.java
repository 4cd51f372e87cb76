package dev.allot.gateway.pool;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Peers;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds a peer by any of the names that {@code allot peers} shows for it. */
public final class PeerNames {
  private PeerNames() {}

  /** A member. The name of one that has gone must not pass for the short name of another. */
  public static Peers.Peer only(String typed, Peers pool) {
    List<Peers.Peer> named = find(typed, pool.withGone());
    List<Peers.Peer> found = named.stream().filter(pool.peers()::contains).toList();
    if (found.isEmpty()) {
      throw new ApiException(
          new ApiError(
              ApiError.Code.NOT_FOUND,
              "'%s' is no longer a member; `allot peers` lists them".formatted(typed)));
    }
    if (named(found, cleaned(typed)::equalsIgnoreCase).isEmpty()) {
      onOneHost(typed, named);
    }
    if (found.size() > 1) {
      throw ambiguous(typed, found);
    }
    return found.getFirst();
  }

  /** The name under which tasks record the machine of a peer that is a member, or lately was. */
  public static String host(String typed, Peers pool) {
    List<Peers.Peer> all = Stream.concat(pool.peers().stream(), pool.gone().stream()).toList();
    return onOneHost(typed, all).getFirst().host();
  }

  /**
   * Those that are down too. One whose address a member has taken gives way to that member, unless
   * its own cordon is on a host of the very name.
   */
  public static List<Peers.Peer> peersOf(String typed, Peers pool) {

    Set<String> taken = pool.peers().stream().map(Peers.Peer::address).collect(toSet());
    List<Peers.Peer> present =
        Stream.concat(
                pool.peers().stream(),
                pool.gone().stream()
                    .filter(
                        peer ->
                            !taken.contains(peer.address())
                                || (peer.cordoned()
                                    && peer.host().equalsIgnoreCase(cleaned(typed)))))
            .toList();
    return onOneHost(typed, search(typed, present).isEmpty() ? pool.withGone() : present);
  }

  /** As {@link #peersOf}, but any of the wanted that have the name come before all others. */
  static List<Peers.Peer> among(Predicate<Peers.Peer> wanted, String typed, Peers pool) {
    List<Peers.Peer> found = find(typed, pool.withGone()).stream().filter(wanted).toList();
    return found.isEmpty() ? peersOf(typed, pool) : onOneHost(typed, found);
  }

  /** A host's name stands for all the peers that it runs. */
  static List<Peers.Peer> onOneHost(String typed, List<Peers.Peer> peers) {
    List<Peers.Peer> found = find(typed, peers);
    if (found.stream().map(Peers.Peer::host).distinct().count() > 1) {
      throw ambiguous(typed, found);
    }
    return found;
  }

  /** A host's short name counts only if no peer has exactly that name. */
  private static List<Peers.Peer> search(String typed, List<Peers.Peer> peers) {
    String name = cleaned(typed);
    List<Peers.Peer> found = named(peers, name::equalsIgnoreCase);
    return found.isEmpty() ? named(peers, each -> shortened(each).equalsIgnoreCase(name)) : found;
  }

  private static List<Peers.Peer> find(String typed, List<Peers.Peer> peers) {
    List<Peers.Peer> found = search(typed, peers);
    if (found.isEmpty()) {
      throw new ApiException(
          new ApiError(
              ApiError.Code.NOT_FOUND,
              "no peer is called '" + typed + "'; `allot peers` lists them"));
    }
    return found;
  }

  private static String cleaned(String typed) {
    return typed.strip().replaceFirst("[./]$", "");
  }

  private static ApiException ambiguous(String typed, List<Peers.Peer> found) {
    String names =
        found.stream().map(peer -> peer.address() + " (" + peer.id() + ")").collect(joining(", "));
    return ApiException.invalid(
        "'%s' stands for %d peers; name one by its address or id: %s"
            .formatted(typed, found.size(), names));
  }

  private static List<Peers.Peer> named(List<Peers.Peer> peers, Predicate<String> wanted) {
    return peers.stream().filter(peer -> namesOf(peer).anyMatch(wanted)).toList();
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
