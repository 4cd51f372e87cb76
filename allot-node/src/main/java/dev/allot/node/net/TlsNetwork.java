package dev.allot.node.net;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.core.JacksonException;
import com.google.common.base.Throwables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.allot.codec.Codec;
import dev.allot.codec.WellFormed;
import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Credential;
import dev.allot.env.Envelope;
import dev.allot.env.Network;
import dev.allot.env.PacketLoss;
import dev.allot.env.PeerId;
import dev.allot.env.SharedSpace;
import dev.allot.log.Log;
import dev.allot.node.log.Failures;
import dev.allot.node.loop.NettyLoop;
import dev.allot.node.tls.PeerTls;
import dev.allot.node.tls.RefusedWorkerException;
import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's network on real sockets. All but its construction and start run on the loop, and
 * so do the sockets, but for those of a stable peer's workers: see {@link LinkThread}.
 */
public final class TlsNetwork implements Network, AutoCloseable {
  /** How long a connection that no link sends on is still read. */
  private static final int SPARE_TICKS = 15;

  private static final int OUTDATED_TICKS = 2;

  /** Heartbeats and votes are taken however many large frames are on their way. */
  private static final int SMALL_FRAME_BYTES = 64 << 10;

  /** Such a peer is dialled again well within this. */
  private static final long SIGHTING_LASTS_MS = 30_000;

  private record Sighting(String words, long atMs) {}

  private final NettyLoop loop;
  private final Codec codec;
  private final Address self;
  private final Log log;
  private final LinkLimits limits;
  private final SharedSpace queued;

  /** What {@link #queued} has yet to count, as another thread may write the sockets. */
  private final AtomicLong queuedSince = new AtomicLong();

  private final PeerTls tls;
  private final Sockets sockets;
  private final PacketLoss loss = new PacketLoss();
  private final Pacer pacer = new Pacer();
  private final Events events = new Events();
  private final Commons commons = new Commons();
  private final Map<Contact, Link> links = new HashMap<>();

  /** Who was last found at each address, for messages to whoever listens there. */
  private final Map<Address, Link> foundAt = new HashMap<>();

  private final SetMultimap<Address, Contact> sharedDials = LinkedHashMultimap.create();
  private final Deque<Link> toFlush = new ArrayDeque<>();

  /** Every open connection, with its link once it has one. */
  private final Map<PeerConnection, @Nullable Link> connections = new HashMap<>();

  private @Nullable Listener listener;
  private volatile PeerId incarnation = PeerId.ANY;
  private final AtomicLong arrivingBytes = new AtomicLong();

  /** The handshake thread starts it for the first worker. */
  private volatile @Nullable LinkThread linkThread;

  private int busyLinks;
  private volatile @Nullable Sighting otherRelease;

  private volatile int connectionCount;
  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong droppedMessages = new AtomicLong();

  /** Other peers know this one as {@code self}, which may differ from {@code listen}. */
  public TlsNetwork(NettyLoop loop, Codec codec, PeerTls tls, Address listen, Address self, Log log)
      throws IOException {
    this(loop, codec, tls, listen, self, log, LinkLimits.DEFAULT);
  }

  TlsNetwork(
      NettyLoop loop,
      Codec codec,
      PeerTls tls,
      Address listen,
      Address self,
      Log log,
      LinkLimits limits)
      throws IOException {
    this.loop = loop;
    this.codec = codec;
    this.self = self;
    this.log = log;
    this.limits = limits;
    this.queued = new SharedSpace(limits.totalQueueBytes());
    this.tls = tls;
    this.sockets = new Sockets(loop, tls, listen, () -> incarnation);
  }

  /** Opens the port. Messages that come before {@link #start} are dropped. */
  public void listen() throws IOException {
    sockets.accept(channel -> destinationOf(channel, null), this::explain);
  }

  /** Call it on the handshake thread. */
  private Handover.Destination destinationOf(Channel channel, @Nullable Contact dialled) {
    boolean isWorker = incarnation.joinedByToken() || PeerTls.showsSelfMade(channel);
    LinkThread thread = null;
    if (!isWorker && PeerTls.credentialOf(channel) != null) {
      thread = requireNonNullElseGet(linkThread, () -> new LinkThread(loop));
      linkThread = thread;
    }
    Carrier carrier =
        thread == null ? Carrier.on(loop, channel::flush) : thread.newCarrier(channel::flush);
    return new Handover.Destination(
        thread == null ? loop.eventLoop() : thread.eventLoop(),
        () -> new PeerConnection(channel, carrier, events, commons, self, dialled));
  }

  /** Any thread may use them. */
  public StreamLinks streams() {
    return sockets.streams;
  }

  public void start(Listener newListener) {
    listener = newListener;
    loop.closeEveryTurnWith(this::flush);
    loop.everyMs(limits.tickMs(), this::tick);
  }

  @Override
  public void identify(PeerId id) {
    incarnation = id;
  }

  @Override
  public void send(Address to, Envelope envelope) {
    if (envelope.to().equals(incarnation)) {
      loop.execute(() -> requireNonNull(listener).receive(envelope));
      return;
    }
    Link link =
        envelope.to().equals(PeerId.ANY) ? linkAt(to) : link(new Contact(envelope.to(), to));
    PeerConnection open = link.connection();
    if (open != null && !isRightful(open, link.far().id())) {
      open.close();
    }
    queued.add(queuedSince.getAndSet(0));
    if (link.full() || !queued.admits(link.queuedBytes())) {
      drop(to, envelope, "too much is waiting to be sent");
      return;
    }
    byte[] frame = codec.encode(envelope);
    if (frame.length > MAX_MESSAGE_BYTES) {
      drop(to, envelope, "it takes " + frame.length + " bytes");
      return;
    }
    sentBytes.addAndGet(frame.length);
    link.send(frame);
    // Another thread can write it while this turn goes on.
    if (open != null && open.isApart() && envelope.body().urgent()) {
      link.flush(true);
    }
  }

  @Override
  public @Nullable String otherRelease() {
    Sighting last = otherRelease;
    return last == null || loop.nowMs() - last.atMs() > SIGHTING_LASTS_MS ? null : last.words();
  }

  @Override
  public PacketLoss.Degree loss() {
    synchronized (loss) {
      return loss.degree(loop.nowMs());
    }
  }

  @Override
  public void warm(Contact to) {
    if (!to.id().equals(incarnation)) {
      link(to).warm();
    }
  }

  @Override
  public void probe(Contact to, Consumer<Boolean> running) {
    sockets.probe(to, running);
  }

  /** Open connections to other peers. Like the other counts, any thread may read it. */
  public int connectionCount() {
    return connectionCount;
  }

  public long sentBytes() {
    return sentBytes.get();
  }

  public long droppedMessages() {
    return droppedMessages.get();
  }

  private void drop(Address to, Envelope envelope, String reason) {
    droppedMessages.incrementAndGet();
    String kind = envelope.body().getClass().getSimpleName();
    log.sayRarely("drop", "dropped a " + kind + " for " + to + ": " + reason);
  }

  private Link link(Contact far) {
    return links.computeIfAbsent(far, to -> new Link(this, loop, limits, to));
  }

  /** A name that has led to a peer with another address is soon looked up again. */
  private Link linkAt(Address address) {
    Link found = foundAt.get(address);
    PeerConnection open = found == null ? null : found.connection();
    return found != null
            && open != null
            && (found.far().address().equals(address) || open.ageTicks() <= Link.CROSSING_TICKS)
        ? found
        : link(new Contact(PeerId.ANY, address));
  }

  void flushAtEndOfTurn(Link link) {
    toFlush.add(link);
  }

  void countQueued(long bytes) {
    queuedSince.addAndGet(bytes);
  }

  private void flush() {
    while (!toFlush.isEmpty()) {
      Link link = toFlush.remove();
      long fromMicros = loop.nowMicros();
      int bytes = link.flush(false);
      if (link.busy()) {
        pacer.wrote(loop.nowMicros() - fromMicros, bytes);
      }
    }
    LinkThread thread = linkThread;
    if (thread != null) {
      thread.wake();
    }
    loop.setShortestTurnMicros(pacer.shortestTurnMicros(loop.nowMicros(), busyLinks));
  }

  void dial(Contact to) {
    // It may have got a connection while it waited for its turn.
    if ((to.id().equals(PeerId.ANY) ? linkAt(to.address()) : link(to)).connection() != null) {
      link(to).dialAnswered();
    } else if (!sharesDial(to)) {
      sockets.dial(
          to.address(), channel -> destinationOf(channel, to), failure -> dialFailed(to, failure));
    }
  }

  /** A worker calls a silent peer both by its id and by its address, and needs one connection. */
  private boolean sharesDial(Contact to) {
    if (listener == null || listener.credential() == null) {
      return false;
    }
    sharedDials.put(to.address(), to);
    return sharedDials.get(to.address()).size() > 1;
  }

  /** The links that a dial was for, now that it has ended. */
  private List<Link> endDial(Contact dialled) {
    Set<Contact> all =
        sharedDials.containsEntry(dialled.address(), dialled)
            ? sharedDials.removeAll(dialled.address())
            : Set.of(dialled);
    return all.stream().map(this::link).toList();
  }

  private void dialFailed(Contact to, Throwable failure) {
    Address address = to.address();
    boolean refused = failure instanceof Sockets.RefusedException;
    endDial(to).forEach(link -> link.dialFailed(refused));
    if (refused) {
      requireNonNull(listener).refused(address);
    } else if (failure instanceof UnknownHostException) {
      log.sayRarely("resolve", "cannot resolve " + address + ": " + Failures.reason(failure));
    } else {
      explain(address.toString(), failure);
    }
  }

  /**
   * A worker that joined by token may go only by an id of its own, and only until it is revoked.
   */
  private boolean isRightful(PeerConnection connection, PeerId far) {
    Credential holder = connection.credential();
    return holder == null || (listener != null && listener.admits(holder, far));
  }

  /** Gives the connection to the link of the incarnation at its far end. */
  private Link attach(PeerConnection connection, Contact far) {
    Link link = link(far);
    connections.put(connection, link);
    link.adopt(connection, incarnation);
    noteClaim(link);
    return link;
  }

  /** A peer is believed about its address unless another has it too. Then only a dial can tell. */
  private void noteClaim(Link link) {
    if (!takesMailForAnyone(link)) {
      return;
    }
    Address claimed = link.far().address();
    Link rival = foundAt.remove(claimed);
    if (!claimed.equals(self)
        && (rival == null || rival.equals(link) || rival.connection() == null)) {
      found(link, claimed);
    }
  }

  /** What is sent to whoever listens at an address may be a view, with the pool's secrets. */
  private boolean takesMailForAnyone(Link link) {
    return !link.far().id().joinedByToken() || incarnation.joinedByToken();
  }

  private void found(Link link, Address address) {
    foundAt.put(address, link);
    Link caller = links.get(new Contact(PeerId.ANY, address));
    if (caller != null && !caller.equals(link)) {
      caller.handOver(link);
    }
  }

  private void tick() {
    for (PeerConnection connection : List.copyOf(connections.keySet())) {
      connection.passTick(limits.silentTicks());
      Link link = connections.get(connection);
      boolean carriesLink = link != null && link.uses(connection);

      if ((link != null && !isRightful(connection, link.far().id()))
          || retire(connection, link)
          || (!carriesLink && connection.ticksSinceData() > SPARE_TICKS)) {
        connection.close();
      }
    }
    links.values().removeIf(Link::tick);
    busyLinks = (int) links.values().stream().filter(Link::busy).count();
    foundAt.values().removeIf(link -> link.connection() == null);
  }

  /**
   * Moves the link off a connection that a retired key could have opened, and says when to close
   * that. Closing it at once would lose the messages on their way.
   */
  private boolean retire(PeerConnection connection, @Nullable Link link) {
    // The other end would take a young connection's successor for a crossing dial, and drop that.
    if (connection.ageTicks() <= Link.CROSSING_TICKS || !connection.outdated()) {
      return false;
    }
    if (link != null && link.uses(connection)) {
      link.broke();
    }
    return connection.tickOutdated() > OUTDATED_TICKS;
  }

  private void explain(String remote, Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    String turnedAway = "turned away " + remote + ": ";
    if (cause instanceof Hello.OtherReleaseException) {
      otherRelease = new Sighting(turnedAway + cause.getMessage(), loop.nowMs());
    }
    if (cause instanceof RefusedWorkerException) {
      log.sayRarely("worker", turnedAway + cause.getMessage());
    } else if (Sockets.isWrongKey(failure) && incarnation.joinedByToken()) {
      tls.doubtOwnCertificate();
      log.sayRarely(
          "key",
          "no handshake with "
              + remote
              + "; this worker renews its certificate, in case the pool key is new");
    } else if (Sockets.isWrongKey(failure)) {
      log.sayRarely(
          "key",
          turnedAway
              + "it has a different pool key; give both the same --key, or finish the step of replacing it");
    } else if (cause instanceof NotSslRecordException) {
      log.sayRarely("tls", turnedAway + "it is no allot peer; are --listen and --http mixed up?");
    } else if (cause instanceof ProtocolException
        || cause instanceof JacksonException
        || !(cause instanceof IOException)) {
      log.sayRarely("protocol", turnedAway + Failures.reason(cause));
    }
  }

  /** Closes the port. The connections that are on the loop close with it. */
  @Override
  public void close() {
    sockets.close();
    LinkThread thread = linkThread;
    if (thread != null) {
      linkThread = null;
      thread.close();
    }
  }

  private final class Events implements PeerConnection.Events {
    @Override
    public void opened(PeerConnection connection) {
      connections.put(connection, null);
      connectionCount = connections.size();
    }

    @Override
    public void greeted(PeerConnection connection, Contact far) {
      if (!isRightful(connection, far.id())) {
        connection.close();
        return;
      }
      Link link = attach(connection, far);
      Contact dialled = connection.dialled();
      if (dialled != null && takesMailForAnyone(link)) {
        found(link, dialled.address());
      } else if (dialled != null && dialled.id().equals(PeerId.ANY)) {
        link(dialled).dropUnsent();
      }
      if (dialled != null) {
        endDial(dialled).forEach(Link::dialAnswered);
      }
    }

    @Override
    public void received(PeerConnection connection, Envelope envelope, boolean wellFormed) {
      Link link = requireNonNull(connections.get(connection));
      // A process keeps its connections when it begins another incarnation.
      if (!link.far().id().equals(envelope.from())) {
        if (!WellFormed.is(envelope.from()) || !isRightful(connection, envelope.from())) {
          connection.close();
          return;
        }
        if (link.uses(connection)) {
          link.leave();
        }
        attach(connection, new Contact(envelope.from(), link.far().address()));
      }
      Credential sender = connection.credential();
      if (listener != null && sender == null) {
        listener.receive(envelope);
      } else if (listener != null && sender != null) {
        listener.receive(envelope, sender, wellFormed);
      }
    }

    @Override
    public void closed(PeerConnection connection, @Nullable Throwable cause) {
      Link link = connections.remove(connection);
      connectionCount = connections.size();
      if (cause != null) {
        explain(connection.remote(), cause);
      }
      Contact dialled = connection.dialled();
      if (link != null && link.uses(connection)) {
        link.broke();
      } else if (link == null && dialled != null) {
        // A peer hangs up without a word on a certificate that has expired or was revoked.
        tls.doubtOwnCertificate();
        endDial(dialled).forEach(each -> each.dialFailed(false));
      }
    }
  }

  private final class Commons implements PeerConnection.Commons {
    @Override
    public Envelope decode(byte[] frame) {
      return codec.decode(frame, Envelope.class);
    }

    @Override
    public boolean takeRoom(PeerConnection connection, int bytes) {
      if (arrivingBytes.addAndGet(bytes) <= limits.arrivingBytes() || bytes <= SMALL_FRAME_BYTES) {
        return true;
      }
      freeRoom(bytes);
      droppedMessages.incrementAndGet();
      log.sayRarely(
          "room",
          "dropped a message of %d bytes from %s, for lack of memory; if this repeats, raise -Xmx in ALLOT_JAVA_OPTS"
              .formatted(bytes, connection.remote()));
      return false;
    }

    @Override
    public void freeRoom(int bytes) {
      arrivingBytes.addAndGet(-bytes);
    }

    @Override
    public void countPackets(PeerConnection connection, int sent, int lost) {
      synchronized (loss) {
        loss.count(connection, sent, lost, loop.nowMs());
      }
    }

    @Override
    public boolean isOutdated(Channel channel) {
      return tls.isOutdated(channel);
    }
  }
}
