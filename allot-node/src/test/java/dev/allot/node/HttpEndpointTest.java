package dev.allot.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.Lanes;
import dev.allot.api.Peers;
import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import dev.allot.exec.account.TaskUsers;
import dev.allot.exec.config.TaskLimits;
import dev.allot.exec.image.PeerImages;
import dev.allot.gateway.pool.PeerList;
import dev.allot.membership.rules.ViewDraft;
import dev.allot.view.AgreedView;
import dev.allot.view.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Three peers that talk on 10.0.0.0/24, and all give a load balancer's name. None is started. */
class HttpEndpointTest {
  @Test
  void eachIsListedWhereItServesClients() throws IOException {
    assertThat(listedUrls("10.0.0."))
        .containsExactly("https://10.0.0.1:7401", "https://10.0.0.2:7401", "https://10.0.0.3:7401");
  }

  @Test
  void eachIsListedWhereItServesClientsOnAnotherNetwork() throws IOException {
    assertThat(listedUrls("10.9.9."))
        .containsExactly("https://10.9.9.1:7401", "https://10.9.9.2:7401", "https://10.9.9.3:7401");
  }

  private static List<String> listedUrls(String clientsNetwork) throws IOException {
    List<Member> members = new ArrayList<>();
    for (int peer = 1; peer <= 3; peer++) {
      Address listen = new Address("10.0.0." + peer, 7400);
      NodeConfig config = config(listen, new Address(clientsNetwork + peer, 7401));
      HttpEndpoint endpoint = HttpEndpoint.of(config, "node" + peer);
      Member member = member(peer, listen, endpoint.url());
      members.add(endpoint.ownUrl() == null ? member : member.servingAt(endpoint.ownUrl()));
    }
    Lanes lanes = new Lanes(Map.of("a", Lanes.Node.of(1)));
    AgreedView view = AgreedView.founded(ViewDraft.founding(1, members, lanes, "", 1));
    return new PeerList(view, null, 0).peers().peers().stream().map(Peers.Peer::url).toList();
  }

  private static NodeConfig config(Address listen, Address http) {
    return new NodeConfig(
        Path.of("key"),
        Path.of("data"),
        "node",
        Path.of("node-id"),
        listen,
        null,
        http,
        List.of("pool.example"),
        List.of(listen),
        1,
        List.of(),
        Map.of(),
        "",
        false,
        Duration.ZERO,
        List.of(),
        false,
        TaskUsers.DEFAULT,
        TaskLimits.DEFAULT,
        null,
        null,
        null,
        PeerImages.Config.DEFAULT,
        null,
        null);
  }

  private static Member member(int peer, Address address, String url) {
    return new Member(
        new PeerId(peer),
        address,
        peer,
        1,
        List.of(),
        "",
        Member.State.UP,
        0,
        "node" + peer,
        url,
        false,
        0,
        Map.of(),
        List.of(),
        false,
        false,
        0,
        new NodeId(peer),
        false);
  }
}
