package dev.allot.node.net;

import dev.allot.codec.Codec;
import dev.allot.env.Address;
import dev.allot.env.Network;
import dev.allot.peer.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One socket to a peer, above TLS. Each side opens with its format version and a {@link Hello}.
 * After that a frame is a 32-bit length and an envelope, or one of two bare markers in the length's
 * place.
 */
final class PeerConnection extends ByteToMessageDecoder {
  /** Says "I hear you" when there is nothing else to say. */
  private static final int ACK = 0;

  /** Counts as use, so that the other side keeps a warmed link. */
  static final int KEEP = -1;

  private static final int ACK_AFTER_TICKS = 2;

  /** What a connection tells its owner. */
  interface Events {
    void greeted(PeerConnection connection, Hello hello);

    void received(byte[] frame);

    /** The cause is null after an orderly close. */
    void closed(PeerConnection connection, @Nullable Throwable cause);
  }

  private final Channel channel;
  private final Events events;
  private final @Nullable Hello dialledWith;
  private byte @Nullable [] frame;
  private int filled;
  private boolean versionRead;
  private boolean greeted;
  private boolean answeredByAlias;
  private boolean closed;
  private boolean owesAck;
  private boolean awaitsAnswer;
  private int ticksOwing;
  private int ticksUnanswered;
  private int ticksSinceData;
  private int ageTicks;
  private int ticksOutdated;

  /** The side that dials speaks first; the other passes null. */
  PeerConnection(Channel channel, Events events, @Nullable Hello dialledWith) {
    this.channel = channel;
    this.events = events;
    this.dialledWith = dialledWith;
  }

  /** The address that this peer dialled, or null if the other did. */
  @Nullable Address dialled() {
    return dialledWith == null ? null : dialledWith.to();
  }

  String remote() {
    return dialledWith == null ? Sockets.caller(channel) : dialledWith.to().toString();
  }

  Channel channel() {
    return channel;
  }

  boolean greeted() {
    return greeted;
  }

  /** Whether the peer that answered goes by another address than the one dialled. */
  boolean answeredByAlias() {
    return answeredByAlias;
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

  void greet(Hello hello) {
    byte[] body = Codec.PLAIN.encode(hello);
    write(channel.alloc().buffer().writeInt(body.length).writeBytes(body));
  }

  /** Sends whole frames. The future ends when the kernel has them, or never will. */
  ChannelFuture send(ByteBuf frames) {
    awaitsAnswer = true;
    owesAck = false;
    ticksOwing = 0;
    return channel.writeAndFlush(frames);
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
    write(channel.alloc().buffer().writeInt(Wire.VERSION));
    if (dialledWith != null) {
      greet(dialledWith);
    }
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
    } else if (in.readableBytes() >= Integer.BYTES) {
      if (versionRead) {
        readLength(in);
      } else {
        readVersion(in);
      }
    }
  }

  private void readVersion(ByteBuf in) throws ProtocolException {
    int version = in.getInt(in.readerIndex());
    if (version != Wire.VERSION) {
      throw new ProtocolException(
          "it speaks format version %d, and this peer speaks %d; run one release on both"
              .formatted(version, Wire.VERSION));
    }
    in.skipBytes(Integer.BYTES);
    versionRead = true;
  }

  private void readLength(ByteBuf in) throws ProtocolException {
    int length = in.readInt();
    if (length < KEEP || length > Network.MAX_MESSAGE_BYTES) {
      throw new ProtocolException("it sent a frame of " + length + " bytes");
    }
    if (length != ACK) {
      heardData();
      frame = length == KEEP ? null : new byte[length];
      filled = 0;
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
    frame = null;
    if (greeted) {
      events.received(begun);
    } else {
      greeted = true;
      Hello hello = Codec.PLAIN.decode(begun, Hello.class);
      answeredByAlias = dialledWith != null && !dialledWith.to().equals(hello.from());
      events.greeted(this, hello);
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
