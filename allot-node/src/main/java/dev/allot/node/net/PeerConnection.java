package dev.allot.node.net;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.allot.codec.Codec;
import dev.allot.codec.WellFormed;
import dev.allot.env.Address;
import dev.allot.env.Contact;
import dev.allot.env.Credential;
import dev.allot.env.Network;
import dev.allot.env.PacketLoss;
import dev.allot.env.PeerId;
import dev.allot.node.tls.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One socket to a peer, above TLS. Each side opens with its {@link Hello}, and a frame with the
 * address at which it listens. After that a frame is a 32-bit length and an envelope, or one of two
 * bare markers in the length's place.
 */
final class PeerConnection extends ByteToMessageDecoder {
  /** Says "I hear you" when there is nothing else to say. */
  private static final int ACK = 0;

  /** Counts as use, so that the other side keeps a warmed link. */
  static final int KEEP = -1;

  private static final int ACK_AFTER_TICKS = 2;

  /** What a connection tells its owner. */
  interface Events {
    void greeted(PeerConnection connection, Contact far);

    /** Whether there is memory for a frame of this size. If not, it is passed over. */
    boolean hasRoomFor(PeerConnection connection, int bytes);

    /** The bytes that frames hold while they arrive have changed by so many. */
    void countArriving(int bytes);

    void received(PeerConnection connection, byte[] frame);

    /** The cause is null after an orderly close. */
    void closed(PeerConnection connection, @Nullable Throwable cause);
  }

  private final Channel channel;
  private final Events events;
  private final Address self;
  private final @Nullable Contact dialled;
  private byte @Nullable [] frame;
  private final TcpCounts packets = new TcpCounts();
  private boolean sentSinceCount;
  private int filled;
  private int bytesToSkip;
  private @Nullable PeerId farId;
  private boolean greeted;

  private boolean closed;
  private boolean owesAck;
  private boolean awaitsAnswer;
  private int ticksOwing;
  private int ticksUnanswered;
  private int ticksSinceData;
  private int ageTicks;
  private int ticksOutdated;

  PeerConnection(Channel channel, Events events, Address self, @Nullable Contact dialled) {
    this.channel = channel;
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

  Channel channel() {
    return channel;
  }

  /** Null if the other end has the pool key. */
  @Nullable Credential credential() {
    return PeerTls.credentialOf(channel);
  }

  int ageTicks() {
    return ageTicks;
  }

  int ticksUnanswered() {
    return ticksUnanswered;
  }

  int ticksSinceData() {
    return ticksSinceData;
  }

  /** Counts one more tick since it was retired, and returns them all. */
  int tickOutdated() {
    return ++ticksOutdated;
  }

  /** Sends whole frames. The future ends when the kernel has them, or never will. */
  ChannelFuture send(ByteBuf frames) {
    sentSinceCount = true;
    awaitsAnswer = true;
    owesAck = false;
    ticksOwing = 0;
    return channel.writeAndFlush(frames);
  }

  void countPackets(PacketLoss into, long nowMs) {
    if (sentSinceCount && channel.isActive()) {
      sentSinceCount = false;
      packets.read(channel, into, nowMs);
    }
  }

  void tick() {
    ageTicks++;
    ticksSinceData++;
    if (awaitsAnswer) {
      ticksUnanswered++;
    }
    if (greeted && owesAck && ++ticksOwing >= ACK_AFTER_TICKS) {
      owesAck = false;
      ticksOwing = 0;
      write(channel.alloc().buffer().writeInt(ACK));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
  void close(@Nullable Throwable cause) {
    if (!closed) {
      closed = true;
      endFrame();
      events.closed(this, cause);
      channel.close();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The void promise reports to exceptionCaught.
  private void write(ByteBuf bytes) {
    channel.writeAndFlush(bytes, channel.voidPromise());
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    byte[] body = Codec.PLAIN.encode(self);
    write(channel.alloc().buffer().writeInt(body.length).writeBytes(body));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws ProtocolException {
    awaitsAnswer = false;
    ticksUnanswered = 0;
    if (closed) {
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
    if (events.hasRoomFor(this, length)) {
      events.countArriving(length);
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
      events.countArriving(-frame.length);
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
      events.received(this, begun);
    } else {
      greeted = true;
      Address address = Codec.PLAIN.decode(begun, Address.class);
      checkArgument(
          WellFormed.is(address) && address.port() >= 0 && address.port() <= Character.MAX_VALUE,
          "it gave no address");
      events.greeted(this, new Contact(requireNonNull(farId), address));
    }
  }

  /** Part of a frame counts too: a big one on a slow network is not silence. */
  private void heardData() {
    owesAck = true;
    ticksSinceData = 0;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close(null);
  }
}
