package dev.allot.cli.output;

import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Peers for people. */
public final class PeerText {
  private static final int MOST_NAMED = 5;

  private PeerText() {}

  public static String name(Peers.Peer peer) {
    return Text.printable(peer.host() + " (" + peer.address() + ")");
  }

  /** One word, so that a script can cut it out. */
  public static String state(Peers.Peer peer) {
    if (!peer.cordoned()) {
      return peer.state();
    }
    return peer.state().equals("up") ? "cordoned" : peer.state() + ",cordoned";
  }

  public static String since(Peers.Peer peer) {
    return peer.sinceMs() == null ? "" : moment(peer.sinceMs());
  }

  public static String moment(long wallMs) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ssxxx", Locale.ROOT)
        .format(Instant.ofEpochMilli(wallMs).atZone(ZoneId.systemDefault()));
  }

  /** Names peers of one state that take no tasks, and says what to do about them. */
  public static String explain(List<Peers.Peer> alike) {
    int unnamed = alike.size() - MOST_NAMED;
    return alike.stream()
            .limit(MOST_NAMED)
            .map(peer -> name(peer) + (peer.sinceMs() == null ? "" : " since " + since(peer)))
            .collect(Collectors.joining(", "))
        + (unnamed > 0 ? ", and " + Text.count(unnamed) + " more in `allot peers`" : "")
        + ". "
        + advice(alike.getFirst());
  }

  public static String returned(List<PoolStatus.Returned> peers) {
    int unnamed = peers.size() - MOST_NAMED;
    return peers.stream()
            .limit(MOST_NAMED)
            .map(
                peer ->
                    "%s (%s) died at %s"
                        .formatted(peer.host(), peer.address(), moment(peer.diedAtMs())))
            .map(Text::printable)
            .collect(Collectors.joining(", "))
        + (unnamed > 0 ? ", and " + Text.count(unnamed) + " more" : "");
  }

  private static String advice(Peers.Peer peer) {
    return switch (peer.state()) {
      case "dead" -> "It was removed from the pool. Check the machine, and start its peer again.";
      case "suspect" ->
          "It does not answer, and is removed if that lasts. Check the machine and its network.";
      case "unreachable" -> "The asked peer does not hear it. Start it, or check the network.";
      case "draining" ->
          "It leaves once its tasks have ended and its shards are copied; `allot queue --host HOST` lists the tasks.";
      case "stopping" -> "It has its turn to stop or restart; `allot stops` shows how far it is.";
      default -> "It starts nothing new until `allot uncordon HOST`.";
    };
  }
}
