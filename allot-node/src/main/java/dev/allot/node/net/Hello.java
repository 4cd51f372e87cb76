package dev.allot.node.net;

import dev.allot.env.PeerId;
import dev.allot.peer.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes each way: the sender's format version and its incarnation. The handshake thread
 * writes them, so that a peer whose protocol is busy still shows who it is.
 */
final class Hello {
  private Hello() {}

  static ByteBuf from(PeerId self) {
    return Unpooled.buffer().writeInt(Wire.VERSION).writeLong(self.bits());
  }

  /** Takes the bytes and gives the sender, or returns null until they have all come. */
  static @Nullable PeerId read(ByteBuf in) throws ProtocolException {
    if (in.readableBytes() < Integer.BYTES) {
      return null;
    }
    int version = in.getInt(in.readerIndex());
    if (version != Wire.VERSION) {
      throw new ProtocolException(
          "it speaks format version %d, and this peer speaks %d; run one release on both"
              .formatted(version, Wire.VERSION));
    }
    return in.readableBytes() < Integer.BYTES + Long.BYTES
        ? null
        : new PeerId(in.skipBytes(Integer.BYTES).readLong());
  }
}
