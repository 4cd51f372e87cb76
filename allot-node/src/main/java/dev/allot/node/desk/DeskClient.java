package dev.allot.node.desk;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.allot.api.ApiException;
import dev.allot.env.Address;
import dev.allot.env.PeerId;
import dev.allot.filestore.FileCall;
import dev.allot.node.loop.Threads;
import dev.allot.node.net.Sockets;
import dev.allot.node.net.StreamLinks;
import dev.allot.node.tls.Identity;
import dev.allot.node.tls.PeerTls;
import dev.allot.view.Member;
import dev.allot.view.View;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's calls to the {@link Desk}s of stable peers. Any thread may make one, and waits. */
public final class DeskClient implements AutoCloseable {
  static final int CALLS_AT_ONCE = 8;

  private static final Duration OF_DIAL = Duration.ofSeconds(5);
  private static final Duration OF_CERTIFICATE = Duration.ofSeconds(15);
  private static final Duration OF_FILES = Duration.ofMinutes(2);
  private static final Duration OF_PROBE = Duration.ofSeconds(10);
  private static final int MOST_PEERS_TRIED = 4;

  /** Second copies go to each stable peer in turn, as each has a budget for them. */
  private static final long HELD_BYTES_IN_TURN = 32 << 20;

  private final EventLoopGroup thread = Threads.eventLoop("desk");
  private final InetAddress local;
  private final List<Address> seeds;
  private final Semaphore turns = new Semaphore(CALLS_AT_ONCE, true);
  private final Deque<Idle> idle = new ConcurrentLinkedDeque<>();
  private final Map<DeskLine, Address> busy = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger(new SecureRandom().nextInt(1 << 16));
  private final LoadingCache<Identity, SslContext> contexts =
      CacheBuilder.newBuilder().maximumSize(1).build(CacheLoader.from(PeerTls::forDesk));
  private final AtomicLong heldBytes = new AtomicLong();
  private @Nullable View view;
  private volatile List<Address> members = List.of();

  /** Calls for files stay with one peer, which remembers what it has allowed. */
  private volatile @Nullable Address usual;

  private record Idle(DeskLine line, Address peer, Identity own, long sinceNanos) {}

  /** A verdict, and the certificate of the peer that gave it. */
  record Heard(DeskCall.Verdict verdict, X509Certificate peer) {}

  public DeskClient(Address listen, List<Address> seeds) throws IOException {
    this.local = Sockets.resolve(listen).getAddress();
    this.seeds = seeds;
  }

  /** Call it on the loop. It calls the other stable peers that the view trusts. */
  @SuppressWarnings("ReferenceEquality")
  public void follow(View next, PeerId self) {
    if (next == view) {
      return;
    }
    view = next;
    trust(
        next.roster().stable().stream()
            .filter(peer -> peer.sound() && !peer.id().equals(self))
            .map(Member::address)
            .toList());
  }

  /** It hangs up on all others. */
  public void trust(List<Address> stable) {
    List<Address> before = members;
    members = stable;
    Stream.concat(before.stream(), Stream.ofNullable(usual))
        .filter(peer -> !stable.contains(peer))
        .forEach(this::giveUp);
  }

  /** The calls that wait for that peer go on with another. */
  private void giveUp(Address peer) {
    if (peer.equals(usual)) {
      usual = null;
    }
    busy.forEach(
        (line, to) -> {
          if (to.equals(peer)) {
            line.close();
          }
        });
  }

  /** A seed may be the very peer that has fallen silent. */
  private Address nextMember() {
    List<Address> sound = members;
    return sound.isEmpty()
        ? nextPeer()
        : sound.get(Math.floorMod(turn.getAndIncrement(), sound.size()));
  }

  /** The members may all have moved. */
  Address nextPeer() {
    List<Address> all = Stream.concat(members.stream(), seeds.stream()).distinct().toList();
    return all.get(Math.floorMod(turn.getAndIncrement(), all.size()));
  }

  /** It sends nothing to a peer whose certificate fails the test. */
  Heard callOnce(Address peer, Identity own, Predicate<X509Certificate> trusted, DeskCall call)
      throws IOException, CertificateException {
    try (DeskLine line = dial(peer, own, trusted)) {
      X509Certificate far = PeerTls.certificateOf(line.channel);
      return new Heard(exchange(line, call, OF_CERTIFICATE), far);
    }
  }

  public FileCall.Result useFiles(PeerTls.Keyring keyring, FileCall call) throws IOException {
    Predicate<X509Certificate> trusted =
        far -> keyring.poolKeys().contains(Identity.fingerprintOf(far));
    var use = new DeskCall.UseFiles(call);
    if (call instanceof FileCall.HoldOutput hold
        && heldBytes.addAndGet(hold.pieces().stream().mapToLong(each -> each.bytes().length).sum())
            > HELD_BYTES_IN_TURN) {
      heldBytes.set(0);
      usual = null;
    }
    try {
      if (use.takesTurn()) {
        turns.acquire();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
    try {
      for (int tries = 1; ; tries++) {
        Address peer = requireNonNullElseGet(usual, this::nextMember);
        usual = peer;
        try {
          DeskCall.Verdict verdict = callAgain(peer, keyring.ownAsWorker(), trusted, use);
          FileCall.Result result = verdict.files();
          if (result == null) {
            throw new ApiException(requireNonNull(verdict.refusal()));
          }
          if (result.hitch() != FileCall.Hitch.AWAY || tries == MOST_PEERS_TRIED) {
            return result;
          }
        } catch (IOException | CertificateException e) {
          if (tries == MOST_PEERS_TRIED || Thread.currentThread().isInterrupted()) {
            throw new IOException(peer + ": " + e.getMessage(), e);
          }
        }
        if (call instanceof FileCall.HoldOutput) {
          // It may still take the other copies that are on their way.
          usual = null;
        } else if (peer.equals(usual)) {
          giveUp(peer);
        }
      }
    } finally {
      turns.release(use.takesTurn() ? 1 : 0);
    }
  }

  /** On a connection that is kept for the next call. */
  private DeskCall.Verdict callAgain(
      Address peer, Identity own, Predicate<X509Certificate> trusted, DeskCall.UseFiles call)
      throws IOException, CertificateException {
    Idle kept;
    while ((kept = idle.pollFirst()) != null
        && !(kept.peer().equals(peer) && kept.own().equals(own) && isFresh(kept))) {
      kept.line().close();
    }
    DeskLine line = kept != null ? kept.line() : dial(peer, own, trusted);
    busy.put(line, peer);
    try {
      if (!members.isEmpty() && !members.contains(peer)) {
        throw new IOException("the pool suspects it");
      }
      if (kept == null && call.call() instanceof FileCall.HoldOutput hold) {
        // The desk gives a long call its turn unread, so it must know what the line is for.
        var asking = new FileCall.HoldOutput(hold.sender(), hold.stream(), List.of());
        var _ = exchange(line, new DeskCall.UseFiles(asking), OF_FILES);
      }
      DeskCall.Verdict verdict = exchange(line, call, call.takesTurn() ? OF_FILES : OF_PROBE);
      idle.addFirst(new Idle(line, peer, own, System.nanoTime()));
      return verdict;
    } catch (IOException e) {
      line.close();
      throw e;
    } finally {
      busy.remove(line);
    }
  }

  private static boolean isFresh(Idle kept) {
    return kept.line().channel.isActive()
        && System.nanoTime() - kept.sinceNanos() < Desk.IDLE.toNanos() / 2;
  }

  private static DeskCall.Verdict exchange(DeskLine line, DeskCall call, Duration patience)
      throws IOException {
    line.write(call, patience);
    return line.read(
        line.readLength(
            call instanceof DeskCall.UseFiles ? DeskLine.MOST_BYTES : Short.MAX_VALUE, patience),
        DeskCall.Verdict.class,
        patience);
  }

  private DeskLine dial(Address peer, Identity own, Predicate<X509Certificate> trusted)
      throws IOException, CertificateException {
    SslContext tls = contexts.getUnchecked(own);
    var secured = new CompletableFuture<DeskLine>();
    ChannelFuture dial =
        new Bootstrap()
            .group(thread)
            .channel(EpollSocketChannel.class)
            .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    SslHandler handler = tls.newHandler(channel.alloc());
                    var line = new DeskLine(channel, OF_FILES);
                    channel.pipeline().addLast(handler, line);
                    handler
                        .handshakeFuture()
                        .addListener(
                            handshake -> {
                              if (handshake.isSuccess()) {
                                secured.complete(line);
                              } else {
                                secured.completeExceptionally(handshake.cause());
                              }
                            });
                  }
                })
            .connect(Sockets.resolve(peer), new InetSocketAddress(local, 0));
    try {
      var _ = DeskLine.await(dial, OF_DIAL);
      DeskLine line = DeskLine.await(secured, OF_DIAL);
      if (!StreamLinks.isDesk(line.channel)) {
        throw new ProtocolException("its release knows no join tokens");
      }
      if (!trusted.test(PeerTls.certificateOf(line.channel))) {
        throw new CertificateException("it has a key that this worker does not know as the pool's");
      }
      return line;
    } catch (IOException | CertificateException e) {
      var _ = dial.channel().close();
      throw e;
    }
  }

  @Override
  public void close() {
    Threads.stop(thread);
  }
}
