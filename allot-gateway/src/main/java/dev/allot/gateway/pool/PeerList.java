package dev.allot.gateway.pool;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.membership.Membership;
import dev.allot.view.Member;
import dev.allot.view.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The peers, as this one knows them now. A view cannot change while most of the pool is down, so
 * then this peer's own outlook corrects it.
 */
public record PeerList(View view, Membership.@Nullable Outlook outlook, long wallMs) {
  private static final String HTTPS = "https://";
  private static final long GONE_LISTED_MS = Duration.ofDays(7).toMillis();
  private static final long DEATH_IS_NEWS_MS = Duration.ofDays(1).toMillis();

  public Peers peers() {
    List<Peers.Peer> gone = new ArrayList<>();
    List<Member> cordons = new ArrayList<>(view.poolConfig().cordons());
    view.members().stream()
        .filter(Member::cordoned)
        .forEach(member -> cordons.removeIf(member::samePeerAs));
    for (Member peer : view.gone()) {
      if (cordons.removeIf(peer::samePeerAs)
          || wallMs - peer.sinceMs() < GONE_LISTED_MS
          || peer.plannedStop().requested()) {
        gone.add(gone(peer));
      }
    }
    cordons.forEach(peer -> gone.add(describe(peer, "left", true, 0)));
    return new Peers(view.epoch(), members(), gone);
  }

  List<Peers.Peer> members() {
    Map<String, String> told =
        view.members().stream()
            .filter(peer -> peer.ownUrl() != null)
            .collect(Collectors.toMap(peer -> peer.id().toString(), Member::ownUrl));
    return withOwnUrls(view.members().stream().map(this::member).toList(), told);
  }

  /**
   * A name that several peers give is a load balancer's. Each also answers under its address, or
   * where it has told.
   */
  static List<Peers.Peer> withOwnUrls(List<Peers.Peer> peers, Map<String, String> toldById) {
    Multiset<String> urls = HashMultiset.create(Lists.transform(peers, Peers.Peer::url));
    return peers.stream()
        .map(
            peer ->
                peer.url().startsWith(HTTPS) && urls.count(peer.url()) > 1
                    ? atOwnUrl(peer, toldById)
                    : peer)
        .toList();
  }

  private static Peers.Peer atOwnUrl(Peers.Peer peer, Map<String, String> toldById) {
    int port = HostAndPort.fromString(peer.url().substring(HTTPS.length())).getPort();
    String host = HostAndPort.fromString(peer.address()).getHost();
    return new Peers.Peer(
        peer.id(),
        peer.address(),
        peer.slots(),
        peer.state(),
        peer.labels(),
        peer.zone(),
        peer.host(),
        toldById.getOrDefault(peer.id(), HTTPS + HostAndPort.fromParts(host, port)),
        peer.devices(),
        peer.cordoned(),
        peer.sinceMs(),
        peer.disk(),
        peer.workerOnly(),
        peer.restartedAtMs(),
        peer.memoryMb(),
        peer.joinToken());
  }

  /** However long ago they went. */
  public List<PeerReadings.Gone> gone() {
    return missed()
        .map(peer -> new PeerReadings.Gone(gone(peer), peer.stopping() && !died(peer)))
        .toList();
  }

  List<Peers.Peer> unavailable() {
    return Stream.concat(
            view.members().stream()
                .filter(peer -> !peer.takesTasks() || silentMs(peer) != null)
                .map(this::member),
            missed()
                .filter(peer -> died(peer) && wallMs - peer.sinceMs() < DEATH_IS_NEWS_MS)
                .map(this::gone))
        .toList();
  }

  List<PoolStatus.Returned> returned() {
    List<PoolStatus.Returned> returned = new ArrayList<>();
    for (Member peer : view.roster().stable()) {
      Long diedAtMs = peer.diedAtMs();
      if (diedAtMs != null && wallMs - diedAtMs < DEATH_IS_NEWS_MS) {
        returned.add(new PoolStatus.Returned(peer.host(), peer.address().toString(), diedAtMs));
      }
    }
    returned.sort(Comparator.comparingLong(PoolStatus.Returned::diedAtMs).reversed());
    return returned;
  }

  /** Workers vanish all the time, and a request to stop does not make that news. */
  private Stream<Member> missed() {
    return view.gone().stream().filter(peer -> !peer.workerOnly() || peer.keepsTurnIfRemoved());
  }

  /** Null if it is cut off. */
  @Nullable Integer slotsOpen() {
    return outlook != null
        ? null
        : view.members().stream().filter(Member::takesTasks).mapToInt(Member::slots).sum();
  }

  public int silent() {
    return (int)
        view.members().stream()
            .filter(peer -> peer.state() == Member.State.SUSPECT || silentMs(peer) != null)
            .count();
  }

  private @Nullable Long silentMs(Member peer) {
    return outlook == null ? null : outlook.silentMs().get(peer.id());
  }

  private Peers.Peer member(Member peer) {
    Long silentMs = silentMs(peer);
    if (peer.plannedStop().hasTurn() && peer.state() != Member.State.SUSPECT && outlook == null) {
      return describe(
          peer, "stopping", view.poolConfig().cordons(peer), peer.plannedStop().sinceMs());
    }
    if (peer.state() != Member.State.SUSPECT && outlook != null) {
      if (silentMs != null) {
        return describe(peer, "unreachable", peer.cordoned(), wallMs - silentMs);
      }
      if (!outlook.watched().contains(peer.id())) {
        return describe(peer, "unknown", peer.cordoned(), 0);
      }
    }
    String state = peer.state().name().toLowerCase(Locale.ROOT);
    return describe(peer, state, peer.cordoned(), peer.sinceMs());
  }

  Peers.Peer gone(Member peer) {
    return describe(
        peer, died(peer) ? "dead" : "left", view.poolConfig().cordons(peer), peer.sinceMs());
  }

  private static boolean died(Member gone) {
    return gone.state() == Member.State.SUSPECT;
  }

  private static Peers.Peer describe(Member peer, String state, boolean cordoned, long sinceMs) {
    return new Peers.Peer(
        peer.id().toString(),
        peer.address().toString(),
        peer.slots(),
        state,
        peer.labels(),
        peer.zone(),
        peer.host(),
        peer.url(),
        peer.devices(),
        cordoned,
        sinceMs == 0 ? null : sinceMs,
        Member.diskName(peer.disk()),
        peer.workerOnly(),
        peer.plannedStop().backAtMs(),
        peer.memoryMb() == 0 ? null : Long.valueOf(peer.memoryMb()),
        peer.credential() == null ? null : peer.credential().token());
  }
}
