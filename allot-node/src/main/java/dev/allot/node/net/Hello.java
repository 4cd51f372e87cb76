package dev.allot.node.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.env.PeerId;
import dev.allot.env.Release;
import dev.allot.peer.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes each way: the sender's wire version, its incarnation and its release. The
 * handshake thread writes them, so that a peer whose protocol is busy still shows who it is.
 */
final class Hello {
  /** The version, the id, two levels, and the length of the release's name. */
  private static final int FIXED_BYTES = Integer.BYTES + Long.BYTES + 2 * Short.BYTES + 1;

  private Hello() {}

  static ByteBuf from(PeerId self, Release release) {
    byte[] name = release.name().getBytes(UTF_8);
    return Unpooled.buffer()
        .writeInt(Wire.VERSION)
        .writeLong(self.bits())
        .writeShort(release.lowestLevel())
        .writeShort(release.highestLevel())
        .writeByte(name.length)
        .writeBytes(name);
  }

  /**
   * Takes the bytes and gives the sender, or returns null until they have all come. Whether the
   * sender speaks the pool's own level is for membership to say.
   */
  static @Nullable PeerId read(ByteBuf in) throws ProtocolException {
    if (in.readableBytes() < Integer.BYTES) {
      return null;
    }
    int version = in.getInt(in.readerIndex());
    if (version != Wire.VERSION) {
      throw new OtherReleaseException(
          "it speaks format version %d, and this peer speaks %d; run one release on both"
              .formatted(version, Wire.VERSION));
    }
    if (in.readableBytes() < FIXED_BYTES
        || in.readableBytes()
            < FIXED_BYTES + in.getUnsignedByte(in.readerIndex() + FIXED_BYTES - 1)) {
      return null;
    }
    var sender = new PeerId(in.skipBytes(Integer.BYTES).readLong());
    int lowest = in.readUnsignedShort();
    int highest = in.readUnsignedShort();
    var release = new Release(in.readString(in.readUnsignedByte(), UTF_8), lowest, highest);
    if (!release.sharesALevelWith(Release.OWN)) {
      throw new OtherReleaseException(
          "it runs %s, and this peer runs %s; upgrade by one level at a time, and end each with `allot upgrade finish`"
              .formatted(release, Release.OWN));
    }
    return sender;
  }

  static final class OtherReleaseException extends ProtocolException {
    private static final long serialVersionUID = 1;

    OtherReleaseException(String message) {
      super(message);
    }
  }
}
