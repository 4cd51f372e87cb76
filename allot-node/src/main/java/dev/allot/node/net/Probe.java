package dev.allot.node.net;

import dev.allot.env.PeerId;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads who has answered a handshake, and hangs up. */
final class Probe extends ByteToMessageDecoder {
  private @Nullable PeerId answeredBy;

  @Nullable PeerId answeredBy() {
    return answeredBy;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws ProtocolException {
    if (answeredBy == null) {
      answeredBy = Hello.read(in);
    }
    if (answeredBy != null) {
      in.skipBytes(in.readableBytes());
      var _ = context.close();
    }
  }

  /** Without it, Netty would log a failure that no handler takes. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
