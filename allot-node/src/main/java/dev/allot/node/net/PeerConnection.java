package dev.allot.node.net;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.codec.WellFormed;
import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Credential;
import dev.allot.env.Envelope;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import dev.allot.node.tls.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One socket to a peer, above TLS. Each side opens with its {@link Hello}, and a frame with the
 * address at which it listens. After that a frame is a 32-bit length and an envelope, or one of two
 * bare markers in the length's place.
 *
 * <p>Netty calls it on the socket's thread, and all others call it on the protocol's loop. Where
 * those differ, its {@link Carrier} joins them.
 */
final class PeerConnection extends ByteToMessageDecoder {
  /** Says "I hear you" when there is nothing else to say. */
  private static final int ACK = 0;

  /** Counts as use, so that the other side keeps a warmed link. */
  static final int KEEP = -1;

  private static final int ACK_AFTER_TICKS = 2;

  /** What a connection tells its owner, on the loop. */
  interface Events {
    void opened(PeerConnection connection);

    void greeted(PeerConnection connection, Contact far);

    /** Only a worker's envelope is checked for whether it is well formed. */
    void received(PeerConnection connection, Envelope envelope, boolean wellFormed);

    /** The cause is null after an orderly close. */
    void closed(PeerConnection connection, @Nullable Throwable cause);
  }

  /** What all connections share. They call it on their sockets' threads. */
  interface Commons {
    Envelope decode(byte[] frame);

    /** Takes the memory that a frame holds while it arrives. Without that, it is passed over. */
    boolean takeRoom(PeerConnection connection, int bytes);

    void freeRoom(int bytes);

    void countPackets(PeerConnection connection, int sent, int lost);

    /** See {@link PeerTls#isOutdated}. */
    boolean isOutdated(Channel channel);
  }

  private final Channel channel;
  private final Carrier carrier;
  private final Events events;
  private final Commons commons;
  private final Address self;
  private final @Nullable Contact dialled;
  private final @Nullable Credential credential;
  private volatile boolean tickWaits;
  private volatile boolean outdated;
  private volatile int ticksSinceData;

  // These are for the socket's thread.
  private byte @Nullable [] frame;
  private final TcpCounts packets = new TcpCounts();
  private boolean sentSinceCount;
  private int filled;
  private int bytesToSkip;
  private @Nullable PeerId farId;
  private boolean greeted;
  private boolean shut;
  private boolean owesAck;
  private boolean awaitsAnswer;
  private int ticksOwing;
  private int ticksUnanswered;

  // These are for the loop.
  private boolean closed;
  private int ageTicks;
  private int ticksOutdated;

  PeerConnection(
      Channel channel,
      Carrier carrier,
      Events events,
      Commons commons,
      Address self,
      @Nullable Contact dialled) {
    this.channel = channel;
    this.carrier = carrier;
    this.commons = commons;
    this.credential = PeerTls.credentialOf(channel);
    this.events = events;
    this.self = self;
    this.dialled = dialled;
  }

  /** Whom this peer dialled, or null if the other did. */
  @Nullable Contact dialled() {
    return dialled;
  }

  String remote() {
    return dialled == null ? Sockets.caller(channel) : dialled.address().toString();
  }

  /** Null if the other end has the pool key. */
  @Nullable Credential credential() {
    return credential;
  }

  /** Whether its socket is on another thread than the loop. Call it on the loop. */
  boolean isApart() {
    return !channel.eventLoop().inEventLoop();
  }

  int ageTicks() {
    return ageTicks;
  }

  /** As its socket's last tick found it. */
  boolean outdated() {
    return outdated;
  }

  int ticksSinceData() {
    return ticksSinceData;
  }

  /** Counts one more tick since it was retired, and returns them all. */
  int tickOutdated() {
    return ++ticksOutdated;
  }

  /** Sends whole frames. The action runs, on any thread, when the kernel has them or never will. */
  void send(ByteBuf frames, boolean urgent, Runnable onGone) {
    carrier.toSocket(
        () -> {
          sentSinceCount = true;
          awaitsAnswer = true;
          owesAck = false;
          ticksOwing = 0;
          channel.write(frames).addListener(_ -> onGone.run());
        },
        urgent);
  }

  /** Ticks that the socket's thread is too late for are left out, as it has read nothing either. */
  void passTick(int silentTicks) {
    ageTicks++;
    if (!tickWaits) {
      tickWaits = true;
      carrier.toSocket(() -> tick(silentTicks), false);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes it.
  private void tick(int silentTicks) {
    tickWaits = false;
    if (shut) {
      return;
    }
    ticksSinceData++;
    outdated = commons.isOutdated(channel);
    if (sentSinceCount && channel.isActive()) {
      sentSinceCount = false;
      packets.read(channel, (sent, lost) -> commons.countPackets(this, sent, lost));
    }
    if (awaitsAnswer && ++ticksUnanswered > silentTicks) {
      end(null);
    } else if (greeted && owesAck && ++ticksOwing >= ACK_AFTER_TICKS) {
      owesAck = false;
      ticksOwing = 0;
      write(channel.alloc().buffer().writeInt(ACK));
    }
  }

  /** What has been sent still leaves, but nothing more is heard. */
  void close() {
    report(null);
    carrier.toSocket(this::shut, false);
  }

  private void report(@Nullable Throwable cause) {
    if (!closed) {
      closed = true;
      events.closed(this, cause);
    }
  }

  /** The loop first hears what came before. */
  private void end(@Nullable Throwable cause) {
    if (!shut) {
      carrier.toLoop(() -> report(cause), 0);
      shut();
    }
  }

  private void shut() {
    if (!shut) {
      shut = true;
      endFrame();
      var _ = channel.flush().close();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The void promise reports to exceptionCaught.
  private void write(ByteBuf bytes) {
    channel.writeAndFlush(bytes, channel.voidPromise());
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    carrier.toLoop(() -> events.opened(this), 0);
    byte[] body = Codec.PLAIN.encode(self);
    write(channel.alloc().buffer().writeInt(body.length).writeBytes(body));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws ProtocolException {
    awaitsAnswer = false;
    ticksUnanswered = 0;
    if (shut) {
      in.skipBytes(in.readableBytes());
    } else if (frame != null) {
      fill(frame, in);
    } else if (bytesToSkip > 0) {
      skip(in);
    } else if (farId == null) {
      farId = Hello.read(in);
    } else if (in.readableBytes() >= Integer.BYTES) {
      readLength(in);
    }
  }

  private void readLength(ByteBuf in) throws ProtocolException {
    int length = in.readInt();
    if (length < KEEP || length > Network.MAX_MESSAGE_BYTES) {
      throw new ProtocolException("it sent a frame of " + length + " bytes");
    }
    if (length == ACK) {
      return;
    }
    heardData();
    if (length == KEEP) {
      return;
    }
    if (commons.takeRoom(this, length)) {
      frame = new byte[length];
      filled = 0;
    } else {
      bytesToSkip = length;
    }
  }

  private void skip(ByteBuf in) {
    heardData();
    int bytes = Math.min(in.readableBytes(), bytesToSkip);
    in.skipBytes(bytes);
    bytesToSkip -= bytes;
  }

  private void endFrame() {
    if (frame != null) {
      commons.freeRoom(frame.length);
      frame = null;
    }
  }

  /** Takes bytes as they come, since Netty would copy a large frame anew each time it grows. */
  private void fill(byte[] begun, ByteBuf in) {
    heardData();
    int bytes = Math.min(in.readableBytes(), begun.length - filled);
    in.readBytes(begun, filled, bytes);
    filled += bytes;
    if (filled < begun.length) {
      return;
    }
    endFrame();
    if (greeted) {
      Envelope envelope = commons.decode(begun);
      boolean wellFormed = credential == null || WellFormed.is(envelope);
      tell(() -> events.received(this, envelope, wellFormed), begun.length);
    } else {
      greeted = true;
      Address address = Codec.PLAIN.decode(begun, Address.class);
      checkArgument(
          WellFormed.is(address) && address.port() >= 0 && address.port() <= Character.MAX_VALUE,
          "it gave no address");
      var far = new Contact(requireNonNull(farId), address);
      tell(() -> events.greeted(this, far), begun.length);
    }
  }

  private void tell(Runnable event, int bytes) {
    carrier.toLoop(
        () -> {
          if (!closed) {
            event.run();
          }
        },
        bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    carrier.readEnded();
  }

  /** Part of a frame counts too: a big one on a slow network is not silence. */
  private void heardData() {
    owesAck = true;
    ticksSinceData = 0;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    end(cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    end(null);
  }
}
