package dev.allot.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerNamesTest {
  private static final Peers POOL =
      new Peers(
          1,
          List.of(
              peer("a1", "node1.east.example", "10.0.0.1:7400", "https://p1.example:7401"),
              peer("b2", "node10", "[fd00::2]:7400", "https://[fd00::2]:7401"),
              peer("c3", "twin", "10.0.0.3:7400", "https://10.0.0.3:7401"),
              peer("d4", "twin", "10.0.0.3:7500", "")));

  private static Peers.Peer peer(String id, String host, String address, String url) {
    return new Peers.Peer(
        id, address, 1, "up", List.of(), "", host, url, Map.of(), false, null, "", false, null,
        null);
  }

  @Test
  void peersThatShareALoadBalancersNameAreListedByTheirAddresses() {
    List<Peers.Peer> peers =
        List.of(
            peer("a1", "node1", "10.0.0.1:7400", "https://pool.example:7401"),
            peer("b2", "node2", "[fd00::2]:7400", "https://pool.example:7401"),
            peer("c3", "node3", "10.0.0.3:7400", "https://p3.example:7401"),
            peer("d4", "node4", "10.0.0.4:7400", "http://127.0.0.1:7401"),
            peer("e5", "node5", "10.0.0.5:7400", "http://127.0.0.1:7401"));

    assertThat(PeerList.withOwnUrls(peers, Map.of()))
        .map(Peers.Peer::url)
        .containsExactly(
            "https://10.0.0.1:7401",
            "https://[fd00::2]:7401",
            "https://p3.example:7401",
            "http://127.0.0.1:7401",
            "http://127.0.0.1:7401");
  }

  @ParameterizedTest
  @CsvSource({
    "a1, a1",
    "NODE1, a1",
    "node1.east.example., a1",
    "10.0.0.1, a1",
    "p1.example, a1",
    "https://p1.example:7401/, a1",
    "node10, b2",
    "fd00::2, b2",
    "10.0.0.3:7500, d4"
  })
  void anyNameThatPeersShowsFindsIt(String name, String id) {
    assertThat(PeerNames.only(name, POOL).id()).isEqualTo(id);
  }

  @ParameterizedTest
  @CsvSource({
    "twin, '10.0.0.3:7400 (c3), 10.0.0.3:7500 (d4)'",
    "node, no peer",
    "10, no peer",
    "'', no peer"
  })
  void aNameMustStandForExactlyOne(String name, String cause) {
    assertThatThrownBy(() -> PeerNames.only(name, POOL)).hasMessageContaining(cause);
  }

  @Test
  void aHostStandsForAllItsPeersButAShortNameNeverForTwoHosts() {
    List<Peers.Peer> peers = new ArrayList<>(POOL.peers());
    peers.add(peer("e5", "node1.west.example", "10.0.1.1:7400", ""));

    assertThat(PeerNames.onOneHost("twin", peers)).map(Peers.Peer::id).containsExactly("c3", "d4");
    assertThatThrownBy(() -> PeerNames.onOneHost("node1", peers)).hasMessageContaining("2 peers");
  }

  @ParameterizedTest
  @CsvSource({"node1, no longer a member", "node1.west.example, 2 peers"})
  void theNameOfAPeerThatHasGoneFindsNoneInAnotherDomain(String gone, String cause) {
    Peers pool = new Peers(1, POOL.peers(), List.of(peer("e5", gone, "10.0.1.1:7400", "")));

    assertThatThrownBy(() -> PeerNames.only("node1", pool)).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource({"node1, node1, a1", "node1, 10.0.0.1:7400, a1", "old, old, e5"})
  void aCordonIsForTheMemberThatTookAGonePeersAddressUnlessOnlyThatHasTheName(
      String gone, String typed, String id) {
    Peers pool = new Peers(1, POOL.peers(), List.of(peer("e5", gone, "10.0.0.1:7400", "")));

    assertThat(PeerNames.peersOf(typed, pool)).map(Peers.Peer::id).containsExactly(id);
  }

  @Test
  void anAddressFindsTheMemberThatHasItNow() {
    Peers pool = new Peers(1, POOL.peers(), List.of(peer("e5", "old", "10.0.0.1:7400", "")));

    assertThat(PeerNames.only("10.0.0.1", pool).id()).isEqualTo("a1");
  }
}
