package dev.allot.node.net;

import static dev.allot.node.TestLoop.eventually;
import static dev.allot.node.TestLoop.freeAddress;
import static dev.allot.node.TestLoop.next;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.PeerId;
import dev.allot.node.TestLoop;
import dev.allot.node.tls.Certificates;
import dev.allot.node.tls.Identity;
import dev.allot.peer.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsNetworkTest {
  private static final Identity KEY = Certificates.newAuthority();
  private static final long MIB = 1 << 20;
  private static final LinkLimits QUICK = new LinkLimits(20, 10_000, 10_000, 64 * MIB, 64 * MIB);

  private final List<TestPeer> peers = new ArrayList<>();

  private TestPeer start(Identity key, Address address, LinkLimits limits) throws IOException {
    peers.add(new TestPeer(key, address, limits));
    return peers.getLast();
  }

  private TestPeer start(LinkLimits limits) throws IOException {
    return start(KEY, freeAddress(), limits);
  }

  private TestPeer startBehind(Relay relay, Address listen) throws IOException {
    peers.add(new TestPeer(KEY, listen, relay.address(), QUICK));
    return peers.getLast();
  }

  @AfterEach
  void stop() {
    peers.forEach(TestPeer::close);
  }

  @Test
  void messagesOfAnySizeArriveInOrderAndRepliesShareTheConnection() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(LinkLimits.DEFAULT);
    String big = "x".repeat(12 << 20);

    a.send(b.address, "first", big, "last");
    assertThat(b.next()).isEqualTo("first");
    assertThat(b.next().equals(big)).isTrue();
    assertThat(b.next()).isEqualTo("last");
    b.send(a.address, "reply");
    assertThat(a.next()).isEqualTo("reply");
    a.send(a.contact(), "to itself");
    assertThat(a.next()).isEqualTo("to itself");
    assertThat(a.network.connectionCount()).isEqualTo(1);
  }

  /** A shard that holds such a batch from data format 3 opens only once it has been copied. */
  @Test
  void aMessageLargerThanALinksQueueArrives() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(LinkLimits.DEFAULT);
    String huge = "x".repeat(70 << 20);

    a.send(b.address, huge);

    assertThat(b.next().equals(huge)).isTrue();
  }

  @Test
  void peersThatDialEachOtherAtOnceLoseNothingAndKeepOneConnection() throws Exception {
    var limits = new LinkLimits(100, 10_000, 10_000, MIB, MIB);
    List<TestPeer> mesh = List.of(start(limits), start(limits), start(limits), start(limits));
    for (int round = 0; round < 50; round++) {
      mesh.parallelStream().forEach(from -> mesh.forEach(to -> from.send(to.contact(), "hello")));
    }

    for (TestPeer peer : mesh) {
      eventually(() -> peer.received.size() == 200 && peer.network.connectionCount() == 3);
    }
  }

  @Test
  void aPeerIsReachedByAnyOfItsNames() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(LinkLimits.DEFAULT);

    a.send(new Address("localhost", b.address.port()), "by name");
    a.send(b.address, "by number");
    assertThat(List.of(b.next(), b.next())).containsExactlyInAnyOrder("by name", "by number");
  }

  @Test
  void aNameThatLedToAnotherPeerIsTriedAgain() throws Exception {
    TestPeer a = start(QUICK);
    TestPeer other = start(QUICK);
    try (var name = new Relay(other.address)) {
      Address listen = freeAddress();
      TestPeer b = startBehind(name, listen);
      eventually(() -> sendUntilHeard(a, b.address, other, "astray"));

      name.leadTo(listen);
      eventually(() -> sendUntilHeard(a, b.address, b, "home"));
    }
  }

  @Test
  void aSecondPeerUnderOneAddressDoesNotTakeItsLink() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(LinkLimits.DEFAULT);
    TestPeer second = new TestPeer(KEY, freeAddress(), b.address, LinkLimits.DEFAULT);
    peers.add(second);
    b.send(a.address, "beat");
    assertThat(a.next()).isEqualTo("beat");
    second.send(a.address, "knock");
    assertThat(a.next()).isEqualTo("knock");

    a.send(b.address, "answer");

    eventually(() -> b.received.size() + second.received.size() == 1);
    assertThat(second.received).isEmpty();
    assertThat(b.next()).isEqualTo("answer");

    a.send(second.contact(), "to the second");
    a.send(b.contact(), "to the first");
    assertThat(second.next()).isEqualTo("to the second");
    assertThat(b.next()).isEqualTo("to the first");
  }

  @Test
  void aPeerThatCallsItsOwnAddressReachesWhoeverIsThere() throws Exception {
    TestPeer b = start(LinkLimits.DEFAULT);
    TestPeer second = new TestPeer(KEY, freeAddress(), b.address, LinkLimits.DEFAULT);
    peers.add(second);

    second.send(b.address, "from the second");
    assertThat(b.next()).isEqualTo("from the second");
    b.send(b.address, "from itself");
    assertThat(b.next()).isEqualTo("from itself");
    assertThat(second.received).isEmpty();
  }

  @Test
  void aNewIncarnationKeepsItsProcessesConnection() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(LinkLimits.DEFAULT);
    b.send(a.contact(), "first life");
    a.next();

    b.beginAnotherIncarnation();
    b.send(a.contact(), "second life");
    a.next();
    a.send(b.contact(), "welcome");

    assertThat(b.next()).isEqualTo("welcome");
    assertThat(a.network.connectionCount()).isEqualTo(1);
  }

  @Test
  void neitherAProbeNorAMessageTakesAnotherPeerAtTheAddressForTheOneMeant() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(LinkLimits.DEFAULT);
    Contact former = new Contact(new PeerId(1), b.address);

    a.send(former, "astray");
    assertThat(a.probe(former)).isFalse();
    a.send(b.contact(), "meant");

    assertThat(b.next()).isEqualTo("meant");
  }

  @Test
  void aFrameThatTheHeapHasNoRoomForIsPassedOverAndNamed() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(new LinkLimits(1000, 60, 60, MIB, MIB, 2 * MIB));
    String fits = "x".repeat(3 << 19);

    a.send(b.address, "x".repeat(3 << 20), fits, fits, "after");

    assertThat(List.of(b.next().length(), b.next().length())).containsOnly(fits.length());
    assertThat(b.next()).isEqualTo("after");
    assertThat(next(b.test.logged)).contains("for lack of memory", "-Xmx");
  }

  @Test
  void anErrorOfThisHostIsNoRefusal() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    Address closed = freeAddress();

    a.send(new Address("::1", closed.port()), "from an IPv4 socket");
    a.send(closed, "to nobody");

    assertThat(next(a.refusals)).isEqualTo(closed);
    assertThat(a.refusals).isEmpty();
  }

  @Test
  void aLinkUnderAnotherNameClosesOnceUnused() throws Exception {
    var limits = new LinkLimits(20, 10_000, 20, MIB, MIB);
    TestPeer a = start(limits);
    TestPeer b = start(limits);

    a.send(new Address("localhost", b.address.port()), "by name");

    assertThat(b.next()).isEqualTo("by name");
    eventually(() -> a.network.connectionCount() == 0);
  }

  @Test
  void aPeerThatStopsIsReportedUnaskedAndReachedAgainOnceBack() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(LinkLimits.DEFAULT);
    a.send(b.address, "hello");
    b.next();

    b.close();
    assertThat(next(a.refusals)).isEqualTo(b.address);

    TestPeer reborn = start(KEY, b.address, LinkLimits.DEFAULT);
    a.send(b.address, "again");
    assertThat(reborn.next()).isEqualTo("again");
  }

  @Test
  void aSilentConnectionIsReplacedAndIsNoRefusal() throws Exception {
    TestPeer a = start(new LinkLimits(50, 20, 10_000, MIB, MIB));
    Address listen = freeAddress();
    try (var relay = new Relay(listen)) {
      TestPeer b = startBehind(relay, listen);
      eventually(() -> sendUntilHeard(a, relay.address(), b, "before"));

      relay.silence();
      eventually(() -> sendUntilHeard(a, relay.address(), b, "after"));
      assertThat(a.refusals).isEmpty();
    }
  }

  @Test
  void aProbeIsAnsweredWhileTheProtocolIsBusyAndLeavesNoLink() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer b = start(LinkLimits.DEFAULT);
    var turnMayEnd = new CompletableFuture<Void>();
    b.test.loop.execute(turnMayEnd::join);

    try {
      assertThat(a.probe(b.contact())).isTrue();
    } finally {
      turnMayEnd.complete(null);
    }

    b.send(b.contact(), "awake");
    b.next();
    eventually(() -> a.network.connectionCount() + b.network.connectionCount() == 0);
    assertThat(b.test.logged).isEmpty();
  }

  @Test
  @Tag("sweep")
  void aProbeFailsWhereOnlyAKernelOrAnotherPoolAnswers() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer foreign = start(Certificates.newAuthority(), freeAddress(), LinkLimits.DEFAULT);

    assertThat(a.probe(new Contact(a.id, freeAddress()))).isFalse();
    assertThat(a.probe(foreign.contact())).isFalse();
    try (var stopped = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(a.probe(new Contact(a.id, new Address("127.0.0.1", stopped.getLocalPort()))))
          .isFalse();
    }
  }

  private static boolean sendUntilHeard(TestPeer from, Address via, TestPeer to, String text) {
    from.send(via, text);
    return to.received.contains(text);
  }

  @Test
  void anIdleLinkClosesAndOpensAgainOnUse() throws Exception {
    var limits = new LinkLimits(20, 10_000, 20, MIB, MIB);
    TestPeer a = start(limits);
    TestPeer b = start(limits);
    a.send(b.address, "hello");
    b.next();

    eventually(() -> a.network.connectionCount() + b.network.connectionCount() == 0);
    a.send(b.address, "again");
    assertThat(b.next()).isEqualTo("again");
  }

  @Test
  void aFullQueueDropsMessagesUntilItHasDrained() throws Exception {
    TestPeer a = start(new LinkLimits(1000, 60, 60, 1500, MIB));
    TestPeer b = start(LinkLimits.DEFAULT);
    String kilobyte = "x".repeat(1000);

    a.send(b.address, kilobyte, kilobyte, "dropped");
    assertThat(List.of(b.next(), b.next())).containsOnly(kilobyte);
    a.send(b.address, "later");
    assertThat(b.next()).isEqualTo("later");
    assertThat(a.network.droppedMessages()).isEqualTo(1);
  }

  @Test
  void bothSidesNameAWrongKey() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    TestPeer stranger = start(Certificates.newAuthority(), freeAddress(), LinkLimits.DEFAULT);

    stranger.send(a.address, "let me in");
    assertThat(next(stranger.test.logged)).contains(a.address + "", "different pool key");
    assertThat(next(a.test.logged)).contains("different pool key");
    assertThat(a.received).isEmpty();
    assertThat(stranger.refusals).isEmpty();
  }

  @Test
  void aCallerWithoutTheKeyIsNotHeardEvenIfItTrustsThePool() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    SslContext tls = callerWith(Certificates.newAuthority());

    assertThat(sendVersion(a, tls, Wire.VERSION)).as("bytes answered").isZero();
  }

  @Test
  void aPeerThatHasStoppedBlamesNoCaller() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    a.test.loop.stopActions();

    start(LinkLimits.DEFAULT).send(a.address, "late");

    assertThat(a.test.logged.poll(1, TimeUnit.SECONDS)).isNull();
  }

  @Test
  void aWrongVersionIsNamed() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);

    assertThat(sendVersion(a, callerWith(KEY), 99))
        .as("its own version and id")
        .isGreaterThanOrEqualTo(12);
    assertThat(next(a.test.logged))
        .contains("format version 99", "this peer speaks " + Wire.VERSION);
    assertThat(a.network.otherRelease()).contains("format version 99");
  }

  @Test
  void peersTalkAtEveryStepOfReplacingTheKey() throws Exception {
    TestPeer a = start(LinkLimits.DEFAULT);
    Identity next = Certificates.newAuthority();
    List<List<Identity>> steps =
        List.of(List.of(KEY), List.of(KEY, next), List.of(next, KEY), List.of(next));

    for (int step = 1; step < steps.size(); step++) {
      a.keys = steps.get(step);
      TestPeer behind = start(LinkLimits.DEFAULT);
      behind.keys = steps.get(step - 1);
      behind.send(a.address, "step " + step);
      assertThat(a.next()).isEqualTo("step " + step);
      assertThat(a.probe(behind.contact())).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  @Tag("sweep")
  void retiringAKeyLosesNoMessageBetweenPeersThatHaveTheNewOne(boolean firstDialWins)
      throws Exception {
    Identity next = Certificates.newAuthority();
    // Two young connections count as dials that crossed, of which the lower id's is kept.
    List<TestPeer> byId =
        Stream.of(start(LinkLimits.DEFAULT), start(LinkLimits.DEFAULT))
            .sorted(comparing(peer -> peer.id))
            .toList();
    TestPeer a = byId.get(firstDialWins ? 0 : 1);
    TestPeer b = byId.get(firstDialWins ? 1 : 0);
    a.keys = List.of(next, KEY);
    b.keys = a.keys;
    int sent = 0;
    a.send(b.address, "first");
    assertThat(b.next()).isEqualTo("first");

    b.keys = List.of(next);
    // The old connection stands beside its successor for a while, and then closes.
    for (int connections : new int[] {2, 1}) {
      while (b.network.connectionCount() != connections) {
        a.send(b.address, "message " + sent++);
      }
    }

    int all = sent;
    TestLoop.eventually(() -> b.received.size() == all);
  }

  @Test
  void aRetiredKeyLosesItsOpenConnectionsToo() throws Exception {
    TestPeer a = start(QUICK);
    TestPeer old = start(QUICK);
    old.send(a.address, "before");
    assertThat(a.next()).isEqualTo("before");

    a.keys = List.of(Certificates.newAuthority());
    TestLoop.eventually(() -> a.network.connectionCount() + old.network.connectionCount() == 0);
    old.send(a.address, "after");
    assertThat(next(a.test.logged)).contains("different pool key");
    assertThat(a.received).isEmpty();
  }

  @Test
  void andTheStreamsOfItsCommands() throws Exception {
    TestPeer a = start(QUICK);
    var served = new CompletableFuture<Channel>();
    a.network.streams().serveWith(served::complete);
    start(QUICK).network.streams().dial(a.address).get();
    Channel stream = served.get();
    assertThat(stream.isActive()).isTrue();

    a.keys = List.of(Certificates.newAuthority());

    TestLoop.eventually(() -> !stream.isActive());
  }

  private static SslContext callerWith(Identity own) throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(own.key(), own.certificate())
        .trustManager(KEY.certificate())
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /** Returns how many bytes the peer said before it hung up. */
  private static int sendVersion(TestPeer peer, SslContext tls, int version) throws Exception {
    var client = new EmbeddedChannel(tls.newHandler(ByteBufAllocator.DEFAULT));
    var _ = client.writeAndFlush(Unpooled.copyInt(version));
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), peer.address.port())) {
      socket.setSoTimeout(60_000);
      byte[] buffer = new byte[8192];
      for (int count = 0; count >= 0; count = socket.getInputStream().read(buffer)) {
        client.writeInbound(Unpooled.copiedBuffer(buffer, 0, count));
        for (ByteBuf out; (out = client.readOutbound()) != null; out.release()) {
          socket.getOutputStream().write(ByteBufUtil.getBytes(out));
        }
      }
    } catch (DecoderException | SocketException _) {
      // An alert or a reset is one way of hanging up.
    }
    return client.inboundMessages().stream().mapToInt(m -> ((ByteBuf) m).readableBytes()).sum();
  }
}
