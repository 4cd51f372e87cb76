package dev.allot.node.net;

import com.google.common.base.Splitter;
import dev.allot.api.Lanes;
import dev.allot.codec.Codec;
import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Credential;
import dev.allot.env.Envelope;
import dev.allot.env.Message;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import dev.allot.env.Sealer;
import dev.allot.node.TestLoop;
import dev.allot.node.desk.WorkerAuthority;
import dev.allot.node.tls.Identity;
import dev.allot.node.tls.PeerTls;
import dev.allot.view.PoolConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A network with nothing above it but queues. */
final class TestPeer implements Network.Listener, AutoCloseable {
  sealed interface TestMessage extends Message {}

  /** In parts, as the codec refuses a very long string. */
  record Text(List<String> parts) implements TestMessage {
    Text {
      onText.accept(parts);
    }

    @Override
    public boolean urgent() {
      return parts.getFirst().endsWith("!");
    }
  }

  /** Sees each text as it is made or decoded, on that thread. */
  static volatile Consumer<List<String>> onText = _ -> {};

  final TestLoop test = new TestLoop();
  final Address address;
  volatile PeerId id = newId();
  final TlsNetwork network;
  volatile List<Identity> keys;
  final WorkerAuthority keyring = new WorkerAuthority(() -> keys, Sealer.NONE);
  final Set<PeerId> revoked = ConcurrentHashMap.newKeySet();
  final BlockingQueue<String> received = new LinkedBlockingQueue<>();
  final BlockingQueue<Address> refusals = new LinkedBlockingQueue<>();

  TestPeer(Identity key, Address address, LinkLimits limits) throws IOException {
    this(key, address, address, limits);
  }

  TestPeer(Identity key, Address listen, Address address, LinkLimits limits) throws IOException {
    this.address = address;
    keys = List.of(key);
    var codec = new Codec(List.of(TestMessage.class));
    network =
        new TlsNetwork(test.loop, codec, new PeerTls(keyring), listen, address, test.log, limits);
    network.identify(id);
    network.listen();
    test.run(() -> network.start(this));
  }

  @Override
  public @Nullable Credential credential() {
    return keyring.signsForItself() ? Credential.OF_POOL_KEY : null;
  }

  private static PeerId newId() {
    return new PeerId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
  }

  /** From now on it can check workers' certificates. */
  void joinPool() {
    var lanes = new Lanes(Map.of("a", Lanes.Node.of(1)));
    keyring.follow(PoolConfig.founding(lanes, "", 1, 1, 7, new SplittableRandom(1)), 0);
  }

  Contact contact() {
    return new Contact(id, address);
  }

  void beginAnotherIncarnation() {
    id = newId();
    network.identify(id);
  }

  void send(Address to, String... texts) {
    send(new Contact(PeerId.ANY, to), texts);
  }

  void send(Contact to, String... texts) {
    test.run(
        () -> {
          for (String text : texts) {
            network.send(
                to.address(),
                new Envelope(
                    id, to.id(), new Text(Splitter.fixedLength(1 << 20).splitToList(text))));
          }
        });
  }

  boolean probe(Contact to) throws InterruptedException {
    BlockingQueue<Boolean> answers = new LinkedBlockingQueue<>();
    test.run(() -> network.probe(to, answers::add));
    return TestLoop.next(answers);
  }

  String next() throws InterruptedException {
    return TestLoop.next(received);
  }

  @Override
  public void receive(Envelope envelope) {
    received.add(String.join("", ((Text) envelope.body()).parts()));
  }

  @Override
  public void receive(Envelope envelope, Credential sender, boolean wellFormed) {
    if (wellFormed) {
      receive(envelope);
    } else {
      received.add("malformed");
    }
  }

  @Override
  public boolean admits(Credential holder, PeerId far) {
    return !revoked.contains(far);
  }

  @Override
  public void refused(Address address) {
    refusals.add(address);
  }

  @Override
  public void close() {
    network.close();
    test.close();
  }
}
