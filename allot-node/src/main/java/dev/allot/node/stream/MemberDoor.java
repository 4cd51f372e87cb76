package dev.allot.node.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.allot.node.tls.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * How two machines of one task know each other, though workers cannot check each other's
 * certificates. Each end proves that it has the member's ticket, by a MAC of both certificates, so
 * a proof is of no use on another connection. Nothing else is read or sent before that.
 */
public final class MemberDoor extends ByteToMessageDecoder {
  private static final int PROOF_BYTES = 32;
  private static final long PATIENCE_MS = 5_000;

  private final Predicate<byte[]> accepts;
  private final Runnable onProven;
  private boolean proven;

  private MemberDoor(Predicate<byte[]> accepts, Runnable onProven) {
    this.accepts = accepts;
    this.onProven = onProven;
  }

  /** Lets the caller start one rank, in the member whose ticket it proves. */
  public static void serve(Channel channel, Supplier<List<String>> tickets, ExecSession.Door door) {
    var found = new AtomicReference<String>("");
    await(
        channel,
        proof -> {
          tickets.get().stream()
              .filter(ticket -> MessageDigest.isEqual(proof, proof(ticket, "first", channel)))
              .forEach(found::set);
          return !found.get().isEmpty();
        },
        () -> {
          var _ =
              channel.writeAndFlush(Unpooled.wrappedBuffer(proof(found.get(), "member", channel)));
          ExecSession.serve(
              channel,
              (_, rank, listener) -> rank == null ? null : door.enter(found.get(), rank, listener));
        });
  }

  /** It completes on the channel's thread, once the other end has proved the same ticket. */
  public static CompletableFuture<Channel> knock(Channel channel, String ticket) {
    var opened = new CompletableFuture<Channel>();
    channel
        .closeFuture()
        .addListener(
            _ -> opened.completeExceptionally(new IOException("it has no part of this task")));
    channel
        .eventLoop()
        .execute(
            () -> {
              await(
                  channel,
                  proof -> MessageDigest.isEqual(proof, proof(ticket, "member", channel)),
                  () -> opened.complete(channel));
              var _ =
                  channel.writeAndFlush(Unpooled.wrappedBuffer(proof(ticket, "first", channel)));
              channel.config().setAutoRead(true);
            });
    return opened;
  }

  private static void await(Channel channel, Predicate<byte[]> accepts, Runnable onProven) {
    var door = new MemberDoor(accepts, onProven);
    channel.pipeline().addLast(door);
    var _ =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  if (!door.proven) {
                    var _ = channel.close();
                  }
                },
                PATIENCE_MS,
                TimeUnit.MILLISECONDS);
  }

  private static byte[] proof(String ticket, String role, Channel channel) {
    try {
      return Hashing.hmacSha256(ticket.getBytes(UTF_8))
          .hashString(role + " " + PeerTls.endsOf(channel), UTF_8)
          .asBytes();
    } catch (CertificateException _) {
      // It has closed.
      return new byte[0];
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> none) {
    if (bytes.readableBytes() < PROOF_BYTES) {
      return;
    }
    proven =
        context.channel().isActive()
            && accepts.test(ByteBufUtil.getBytes(bytes.readSlice(PROOF_BYTES)));
    if (proven) {
      onProven.run();
      context.pipeline().remove(this);
    } else {
      bytes.skipBytes(bytes.readableBytes());
      var _ = context.close();
    }
  }
}
